package ingest

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
)

// scriptedPoller has each poll bring the next number of batches, and then none.
type scriptedPoller struct {
	socktime.Poller
	batches []int
	polls   int
	hear    func()
}

func (*scriptedPoller) Nap(time.Duration) {}

func (p *scriptedPoller) Poll() int {
	p.polls++
	if p.polls > len(p.batches) {
		return 0
	}
	for range p.batches[p.polls-1] {
		p.hear()
	}
	return p.batches[p.polls-1]
}

func TestNoBurstWaitsForAFewClientsThatSendNothing(t *testing.T) {
	r := &reader{}
	r.clients.Store(200)
	for flush := uint32(1); flush <= 3; flush++ {
		poller := &scriptedPoller{batches: []int{120, 0, 75}, hear: func() {
			r.paced = true
			r.count(&conn{batch: wire.Batch{Flush: flush}})
		}}
		r.poller = poller
		r.pollUntilQuiet(time.Second, socktime.Now())
		if poller.polls > 4 {
			t.Errorf("flush %d took %d polls, though nearly all were heard by the third", flush, poller.polls)
		}
	}
}

func TestABurstWaitsForTheStragglersThatSentLastTime(t *testing.T) {
	r := &reader{}
	r.clients.Store(200)
	for i, batches := range [][]int{{120, 79}, {120, 75, 0, 4}, {120, 80}, {195, 0, 0, 5}} {
		r.poller = &scriptedPoller{batches: batches, hear: func() {
			r.paced = true
			r.count(&conn{batch: wire.Batch{Flush: uint32(1 + i)}})
		}}
		// A lull must last 2.5 ms to end it, which a test that is kept waiting may see.
		began := socktime.Now()
		if r.pollUntilQuiet(time.Second, began); r.heard < 199 && socktime.Now()-began < int64(longestBurst/4) {
			t.Errorf("burst %d ended with %d clients", i, r.heard)
		} else if r.heard < 199 {
			return
		}
	}
}
