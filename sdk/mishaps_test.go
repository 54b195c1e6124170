package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

func TestARestoreThatLostAStateIsTold(t *testing.T) {
	t.Parallel()
	for _, sealed := range []bool{false, true} {
		for kept, want := range []error{sdk.ErrSealed, nil} {
			c := newCluster(t, 1)
			p := c.connect("a")
			save(t, p, 1, 2)
			state := p.Status().StateSeq
			eventually(t, "a heartbeat", func() bool { return p.Status().Saved > state })
			c.endDuring(p, func() {}, func(h *history) { h.sealed, h.next = sealed, state+uint64(kept) })
			if trouble, err := p.Status().Err, flush(p); !errors.Is(err, want) || errors.Is(trouble, sdk.ErrSealed) != (want != nil) {
				t.Errorf("sealed %v: Status says %v and Flush %v, want %v", sealed, trouble, err, want)
			}
			must(t, p.Close())
		}
	}
}

func TestNoStampSpoilsItsReceiversOwn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	both := []*sdk.Process{c.connect("a"), c.connect("b")}
	for _, l := range []int64{event.MaxTime - 1<<40, event.MaxTime} {
		text := fmt.Sprintf("x:1:1:5:%d:%d", l, int64(event.MaxTime))
		for hop := range 6 {
			var s sdk.Stamp
			must(t, s.UnmarshalText([]byte(text)))
			both[hop%2].Receive(s)
			text = both[hop%2].Stamp().String()
			must(t, flush(both[hop%2]))
		}
	}
}

func TestASourceOfOffsetsThatHangsVouchesNoLonger(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	var asked atomic.Bool
	p := c.connect("a", sdk.WithHeartbeat(100*time.Millisecond), sdk.WithOffsets(func(context.Context) (lo, hi time.Duration, err error) {
		if asked.Swap(true) {
			<-t.Context().Done()
		}
		return 0, 0, nil
	}))
	save(t, p, 1)
	eventually(t, "an offset that says nothing", func() bool {
		events := c.events("a")
		return events[len(events)-1].Offset.Hi > int64(time.Hour)
	})
}
