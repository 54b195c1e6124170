package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/sdk"
)

// slowUplink delays what is written.
type slowUplink struct{ net.Conn }

func (c slowUplink) Write(b []byte) (int, error) {
	time.Sleep(5 * time.Millisecond)
	return c.Conn.Write(b)
}

// A time daemon slews the wall and monotonic clocks together. Behind a slow
// uplink, the time that they gain contradicts nothing that the node sees.
func TestASlewedClockProvesNoOverlapThatDidNotHappen(t *testing.T) {
	t.Parallel()
	const rounds, gain = 8, 4 * time.Millisecond
	cluster := start(t, "[[slewed, steady]]")
	type slew struct{ from, lasts, base, sign int64 }
	var current atomic.Pointer[slew]
	current.Store(&slew{lasts: 1})
	slewed, err := sdk.Connect(cluster.Addresses(), "slewed", sdk.WithClock(func() (int64, int64) {
		s := current.Load()
		wall, mono := sdk.SystemClock()
		ahead := s.base + s.sign*int64(gain)*min(mono-s.from, s.lasts)/s.lasts
		return wall + ahead, mono + ahead
	}), sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return slowUplink{conn}, err
	}))
	must(t, err)
	defer slewed.Abandon()
	steady, err := sdk.Connect(cluster.Addresses(), "steady")
	must(t, err)
	defer steady.Abandon()
	set := func(p *sdk.Process, channel int64) { must(t, p.Set(sdk.Int("channel", channel))) }
	slewBy := func(base, sign int64, lasts time.Duration) {
		_, now := sdk.SystemClock()
		current.Store(&slew{now, int64(lasts), base, sign})
		time.Sleep(lasts)
	}

	for round := range rounds {
		set(steady, 2)
		set(slewed, 7)
		slewBy(0, 1, []time.Duration{50 * time.Millisecond, 200 * time.Millisecond}[round%2])
		set(slewed, 1)
		time.Sleep(time.Millisecond)
		set(steady, 7)
		slewBy(int64(gain), -1, 50*time.Millisecond)
	}
	must(t, slewed.Close())
	must(t, steady.Close())
	for _, line := range lines(t, cluster.Client(), client.Query{Certainty: "proven"}) {
		t.Errorf("this did not happen: %s", line)
	}
}

func narrowestBounds(t *testing.T, c *client.Client, process string) time.Duration {
	t.Helper()
	body, err := c.Events(t.Context(), process)
	must(t, err)
	defer body.Close()
	narrowest := int64(math.MaxInt64)
	for reader := jsonl.NewReader(body); ; {
		var ev event.Event
		if err = reader.Next(&ev); errors.Is(err, io.EOF) {
			return time.Duration(narrowest)
		}
		must(t, err)
		for _, bound := range ev.Measured.Proper() {
			narrowest = min(narrowest, bound.Width())
		}
	}
}

// The first process steps ahead. Its reading then overlaps the second's state, which
// came later. Once it has stepped back, a true overlap is proven.
func TestPythonIsMeasured(t *testing.T) {
	needs(t, "python3")
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	run(t, python(t, cluster.Addresses(), "testdata/stepper.py"), 0)

	c := cluster.Client()
	awaitProven(t, c)
	var all []*verdict.Verdict
	await.Until(t, "the step is in doubt", func() bool {
		all = verdicts(t, c, client.Query{})
		return slices.ContainsFunc(all, func(v *verdict.Verdict) bool { return v.Reason == verdict.Skew })
	})
	// A verdict's basis would depend on the scheduler, since one frame that is held up makes its span declared.
	for _, process := range []string{"a", "b"} {
		if width := narrowestBounds(t, c, process); width > 5*time.Millisecond/2 {
			t.Errorf("no bounds on %s can confirm epsilon: the narrowest are %v wide", process, width)
		}
	}
	for _, v := range all {
		if v.Status != verdict.Violated {
			continue
		}
		for field := range v.Intervals[0].State.Fields() {
			if channel := fmt.Sprint(field.Any()); channel != "9" {
				t.Errorf("channel %s is called violated", channel)
			}
		}
	}
}

func TestPythonSendsABacklogThroughNginx(t *testing.T) {
	needs(t, "python3")
	t.Parallel()
	address := nginx(t, "/", start(t, "[[a, b]]").Nodes[0])
	run(t, python(t, []string{address}, "-c", `import skewmon
p = skewmon.Process("a", heartbeat=60)
for n in range(15_000):
    p.set(n=n)
p.close(30)`), 0)
}

// hiccup holds up one write, once it is armed.
type hiccup struct {
	net.Conn
	armed *atomic.Bool
}

func (c hiccup) Write(b []byte) (int, error) {
	if c.armed.Swap(false) {
		time.Sleep(20 * time.Millisecond)
		// A batch that came right behind it would be timed with it.
		defer time.Sleep(20 * time.Millisecond)
	}
	return c.Conn.Write(b)
}

// No later frame can show that a stream's last was only delayed.
func TestADelayedCloseIsNotSkew(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[[a, b]]")
	var armed atomic.Bool
	a, err := sdk.Connect(cluster.Addresses(), "a", sdk.WithHeartbeat(time.Hour), sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return hiccup{conn, &armed}, err
	}))
	must(t, err)
	defer a.Abandon()
	b, err := sdk.Connect(cluster.Addresses(), "b")
	must(t, err)
	defer b.Abandon()
	must(t, errors.Join(b.Set(sdk.Int("channel", 7)), b.Flush(patiently(t))))
	for channel := range int64(5) {
		must(t, errors.Join(a.Set(sdk.Int("channel", channel)), a.Flush(patiently(t))))
	}
	armed.Store(true)
	must(t, errors.Join(a.Set(sdk.Int("channel", 7)), a.Close(), b.Close()))

	var all []*verdict.Verdict
	await.Until(t, "the last state is judged", func() bool {
		all = verdicts(t, cluster.Client(), client.Query{})
		return len(all) > 0
	})
	for _, v := range all {
		if v.Status != verdict.Violated {
			t.Errorf("a delay gave %s", jsonl.AppendVerdict(nil, v, ""))
		}
	}
}
