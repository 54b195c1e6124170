package sdk_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

// offsetAt returns the offset that is in force at an event.
func offsetAt(events []event.Event, seq uint64) (r event.Range) {
	for _, ev := range events[:seq] {
		if ev.HasOffset {
			r = ev.Offset
		}
	}
	return r
}

func TestOffsetsCoverWanderStepsAndFailure(t *testing.T) {
	t.Parallel()
	var broken atomic.Bool
	failure := errors.New("the daemon is down")
	offsets := sdk.WithOffsets(func(context.Context) (lo, hi time.Duration, err error) {
		if broken.Load() {
			return 0, 0, failure
		}
		return -time.Millisecond, time.Millisecond, nil
	})
	c, clock := newCluster(t, 1), &shifted{}
	p := c.connect("a", offsets, sdk.WithClock(clock.read))
	save(t, p, 1)
	if r := offsetAt(c.events("a"), 1); r.Hi <= int64(time.Millisecond) || r.Hi > int64(time.Second) || r.Mid() != 0 {
		t.Errorf("the first offset is %+v", r)
	}
	clock.wall.Store(int64(time.Hour))
	save(t, p, 2)
	events := c.events("a")
	for _, ev := range events {
		if r := offsetAt(events, ev.Seq); ev.Step > int64(time.Minute) && r.Hi < int64(time.Hour) {
			t.Errorf("at a step of an hour, the offset is %+v", r)
		}
	}
	broken.Store(true)
	eventually(t, "an unbounded offset", func() bool {
		events := c.events("a")
		return offsetAt(events, uint64(len(events))).Hi > int64(365*24*time.Hour)
	})
	if _, err := sdk.Connect(c.addrs, "b", offsets); !errors.Is(err, failure) {
		t.Errorf("Connect returned %v", err)
	}
}
