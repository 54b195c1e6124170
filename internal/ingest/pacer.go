package ingest

import (
	"slices"
	"time"
)

// flushSteps are the intervals that clients are asked to keep. They are few, so
// that nodes agree and neighbours' frames arrive together.
var flushSteps = []time.Duration{
	3 * time.Millisecond, 4 * time.Millisecond, idleFlush, 7 * time.Millisecond, 10 * time.Millisecond,
	15 * time.Millisecond, 20 * time.Millisecond, 30 * time.Millisecond, fullFlush, 50 * time.Millisecond,
	60 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

const (
	// A node that is nearly idle mostly saves heartbeats, which a flush below idleFlush would only multiply.
	idleFlush = 5 * time.Millisecond
	// Past fullFlush, larger frames save little on each event. Only their number can call for more.
	fullFlush = 40 * time.Millisecond

	// A core takes in easyWork batches a second with most of its time left, and mostWork
	// at best. A frame counts as frameWork batches, since every replica handles it.
	idleWork, easyWork, mostWork = easyWork / 4, 48_000, easyWork * 7 / 2
	frameWork                    = 3
	// Verdicts came soonest while frames queued for under mostQueued percent of the interval, and
	// a shorter one paid if they queued for under roomyQueued percent of that. See journal/real-network.md.
	mostQueued, roomyQueued = 150, 105
	// The detectors should work under tooBusy of the time.
	tooBusy = 0.85

	paceWindow = int64(100 * time.Millisecond)
	// An interval is left after retreatAfter strained windows in a row.
	retreatAfter = 2
	// A shorter one is tried after leastProof roomy windows in a row. One that then fails within
	// forgiveAfter windows needs twice as many the next time, which halves after as many again.
	leastProof, mostProof = 2, 128
	forgiveAfter          = 50

	// A sink that takes longer than behindAfter to settle a frame is behind.
	behindAfter = 200 * time.Millisecond
)

// totals count from the server's start.
type totals struct {
	batches, frames, settled uint64
	// busy is how long the detectors have worked.
	busy time.Duration
}

// window is what was measured at one interval.
type window struct {
	interval time.Duration
	// queued is how long a frame usually waited, in the network and in the sink.
	queued time.Duration
	// busy is the share of the time that the detectors worked, and work what a core took in a second.
	busy, work float64
}

// strained reports whether the interval is too short, be the limit the cores, the disk or
// the network. Time on the wire or in a sync does not count, since flushes overlap there.
func (w *window) strained() bool {
	return w.queued > w.interval*mostQueued/100 || w.interval < fullFlush && w.busy > tooBusy
}

// allows reports whether a shorter interval should do, if this share of the cost is by the frame.
func (w *window) allows(shorter time.Duration, byFrame float64) bool {
	busy := w.busy * (1 - byFrame + byFrame*float64(w.interval)/float64(shorter))
	return w.queued < shorter*roomyQueued/100 && (shorter >= fullFlush || busy < tooBusy) && w.affording(0.9*mostWork) <= shorter
}

// affording gives the shortest interval at which a core has at most so much work.
func (w *window) affording(work float64) time.Duration {
	return stepFrom(time.Duration(float64(w.interval) * w.work / work))
}

// stepFrom gives the first step that is no shorter than d, or else the last.
func stepFrom(d time.Duration) time.Duration {
	i, _ := slices.BinarySearch(flushSteps, d)
	return flushSteps[min(i, len(flushSteps)-1)]
}

func stepBelow(d time.Duration) time.Duration {
	i, _ := slices.BinarySearch(flushSteps, d)
	return flushSteps[max(i-1, 0)]
}

// pacer chooses the shortest flush interval that the cluster carries without strain.
type pacer struct {
	cores float64
	// wish is the shortest interval that this node is willing to have, and others the
	// longest wish among the nodes that apply its frames.
	wish, others time.Duration
	// idle says that the node has next to nothing to do, and behind that the sink has a backlog.
	idle, behind bool

	// The window began at the instant since, with these totals and at this interval.
	since  int64
	before totals
	began  time.Duration
	queued []time.Duration
	// settling skips the window after a change, which mixes two intervals.
	settling bool

	// These count windows: those in a row that were strained or roomy, and those since proof last changed.
	strained, roomy, held int
	// Intervals up to failed need proof roomy windows before they are tried.
	failed time.Duration
	proof  int
	// trying says that the last change was to a shorter interval.
	trying bool
}

func newPacer(cores int, now int64) *pacer {
	return &pacer{cores: float64(cores), since: now, wish: idleFlush, began: idleFlush, idle: true, proof: leastProof}
}

func (p *pacer) interval() time.Duration { return max(p.wish, min(p.others, fullFlush)) }

// shared is the wish that the other nodes must respect, or 0.
func (p *pacer) shared() time.Duration {
	if p.idle {
		return 0
	}
	return p.wish
}

// observe takes the totals at the instant now, and how long frames are waiting then.
func (p *pacer) observe(t totals, queued time.Duration, now int64) {
	p.queued = append(p.queued, queued)
	elapsed := time.Duration(now - p.since)
	if elapsed < max(time.Duration(paceWindow), 4*p.began) {
		return
	}
	// The median passes over a stall, which no other interval would have spared.
	slices.Sort(p.queued)
	w := window{
		interval: p.began, queued: p.queued[len(p.queued)/2], busy: float64(t.busy-p.before.busy) / float64(elapsed),
		work: float64(t.batches-p.before.batches+frameWork*(t.frames-p.before.frames)) / elapsed.Seconds() / p.cores,
	}
	// Frames that were already waiting a window ago, and still are, show a backlog;
	// its length in time is its size over the rate at which frames are settled.
	backlog := float64(t.frames-t.settled) * elapsed.Seconds() / float64(t.settled-p.before.settled)
	p.behind = t.settled < p.before.frames && backlog > behindAfter.Seconds()
	if p.behind {
		w.queued = max(w.queued, behindAfter)
	}
	if !p.settling && p.interval() == w.interval {
		p.choose(&w)
	}
	p.since, p.before, p.began, p.queued = now, t, p.interval(), p.queued[:0]
	p.settling = p.began != w.interval
	if p.settling {
		p.strained, p.roomy, p.trying = 0, 0, p.began < w.interval
	}
}

func (p *pacer) choose(w *window) {
	shorter := stepBelow(w.interval)
	p.strained = streak(p.strained, w.strained())
	p.roomy = streak(p.roomy, w.allows(shorter, 0.5))
	p.held++
	if p.held >= forgiveAfter {
		p.held, p.proof, p.trying = 0, max(p.proof/2, leastProof), false
	}
	wish := w.interval
	switch {
	case p.strained >= retreatAfter && p.trying && !p.behind:
		wish = stepFrom(w.interval + 1)
		p.failed, p.proof, p.held, p.trying = w.interval, min(2*p.proof, mostProof), 0, false
	case p.strained >= retreatAfter || p.behind:
		wish = stepFrom(max(w.interval+1, min(w.queued*100/mostQueued, 2*w.interval)))
	case p.roomy >= p.proof || p.roomy >= leastProof && shorter > p.failed:
		wish = w.leap(shorter, p.failed)
	}
	least := w.affording(mostWork)
	light := w.affording(idleWork) <= idleFlush
	if light {
		least = idleFlush
	}
	// A burst of resent frames must not slow everyone for long.
	longest := max(min(w.affording(easyWork), stepFrom(2*w.interval)), fullFlush)
	p.wish = min(max(wish, least), longest)
	p.idle = light && p.wish == idleFlush
}

// leap goes on from a step to shorter ones, as far as they should do even if all the cost is by the frame.
func (w *window) leap(to, failed time.Duration) time.Duration {
	for next := stepBelow(to); failed < next && next < to && w.allows(next, 1); next = stepBelow(to) {
		to = next
	}
	return to
}

func streak(count int, goesOn bool) int {
	if goesOn {
		return count + 1
	}
	return 0
}
