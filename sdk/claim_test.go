package sdk_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/sdk"
)

// connectCutOff starts a process named a that reaches no node until heal is called.
func (c *cluster) connectCutOff(options ...sdk.Option) (p *sdk.Process, heal func()) {
	var healed atomic.Bool
	p = c.connect("a", append(options, sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		if !healed.Load() {
			return nil, errors.New("cut off")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}))...)
	return p, func() { healed.Store(true) }
}

func TestAnOlderRunThatHasSavedNothingLeavesTheNameToALiveOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	old, heal := c.connectCutOff()
	next := c.connect("a")
	save(t, next, 2)
	// Its first event is later than the other's, and it is the older all the same.
	must(t, old.Set(sdk.Int("n", 1)))
	heal()
	for _, err := range []error{flush(old), old.Close()} {
		if !errors.Is(err, sdk.ErrSuperseded) {
			t.Errorf("the older run got %v", err)
		}
	}
	save(t, next, 3)
	c.wantStates("a", 2, 3)
}

// The dead run's first frame arrived only after the next had started, so the cluster cannot tell which is older.
func TestARunOnAnEarlierClockTakesOverFromOneThatHasStopped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	next, heal := c.connectCutOff()
	dead := c.connect("a", sdk.WithIncarnation(1<<60))
	save(t, dead, 1)
	dead.Abandon()
	heal()
	save(t, next, 2)
	c.wantStates("a", 1, 2)
}

func TestTheNextRunNumberServesAfterTheSDKHasUsedIt(t *testing.T) {
	c := newCluster(t, 1)
	first := c.connect("a", sdk.WithIncarnation(1))
	save(t, first, 1)
	c.sealDuring(first, func() {})
	must(t, first.Close())
	save(t, c.connect("a", sdk.WithIncarnation(2)), 2)
	c.wantStates("a", 1, 1, 2)
}

func TestRunsThatWereGivenOneNumberAreNotJoined(t *testing.T) {
	c := newCluster(t, 1)
	first := c.connect("a", sdk.WithIncarnation(1))
	save(t, first, 1)
	first.Abandon()
	save(t, c.connect("a", sdk.WithIncarnation(1)), 2, 3)
	c.wantStates("a", 1, 2, 3)
	for _, ev := range c.events("a") {
		for f := range ev.State.Fields() {
			if ev.Incarnation != min(f.Bits, 2) {
				t.Errorf("state %d is in incarnation %d", f.Bits, ev.Incarnation)
			}
		}
	}
}

func TestALowerRunNumberDoesNotDisplaceALiveRun(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	live := c.connect("a", sdk.WithIncarnation(5))
	save(t, live, 1)
	stale := c.connect("a", sdk.WithIncarnation(3))
	must(t, stale.Set(sdk.Int("n", 2)))
	if err := flush(stale); !errors.Is(err, sdk.ErrSuperseded) {
		t.Errorf("Flush returned %v", err)
	}
	save(t, live, 3)
	c.wantStates("a", 1, 3)
}

func TestTheNextRunDisplacesALiveOneThatWasSealedTwice(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	first := c.connect("a", sdk.WithIncarnation(1))
	for range 2 {
		save(t, first, 1)
		before := first.Status().Incarnation
		c.change(func(all map[string]*history) { all["a"].sealed = true })
		eventually(t, "a new incarnation", func() bool { s := first.Status(); return s.Incarnation > before && s.Saved > 0 })
	}
	second := c.connect("a", sdk.WithIncarnation(2))
	save(t, second, 2)
	eventually(t, "the first run to give way", func() bool { return errors.Is(first.Status().Err, sdk.ErrSuperseded) })
}

func TestANewerRunKeepsItsNameThroughAPause(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	old, heal := c.connectCutOff()
	must(t, old.Set(sdk.Int("n", 1)))
	next := c.connect("a", sdk.WithHeartbeat(time.Hour))
	save(t, next, 2)
	heal()
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Second)
	defer cancel()
	if old.Flush(ctx) == nil {
		t.Error("the older run took the name")
	}
	save(t, next, 3)
	c.wantStates("a", 2, 3)
}
