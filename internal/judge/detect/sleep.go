package detect

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/slab"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A turn costs far more than the few events of a frame. So a calm pair of busy processes sleeps, and the screen wakes it when it has work.

const (
	// longestSleep bounds how far behind a sleeping pair is, and so how late it finds that two clocks have drifted apart.
	longestSleep = int64(250 * time.Millisecond)
	// The pairs of a process wake once it has had no events for idleAfter, well before their wait is reported.
	idleAfter = noticeableWait / 2
)

// calm reports whether nothing but new events can give the pair something to judge.
func (p *pair) calm() bool {
	return p.steady() && p.task == none && p.redo == none && p.current.status == verdict.Clear && (p.fold == nil || !p.fold.Proven) &&
		!p.awaitsRelay() && p.inquiries == nil && p.contested == nil && !p.lazy && !p.following()
}

// drowsy reports whether a pair that has had its turn only waits for more events.
func (p *pair) drowsy() bool {
	x, y := p.track[0], p.track[1]
	if !p.calm() || p.dozing || p.span.status == verdict.Uncertain || x.IsReady(p.next[0]) && y.IsReady(p.next[1]) {
		return false
	}
	// Unless bounds rule out early chains, it must search for them while the relays' events are in memory.
	return p.measured || !p.dragged(0) && !p.dragged(1)
}

func (p *pair) dragged(s int) bool {
	_, dragged := p.track[s].NextDragged(p.next[s]-1, p.rule.epsilon)
	return dragged
}

// endSleep comes before a predicate's turn. A pair that has been disturbed meanwhile joins its slabs itself.
func (d *Detector) endSleep(h *worker, p *predicate) {
	h.slab.Distrust()
	if body, two := p.body.(*pair); two && body.calm() {
		d.screen.Wake(p.slot, &h.slab)
	} else {
		d.screen.Wake(p.slot, nil)
	}
}

// trySleep comes after a predicate's turn.
func (d *Detector) trySleep(h *worker, p *predicate) {
	body, two := p.body.(*pair)
	switch {
	case !two || h.turn.more || h.turn.retires || p.rule.stepwise || !body.drowsy():
	case d.screen.Tied(p.slot):
		d.screen.Sleep(p.slot, body.due(), body.mayFold(h))
	default:
		h.turn.ties = body.worthLane(0) && body.worthLane(1)
	}
}

// worthLane reports whether a side is busy, and sends so often that its lane would last until its next frame.
func (p *pair) worthLane(s int) bool {
	return p.track[s].LastSilence() <= idleAfter && slab.Busy(p.track[s], &p.rule.slab)
}

// due returns the label at which the pair will have something to publish.
func (p *pair) due() int64 {
	due := min(p.from+longestSpan, p.at+longestSleep, p.until)
	if p.fold != nil {
		due = min(due, p.fold.To)
	}
	return due
}

// screenNews joins the events that have come since it last did, and schedules the pairs that must wake.
func (d *Detector) screenNews() {
	n := d.screen.Begin()
	if n == 0 {
		return
	}
	d.shareLanes(n, func(_ *worker, from, to int) { d.screen.Refresh(from, to, d.store.Now()) })
	d.screen.DropBroken(d.scheduleSlot)
	d.shareLanes(n, func(h *worker, from, to int) { h.woken = d.screen.Join(from, to, &h.slab, h.woken) })
	d.screen.Finish()
	for i := range d.workers {
		h := &d.workers[i]
		for _, slot := range h.woken {
			d.scheduleSlot(int(slot))
		}
		h.woken = h.woken[:0]
	}
}

// shareLanes shares n lanes among the workers.
func (d *Detector) shareLanes(n int, do func(h *worker, from, to int)) {
	size := handful
	if n > handful {
		size = min(max(n/leastTasks, handful/4), handful)
	}
	d.pool.Each((n+size-1)/size, func(worker, task int) {
		// A failure of History is kept, and Step reports it.
		_ = d.store.Guard(func() { do(&d.workers[worker], task*size, min((task+1)*size, n)) })
	})
}
