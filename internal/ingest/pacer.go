package ingest

import "time"

const (
	// workPerCore is the batches plus frames a second that a core takes in while
	// it still has most of its time left for the log and the detector.
	workPerCore = 24_000
	paceWindow  = int64(100 * time.Millisecond)
	// A sink that takes longer than behindAfter to settle a frame is behind. It
	// gets larger frames to catch up on, at intervals of up to catchUpFlush.
	behindAfter  = 200 * time.Millisecond
	catchUpFlush = 40 * time.Millisecond
)

// flushSteps are the intervals that clients are asked to keep. They are few, so
// that nodes with like loads agree and their clients flush together.
var flushSteps = [...]time.Duration{
	5 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond, 20 * time.Millisecond,
	30 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond, 100 * time.Millisecond,
	200 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

// totals count from the server's start.
type totals struct{ batches, frames, settled uint64 }

// pacer chooses the shortest flush interval that the node can afford.
// A frame costs about the same whether it holds one event or a hundred.
type pacer struct {
	budget float64
	step   int
	// eager says that the node is nearly idle.
	eager, behind bool
	// before holds the totals at the instant since.
	before totals
	since  int64
	// settling skips the window after a change, which mixes two intervals.
	settling bool
}

func newPacer(cores int, now int64) *pacer {
	return &pacer{budget: float64(cores * workPerCore), since: now, eager: true}
}

func (p *pacer) interval() time.Duration { return flushSteps[p.step] }

// observe takes the totals at the instant now.
func (p *pacer) observe(t totals, now int64) {
	elapsed := now - p.since
	if elapsed < max(paceWindow, 4*int64(p.interval())) {
		return
	}
	seconds := time.Duration(elapsed).Seconds()
	load := float64(t.batches+t.frames-p.before.batches-p.before.frames) / seconds / p.budget
	// Frames that were already waiting a window ago, and still are, show a backlog;
	// its length in time is its size over the rate at which frames are settled.
	p.behind = t.settled < p.before.frames && float64(t.frames-t.settled)*seconds > float64(t.settled-p.before.settled)*behindAfter.Seconds()
	p.before, p.since = t, now
	if p.settling {
		p.settling = false
		return
	}
	was := p.step
	loadAt := func(step int) float64 { return load * float64(flushSteps[was]) / float64(flushSteps[step]) }
	// A burst of resent frames must not slow everyone for long, so it climbs by at most two steps.
	for p.step < min(was+2, len(flushSteps)-1) && loadAt(p.step) > 1 {
		p.step++
	}
	if p.behind && p.step == was && p.interval() < catchUpFlush {
		p.step++
	}
	for !p.behind && p.step > 0 && loadAt(p.step-1) < 0.9 {
		p.step--
	}
	p.settling, p.eager = p.step != was, p.step == 0 && loadAt(0) < 0.25
}
