package skew

import (
	"math"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/sim"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The monitors that are compared.
const (
	Timestamps = iota
	HLCRanges
	WithinEpsilon
	Textbook
	Bounded
	ProvenOnly
)

// Monitors names them.
var Monitors = [...]string{
	"timestamps overlap", "HLC ranges overlap", "within epsilon", "within epsilon and causally consistent",
	"the same, less what bounds refute", "only those proven",
}

// Score counts a monitor's alarms, and those of them that truly happened.
type Score struct{ Alarms, Real int }

// Network is how every monitor did on one run of the towers.
type Network struct {
	// Delay is that of messages, or 0 if the towers do not talk.
	Delay, Epsilon time.Duration
	// Violations counts those that truly happened.
	Violations int
	Scores     [len(Monitors)]Score
}

// RealShare is the share of a monitor's alarms that were real.
func (n *Network) RealShare(monitor int) float64 {
	return float64(n.Scores[monitor].Real) / float64(n.Scores[monitor].Alarms)
}

// MissedShare is the share of true violations that a monitor missed.
func (n *Network) MissedShare(monitor int) float64 {
	return 1 - float64(n.Scores[monitor].Real)/float64(n.Violations)
}

// edge is one end of an interval, on the three clocks.
type edge struct {
	truly time.Duration
	time  int64
	hlc   event.HLC
}

type interval struct {
	seq        uint64
	state      event.State
	start, end edge
}

func (a *interval) trulyOverlaps(b *interval) bool {
	return max(a.start.truly, b.start.truly) < min(a.end.truly, b.end.truly)
}

// variant returns the scenario with another epsilon and message delay. Clocks
// keep their spread as a share of epsilon. Towers only hop and never repair, so
// that what they do does not depend on noticing a conflict.
func variant(s *scenario.Scenario, delay, epsilon time.Duration) *scenario.Scenario {
	v, rules := *s, *s.Rules
	v.Clocks.Spread = time.Duration(float64(s.Clocks.Spread) * float64(epsilon) / float64(s.Clocks.Epsilon))
	v.Clocks.Epsilon, rules.Epsilon, v.Rules, v.Reaction = epsilon, epsilon, &rules, math.MaxInt64>>10
	if v.Network.Delay = delay; delay == 0 {
		v.Network.Loss = 1
	}
	return &v
}

// compare runs the towers once, and scores every monitor on that run.
func compare(base *scenario.Scenario, seed uint64, delay, epsilon time.Duration) (_ Network, err error) {
	defer scenario.CatchProgram(&err)
	s := variant(base, delay, epsilon)
	recording := sim.Record(schedule.New(s, seed, 1).At(0), world.LockFree)
	n, intervals := Network{Delay: delay, Epsilon: epsilon}, intervalsOf(s, recording)
	matcher := s.Rules.Rules[0].NewMatcher()
	for _, e := range s.Rules.Edges {
		others := intervals[e[1]]
		// No monitor, and not the truth either, pairs intervals further apart than this.
		reach := int64(2*max(epsilon, s.Clocks.Spread) + time.Millisecond)
		for _, a := range intervals[e[0]] {
			for len(others) > 0 && others[0].end.time < a.start.time-reach {
				others = others[1:]
			}
			for i := 0; i < len(others) && others[i].start.time <= a.end.time+reach; i++ {
				holds, err := matcher.Pair(a.state, others[i].state)
				if err != nil {
					return n, s.ConflictError(e[0], e[1], err.Error())
				}
				if holds {
					n.judge(&a, &others[i])
				}
			}
		}
	}
	err = n.detect(s, recording.Frames, intervals)
	return n, err
}

func (n *Network) alarm(monitor int, raised, happened bool) {
	if raised {
		if n.Scores[monitor].Alarms++; happened {
			n.Scores[monitor].Real++
		}
	}
}

// judge puts a pair of conflicting states to the monitors that need no more than
// the pair.
func (n *Network) judge(a, b *interval) {
	happened := a.trulyOverlaps(b)
	if happened {
		n.Violations++
	}
	apart := max(a.start.time, b.start.time) - min(a.end.time, b.end.time)
	n.alarm(Timestamps, apart < 0, happened)
	n.alarm(HLCRanges, a.start.hlc.Less(b.end.hlc) && b.start.hlc.Less(a.end.hlc), happened)
	n.alarm(WithinEpsilon, apart <= int64(n.Epsilon), happened)
}

// detect scores the real detector, without and with refutation by bounds.
func (n *Network) detect(s *scenario.Scenario, frames []event.Frame, intervals map[string][]interval) error {
	cited := func(in verdict.Interval) *interval {
		own := intervals[in.Process]
		return &own[sort.Search(len(own), func(i int) bool { return own[i].seq >= in.Seq })]
	}
	for _, refute := range []bool{false, true} {
		rules := *s.Rules
		rules.Refute = refute
		err := check.Frames(&rules, frames, func(v *verdict.Verdict) {
			if v.Status == verdict.Violated {
				happened := cited(v.Intervals[0]).trulyOverlaps(cited(v.Intervals[1]))
				n.alarm(Textbook, !refute, happened)
				n.alarm(Bounded, refute, happened)
				n.alarm(ProvenOnly, refute && v.Proven, happened)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// intervalsOf joins each tower's events with the true times of its changes.
func intervalsOf(s *scenario.Scenario, recording sim.Recording) map[string][]interval {
	truly := map[string][]time.Duration{}
	for _, c := range recording.Changes {
		truly[s.Graph.Names[c.Tower]] = append(truly[s.Graph.Names[c.Tower]], c.At)
	}
	intervals := map[string][]interval{}
	var d event.Decoder
	for _, f := range recording.Frames {
		own := intervals[f.Process]
		for d.Open(&f); d.Next(); {
			at := edge{s.End(), d.Head.Time, d.Head.HLC}
			if d.Head.HasState {
				at.truly = truly[f.Process][len(own)]
			}
			if len(own) > 0 {
				own[len(own)-1].end = at
			}
			if d.Head.HasState {
				own = append(own, interval{d.Head.Seq, d.Head.State, at, at})
			}
		}
		intervals[f.Process] = own
	}
	return intervals
}
