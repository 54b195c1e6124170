package level

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

type outcomes []wire.Outcome

func (o *outcomes) Done(_ uint64, outcome wire.Outcome) { *o = append(*o, outcome) }

func TestOnlyAFrameThatWaitedForItsTurnIsQueued(t *testing.T) {
	w := newWorld(t, 60_000*ms, 1)
	q := w.queues[0]
	var ahead, last outcomes
	q.Hear(2, Standing{Age: 30 * time.Second}, w.now)
	for r, age := range map[*outcomes]time.Duration{&ahead: time.Second, &last: time.Minute} {
		q.Submit(&event.Frame{Seq: 1, Count: 1}, age, r, func() int64 { return w.now })
	}
	q.Step(idleBelow, time.Second, w.now)
	// The log is slow for both.
	q.Step(idleBelow, time.Second, w.now+newsLasts+1)
	if w.apply(2, wire.Saved); !ahead[0].Queued || last[0].Queued {
		t.Errorf("the sender that is ahead hears %+v, and the last one %+v", ahead, last)
	}
}
