package referee

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// maxFaults is how many faults of one kind are described. The rest are only counted.
const maxFaults = 5

// Counts cover the whole run, its warm-up included. Those of separate machines add up.
type Counts struct {
	// Violations truly happened, and Missed of them had no verdict within 10 s.
	Violations int64 `json:"true_violations"`
	Missed     int64 `json:"missed"`
	// Wrong verdicts broke the contract, or were proven and did not happen.
	Wrong int64 `json:"wrong"`
	// Alarms are the pair rule's violated verdicts. Judged of them had both their
	// towers on this machine, and Real of those truly happened.
	Alarms int64 `json:"alarms"`
	Proven int64 `json:"proven"`
	Folded int64 `json:"folded"`
	Judged int64 `json:"alarms_judged"`
	Real   int64 `json:"real"`
	// Likely of those judged were marked so, and LikelyReal of these truly happened.
	Likely     int64 `json:"likely"`
	LikelyReal int64 `json:"likely_real"`
	// LikelyFound of the true violations had a first verdict that was marked likely. One may have several alarms.
	LikelyFound int64 `json:"likely_found"`
	// FoldedUnlikely were folded and marked not likely. Folded leaves them out.
	FoldedUnlikely int64 `json:"folded_unlikely,omitempty"`
	// WideAlarms are the violated verdicts of the rule over all towers.
	WideAlarms int64 `json:"wide_alarms,omitempty"`
	// Uncertain violations truly happened, in spans published as uncertain.
	Uncertain int64 `json:"violations_in_uncertain_spans"`
	// Unchecked verdicts cited an earlier run, or came after the truth was dropped.
	Unchecked int64 `json:"unchecked"`
	// NeedlessSkew is the measured time that pairs were uncertain for skew, though their clocks had always agreed.
	NeedlessSkew time.Duration `json:"needless_skew_ns,omitempty"`
}

// Add adds another machine's counts.
func (c *Counts) Add(o Counts) {
	*c = Counts{
		c.Violations + o.Violations, c.Missed + o.Missed, c.Wrong + o.Wrong,
		c.Alarms + o.Alarms, c.Proven + o.Proven, c.Folded + o.Folded, c.Judged + o.Judged, c.Real + o.Real,
		c.Likely + o.Likely, c.LikelyReal + o.LikelyReal, c.LikelyFound + o.LikelyFound, c.FoldedUnlikely + o.FoldedUnlikely,
		c.WideAlarms + o.WideAlarms, c.Uncertain + o.Uncertain, c.Unchecked + o.Unchecked, c.NeedlessSkew + o.NeedlessSkew,
	}
}

// Phase is a named stretch of the measured time, which ends where the next begins.
type Phase struct {
	Name   string
	from   int64
	Delays Delays
	// mended is when the phase's fault ended, or 0 if it has none.
	mended int64
	// Late is the longest that a verdict took, not counting the time until then.
	// Current is how long after it the last verdict came that took over Prompt.
	Late, Current time.Duration
}

// Prompt is the delay under which a monitor counts as current.
const Prompt = time.Second

func (p *Phase) add(due, arrived int64) {
	delay := time.Duration(arrived - due)
	p.Delays.Add(delay)
	if p.mended == 0 {
		return
	}
	p.Late = max(p.Late, time.Duration(arrived-max(due, p.mended)))
	if delay > Prompt {
		p.Current = max(p.Current, time.Duration(arrived-p.mended))
	}
}

// Score is what the referee found.
type Score struct {
	Counts
	// Faults describe the first wrong and missed verdicts.
	Faults []string
	// Phases hold the delays at the subscriber to all towers, and Narrow those at
	// the others. Predicates that include a paused tower are left out of both.
	Phases []*Phase
	Narrow Delays
	// LessLag has the phases' delays from when each violation truly began, so without the towers' lateness.
	LessLag Delays
	// OverlapError holds how far each estimate of an overlap was from the truth.
	OverlapError Delays
	// UncertainTime sums, by reason, the pair predicates' measured time that was uncertain.
	UncertainTime map[string]time.Duration
	// Predicates is the number of pairs in that sum.
	Predicates int
	// PairsCaughtUp and WideCaughtUp are how long after a pause ended its last
	// predicate gave a verdict on a later time. They are 0 if one never did.
	PairsCaughtUp, WideCaughtUp time.Duration

	described map[string]int
}

// Delays sums the phases.
func (s *Score) Delays() Delays {
	all := NewDelays()
	for _, p := range s.Phases {
		all.Merge(p.Delays.Histogram)
	}
	return all
}

func (s *Score) fault(format string, args ...any) {
	if s.described[format]++; s.described[format] <= maxFaults {
		s.Faults = append(s.Faults, fmt.Sprintf(format, args...))
	}
}

// Delays is a histogram in microseconds, to three digits.
type Delays struct{ *hdrhistogram.Histogram }

// NewDelays returns an empty histogram.
func NewDelays() Delays { return Delays{hdrhistogram.New(1, time.Hour.Microseconds(), 3)} }

// Add records a delay.
func (d Delays) Add(delay time.Duration) {
	_ = d.RecordValue(min(max(0, delay), time.Hour).Microseconds()) // It is in range.
}

// Millis gives a percentile in milliseconds.
func (d Delays) Millis(percent float64) float64 {
	return float64(d.ValueAtPercentile(percent)) / 1000
}

// Faults describes the first few wrong or missed verdicts, of any kind.
type Faults []string

// Addf adds one, if there is room.
func (f *Faults) Addf(format string, args ...any) {
	if len(*f) < maxFaults {
		*f = append(*f, fmt.Sprintf(format, args...))
	}
}
