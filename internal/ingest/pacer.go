package ingest

import "time"

const (
	// workPerCore is the batches plus frames a second that a core takes in while
	// it still has most of its time left for the log and the detector.
	workPerCore = 24_000
	paceWindow  = int64(200 * time.Millisecond)
)

// flushSteps are the intervals that clients are asked to keep. They are few, so
// that nodes with like loads agree and their clients flush together.
var flushSteps = [...]time.Duration{
	5 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond, 20 * time.Millisecond,
	30 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond, 100 * time.Millisecond,
	200 * time.Millisecond, 500 * time.Millisecond, time.Second,
}

// pacer chooses the shortest flush interval that the node can afford.
// A frame costs about the same whether it holds one event or a hundred.
type pacer struct {
	budget float64
	step   int
	eager  bool
	// work is the total at the instant since.
	work  uint64
	since int64
	// settling skips the window after a change, which mixes two intervals.
	settling bool
}

func newPacer(cores int, now int64) *pacer {
	return &pacer{budget: float64(cores * workPerCore), since: now, eager: true}
}

func (p *pacer) interval() time.Duration { return flushSteps[p.step] }

// observe takes the total work done by the instant now.
func (p *pacer) observe(work uint64, now int64) {
	elapsed := now - p.since
	if elapsed < max(paceWindow, 2*int64(p.interval())) {
		return
	}
	load := float64(work-p.work) / time.Duration(elapsed).Seconds() / p.budget
	p.work, p.since = work, now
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
	for p.step > 0 && loadAt(p.step-1) < 0.9 {
		p.step--
	}
	p.settling, p.eager = p.step != was, p.step == 0 && loadAt(0) < 0.25
}
