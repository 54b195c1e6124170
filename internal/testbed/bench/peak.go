package bench

import (
	"context"
	"time"
)

// The search doubles the towers until a short trial fails, halves the gap until
// it is under a tenth, and then steps down until a run of full length holds.
const (
	firstTrial  = 1200
	leastTrial  = 50
	trialLength = 6 * time.Second
	peakP99     = 100
)

// Trial is one load that the search for the peak tried.
type Trial struct {
	Offered float64 `json:"offered_per_second"`
	Seconds float64 `json:"seconds"`
	P99     float64 `json:"p99_ms"`
	Held    bool    `json:"held"`
}

func searchPeak(ctx context.Context, o Options, cores *Cores) (*Result, error) {
	var trials []Trial
	try := func(towers int, length time.Duration) (*Result, error) {
		o := o
		o.Towers, o.Duration = towers, length
		p, err := newPlan(o)
		if err != nil {
			return nil, err
		}
		r, err := p.measure(ctx, cores)
		if err != nil {
			return nil, err
		}
		trials = append(trials, Trial{r.Offered, r.Seconds, r.P99, r.held()})
		r.Trials = trials
		o.logf("%.0f intervals/s for %v: p99 %.1f ms, held: %v", r.Offered, length, r.P99, r.held())
		return r, nil
	}
	held, failed := 0, 0
	for towers := firstTrial; towers >= leastTrial && (failed == 0 || failed-held > held/10); {
		r, err := try(towers, min(trialLength, o.Duration))
		switch {
		case err != nil || r.Wrong > 0:
			return r, err
		case r.held():
			held = towers
		default:
			failed = towers
		}
		if towers = (held + failed) / 2; failed == 0 {
			towers = 2 * held
		}
	}
	for towers := max(held, leastTrial); ; towers = towers * 9 / 10 {
		if r, err := try(towers, o.Duration); err != nil || r.held() || r.Wrong > 0 || towers <= leastTrial {
			return r, err
		}
	}
}

// held reports whether the load was really offered, and answered in time.
func (r *Result) held() bool { return len(r.Failures) == 0 && r.P99 < peakP99 }
