package locks

import (
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/goccy/go-json"

	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// interval is named by the event that opened it.
type interval struct {
	Process string
	Seq     uint64
}

func inOrder(a, b interval) [2]interval {
	if a.Process > b.Process {
		a, b = b, a
	}
	return [2]interval{a, b}
}

var keySeed = maphash.MakeSeed()

func hashOf(key string) uint64 { return maphash.String(keySeed, key) }

// Referee checks verdicts against what the workers really did.
type Referee struct {
	referee.Counts
	Delays    referee.Delays
	Uncertain map[string]float64
	Faults    referee.Faults

	// exact says that messages order all else, so that every alarm must be true.
	exact       bool
	mu          sync.Mutex
	measureFrom int64
	// sums has worker.sum for every interval.
	sums map[interval]uint64
	// due has the scheduled time of each true violation that has yet to be reported.
	due      map[[2]interval]int64
	reported map[[2]interval]bool
}

func newReferee(exact bool) *Referee {
	return &Referee{
		Delays: referee.NewDelays(), Uncertain: map[string]float64{}, exact: exact, measureFrom: math.MaxInt64,
		sums: map[interval]uint64{}, due: map[[2]interval]int64{}, reported: map[[2]interval]bool{},
	}
}

func (r *Referee) expect(a, b interval, due int64) {
	r.Violations++
	r.due[inOrder(a, b)] = due
}

// Measure times the violations from now on.
func (r *Referee) Measure() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.measureFrom = towers.Now()
}

// line is a verdict, as the public contract gives it.
type line struct {
	Status, Certainty, Reason string
	From, To                  time.Time
	Folded, Likely            bool
	Intervals                 []cited
}

type cited struct {
	Process string
	Seq     uint64
	State   struct{ Keys []string }
}

func (c cited) interval() interval { return interval{c.Process, c.Seq} }

// Alarm takes a line of the stream of all violated and uncertain verdicts, and the true time at which it arrived.
func (r *Referee) Alarm(text []byte, arrived int64) {
	var v line
	err := json.Unmarshal(text, &v)
	r.mu.Lock()
	defer r.mu.Unlock()
	why := "it is no verdict on two intervals"
	switch {
	case err == nil && v.Status == "uncertain":
		r.Uncertain[v.Reason] += v.To.Sub(v.From).Seconds()
		return
	case err == nil && len(v.Intervals) == 2:
		why = r.judge(&v, arrived)
	}
	if why != "" {
		r.Wrong++
		r.Faults.Addf("%s: %.400s", why, text)
	}
}

// judge counts a violation, and returns what is wrong with it, if anything.
func (r *Referee) judge(v *line, arrived int64) string {
	a, b := v.Intervals[0], v.Intervals[1]
	pair, proven := inOrder(a.interval(), b.interval()), v.Certainty == "proven"
	due, happened := r.due[pair]
	inB := func(key string) bool {
		_, found := slices.BinarySearch(b.State.Keys, key)
		return found
	}
	switch {
	case r.reported[pair] || v.Folded:
		return "it is repeated or folded"
	case r.misquotes(a) || r.misquotes(b):
		return "it misquotes a state"
	case !happened && (proven || r.exact || !slices.ContainsFunc(a.State.Keys, inB)):
		return "it did not happen"
	case happened && due >= r.measureFrom:
		r.Delays.Add(time.Duration(arrived - due))
	}
	r.reported[pair] = true
	delete(r.due, pair)
	for n, counts := range map[*int64]bool{&r.Alarms: true, &r.Judged: true, &r.Proven: proven, &r.Real: happened, &r.Likely: v.Likely, &r.LikelyReal: v.Likely && happened, &r.LikelyFound: v.Likely && happened} {
		if counts {
			*n++
		}
	}
	return ""
}

func (r *Referee) misquotes(c cited) bool {
	sum, known := r.sums[c.interval()]
	for _, key := range c.State.Keys {
		sum -= hashOf(key)
	}
	return sum != 0 || !known
}

// Waiting reports whether a true violation has yet to be reported.
func (r *Referee) Waiting() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.due) > 0
}

// Conclude counts those as missed. No more alarms may come.
func (r *Referee) Conclude() {
	for pair := range r.due {
		r.Missed++
		r.Faults.Addf("the violation of %v has no verdict", pair)
	}
}
