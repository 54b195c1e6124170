package ingest

import (
	"cmp"
	"time"
)

const (
	// workPerCore is the batches a second that a core can take in, and still have
	// most of its time left. A frame counts as frameWork batches, since every
	// replica's log and detector handle it.
	workPerCore = 48_000
	frameWork   = 3
	paceWindow  = int64(100 * time.Millisecond)
	// A sink that takes longer than behindAfter to settle a frame is behind. It
	// gets larger frames to catch up on, at intervals up to that of catchUpStep.
	behindAfter = 200 * time.Millisecond
	catchUpStep = 5
	// An interval is shunned after this many episodes of being behind in a row,
	// with between leastCalm and relapseWithin from one to the next.
	shunAfter     = 3
	leastCalm     = int64(500 * time.Millisecond)
	relapseWithin = int64(5 * time.Second)
	shunFor       = int64(30 * time.Second)
	// A queue forms long before the sink is behind. If most frames find their
	// process's previous one unsettled for overrunAfter windows in a row, the
	// interval is left for a while. Under overrunLoad of the budget the cause is
	// rather the disk or the network, which larger frames would not help.
	overrunAfter = 3
	overrunLoad  = 0.3
	overrunFor   = int64(2 * time.Second)
	// More cores read more sockets, but a detector can be the limit however many
	// there are. One that works over tooBusy of the time counts as overrun, and the
	// interval is shortened only while it works under roomyBelow.
	tooBusy, roomyBelow = 0.85, 0.6
)

// flushSteps are the intervals that clients are asked to keep. They are few, so
// that nodes with like loads agree and their clients flush together.
var flushSteps = [...]time.Duration{
	5 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond, 20 * time.Millisecond,
	30 * time.Millisecond, 40 * time.Millisecond, 50 * time.Millisecond, 60 * time.Millisecond,
	100 * time.Millisecond, 200 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

// totals count from the server's start.
type totals struct {
	batches, frames, settled, overruns uint64
	busy                               time.Duration
	// commits sums the sink's commit time over so many polls.
	commits time.Duration
	polls   uint64
}

// pacer chooses the shortest flush interval that the node can afford.
// A frame costs about the same whether it holds one event or a hundred.
type pacer struct {
	budget float64
	step   int
	haste  haste
	// others is the longest wish among the nodes that apply this one's frames.
	// hastened, unless it is 0, is an interval below the step's that all can hold.
	others, hastened time.Duration
	// eager says that the node is nearly idle.
	eager, behind bool
	behindAt      int64
	episodes      int
	// overrunning counts the windows in a row in which most frames overran.
	overrunning int
	// No step below least is used until the instant leastUntil.
	least      int
	leastUntil int64
	// before holds the totals at the instant since.
	before totals
	since  int64
	// settling skips the window after a change, which mixes two intervals.
	settling bool
}

func newPacer(cores int, now int64) *pacer {
	return &pacer{budget: float64(cores * workPerCore), since: now, eager: true}
}

func (p *pacer) interval() time.Duration { return cmp.Or(p.hastened, flushSteps[p.step]) }

// observe takes the totals at the instant now.
func (p *pacer) observe(t totals, now int64) {
	elapsed := now - p.since
	if elapsed < max(paceWindow, 4*int64(p.interval())) {
		return
	}
	seconds, before := time.Duration(elapsed).Seconds(), p.before
	p.before, p.since = t, now
	// Frames that were already waiting a window ago, and still are, show a backlog;
	// its length in time is its size over the rate at which frames are settled.
	backlog := float64(t.frames-t.settled) * seconds / float64(t.settled-before.settled)
	p.noteBehind(t.settled < before.frames && backlog > behindAfter.Seconds(), now)
	if p.settling {
		p.settling = false
		return
	}
	frames := t.frames - before.frames
	w := window{
		interval: p.interval(),
		load:     float64(t.batches-before.batches+frameWork*frames) / seconds / p.budget,
		busy:     (t.busy - before.busy).Seconds() / seconds,
		overrun:  2*(t.overruns-before.overruns) > frames,
		commit:   (t.commits - before.commits) / time.Duration(max(t.polls-before.polls, 1)),
	}
	p.noteOverruns(p.hastened == 0 && (w.overrun && w.load > overrunLoad || w.busy > tooBusy), now)
	p.choose(w)
	p.hasten(w)
	if p.settling = p.interval() != w.interval; p.settling {
		p.haste.roomy, p.haste.overrun = 0, 0
	}
}

func (p *pacer) hasten(w window) {
	switch safe := flushSteps[p.step]; {
	case p.eager:
		// The node mostly saves heartbeats, which haste would only multiply.
		p.haste.wish, p.hastened = 0, 0
	case p.behind || p.least > 0 || safe > hasteFrom || p.hastened == 0 && safe != w.interval:
		p.haste.wish, p.hastened = safe, 0
	default:
		p.haste.observe(w, p.hastened != 0)
		if p.hastened = max(p.haste.wish, p.others); p.hastened >= safe {
			p.hastened = 0
		}
	}
}

func (p *pacer) noteOverruns(overran bool, now int64) {
	p.overrunning = streak(p.overrunning, overran)
	if p.overrunning >= overrunAfter && p.step < catchUpStep {
		p.least, p.leastUntil, p.overrunning = p.step+1, max(p.leastUntil, now+overrunFor), 0
	}
}

// noteBehind rules out, for a while, an interval at which the sink keeps falling behind.
func (p *pacer) noteBehind(behind bool, now int64) {
	if calm := now - p.behindAt; behind && !p.behind && calm > leastCalm {
		if p.episodes++; calm > relapseWithin {
			p.episodes = 1
		}
		if p.episodes >= shunAfter && p.step < catchUpStep {
			p.least, p.leastUntil, p.episodes = p.step+1, now+shunFor, 0
		}
	}
	if now > p.leastUntil {
		p.least = 0
	}
	if p.behind = behind; behind {
		p.behindAt = now
	}
}

// choose sets the step.
func (p *pacer) choose(w window) {
	was, busy := p.step, w.busy
	loadAt := func(step int) float64 { return w.load * float64(w.interval) / float64(flushSteps[step]) }
	// A burst of resent frames must not slow everyone for long, so past catchUpStep
	// it climbs by at most two steps.
	for p.step < min(max(was+2, catchUpStep), len(flushSteps)-1) && loadAt(p.step) > 1 {
		p.step++
	}
	p.step = max(p.step, p.least)
	if p.behind && p.step == was && p.step < catchUpStep {
		p.step++
	}
	for !p.behind && p.step > p.least && loadAt(p.step-1) < 0.9 && (p.step > catchUpStep || busy < roomyBelow) {
		// Among the short intervals, each step down adds to the detectors' work.
		if p.step--; p.step < catchUpStep {
			busy *= 1.25
		}
	}
	p.eager = p.step == 0 && loadAt(0) < 0.25
}
