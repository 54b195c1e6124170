package poll

import (
	"context"
	"log"
	"slices"
	"testing"
)

// narrow times out on any request over 20 KiB, and ends the test after ten such.
type narrow struct {
	cluster

	timeouts int
	end      func()
}

func (c *narrow) Send(ctx context.Context, events []byte) (int, error) {
	if len(events) <= 20<<10 {
		return c.cluster.Send(ctx, events)
	}
	if c.timeouts++; c.timeouts == 10 {
		c.end()
	}
	return 0, context.DeadlineExceeded
}

func TestABacklogIsWorkedOffOverASlowLink(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	to := &narrow{end: end}
	out := newOutbox(to, []Target{{Process: "a"}}, log.New(t.Output(), "", 0))
	out.add("a", slices.Repeat([]report{{state: "{}"}}, 1000)...)
	if err := out.flush(ctx, true); err != nil || len(to.saved) != 1000 {
		t.Errorf("%d of 1000 states are saved: %v", len(to.saved), err)
	}
}
