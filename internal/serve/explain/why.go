package explain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// why is the sentence for a verdict. It takes its particulars from the trace,
// where that has them.
func (t *trace) why(partial bool) string {
	v := t.verdict
	switch {
	case v.Status == verdict.Violated && v.Proven:
		return "Proven: the states certainly coexisted, because " + t.whyProven() + "."
	case v.Status == verdict.Violated && partial:
		return "Possible: the rule holds for these members, but its pattern may name others that had yet to report. " +
			"It is proven only while as many are present as its size says."
	case v.Status == verdict.Violated:
		return fmt.Sprintf("Possible: the states lie within epsilon (%v) and nothing puts one before another, but %s%s.",
			v.Epsilon, t.whyUnproven(), whyLikely(v))
	case v.Message == verdict.Crossed:
		return "Uncertain: " + v.Message + "."
	case v.Reason == verdict.Skew:
		return fmt.Sprintf("Uncertain: the clocks cannot be trusted to agree within epsilon (%v), because %s.", v.Epsilon, t.whySkew())
	case v.Reason == verdict.Gap && v.Message != "":
		return "Uncertain: a state is unknown, because " + v.Message + "."
	case v.Reason == verdict.Gap:
		return "Uncertain: a state is unknown, because " + t.whyGap() + "."
	case v.Reason == verdict.Error:
		return "Uncertain: the rule cannot be evaluated on these states: " + t.whyError() + "."
	case v.Reason == verdict.Relay:
		return fmt.Sprintf("Uncertain: the states match, but whether one ended before another began hinges on events of %s "+
			"that were not saved in time, or that a stamp contradicts.", v.Message)
	case v.Measured:
		return "Clear: no states that satisfy the rule can have coexisted, and clock bounds confirmed epsilon."
	default:
		return fmt.Sprintf("Clear: no states that satisfy the rule can have coexisted, if the clocks are within the declared epsilon (%v).", v.Epsilon)
	}
}

// whyLikely ends the sentence for a possible violation.
func whyLikely(v *verdict.Verdict) string {
	switch v.Likelihood() {
	case verdict.Likely:
		return fmt.Sprintf("; it is likely, as the best estimate of the clocks has them together for %v", rounded(v.Overlap))
	case verdict.Unlikely:
		return fmt.Sprintf("; it is unlikely, as the best estimate of the clocks has them %v apart", rounded(-v.Overlap))
	default:
		return ""
	}
}

// proof says how one interval's end is known to follow another's start, from the
// weakest way to the strongest.
type proof uint8

const (
	unproven proof = iota
	byDeclaration
	byMessages
	byBounds
)

// link is the end of one cited interval against the start of another.
type link struct {
	end, start track.At
	proof      proof
	// lead is by how much the end follows the start, on corrected clocks.
	lead time.Duration
	// needsBounds says that epsilon would prove it in a history, but a clock is live.
	needsBounds bool
}

// weakestLinks returns the two links that a proof turns on, or none if the
// cited events are gone.
func (t *trace) weakestLinks() []link {
	if !t.complete() {
		return nil
	}
	var starts, ends []track.At
	for lane := range t.verdict.Intervals {
		opening, _ := t.opening(lane)
		closing, _ := t.excerpts[lane].closing(opening)
		starts, ends = append(starts, t.at(lane, opening)), append(ends, t.at(lane, closing))
	}
	links := t.weakestOf(starts, ends, slices.ContainsFunc(starts, func(e track.At) bool { return e.Clock().Live() }))
	if !t.verdict.Proven && len(links) > 0 && links[0].proof != unproven {
		// The excerpt may be too short to show that a sender is live.
		return t.weakestOf(starts, ends, true)
	}
	return links
}

func (t *trace) weakestOf(starts, ends []track.At, live bool) (links []link) {
	for h, end := range ends {
		for g, start := range starts {
			if h != g {
				links = append(links, t.link(end, start, live))
				slices.SortFunc(links, func(a, b link) int { return cmp.Or(cmp.Compare(a.proof, b.proof), cmp.Compare(a.lead, b.lead)) })
				links = links[:min(len(links), 2)]
			}
		}
	}
	return links
}

func (t *trace) link(end, start track.At, live bool) link {
	l, order := link{end: end, start: start, lead: rounded(end.Label() - start.Label())}, track.Compare(end, start)
	if order == skew.After {
		l.proof = byBounds
	} else if cause, _ := new(track.Walker).HappenedBefore(start, end); cause.Answer == track.Yes {
		l.proof = byMessages
	} else if order == skew.Incomparable {
		reading, epsilon := end.Point().Time, int64(t.verdict.Epsilon)
		if track.StartAt(start).Among(live).Precedes(reading, end.Clock(), epsilon) {
			l.proof = byDeclaration
		}
		l.needsBounds = live && reading-start.Point().Time > epsilon
	}
	return l
}

// margins says what a lead exceeds, for the proofs that rest on clocks.
var margins = map[proof]string{byBounds: "more than the clock bounds can be off", byDeclaration: "more than the declared epsilon"}

func (l link) fact() string {
	holder, other := l.end.Track().Name, l.start.Track().Name
	if l.proof == byMessages {
		return fmt.Sprintf("%s still held its state when a message reached it that %s sent after its own began", holder, other)
	}
	return fmt.Sprintf("%s still held its state %v after %s's began", holder, l.lead, other)
}

func (l link) String() string {
	if l.proof == byMessages {
		return l.fact()
	}
	return l.fact() + ", which is " + margins[l.proof]
}

func (l link) doubt() string {
	gap, doubt := fmt.Sprintf("only %v after", l.lead), "with no bounds to compare they may be epsilon apart"
	if l.lead < 0 {
		gap = fmt.Sprintf("%v before", -l.lead)
	}
	switch {
	case l.needsBounds:
		gap = fmt.Sprintf("%v after", l.lead)
		doubt = "epsilon proves nothing of live clocks; have both measured, or have both give an offset"
	case track.Compare(l.end, l.start) != skew.Incomparable:
		doubt = "their bounds leave the order in doubt"
	case l.end.Clock().Bounded() || l.start.Clock().Bounded():
		doubt += ", beyond what either's own bounds allow"
	}
	return fmt.Sprintf("no message shows that %s still held its state when %s's began: by the clocks it ended %s, and %s",
		l.end.Track().Name, l.start.Track().Name, gap, doubt)
}

func (t *trace) whyProven() string {
	switch links := t.weakestLinks(); {
	case len(t.verdict.Intervals) == 1:
		return "the rule needs only one process"
	case len(links) == 0 || links[0].proof == unproven:
		return "each was shown to end after every other began"
	case len(t.verdict.Intervals) > 2:
		return fmt.Sprint("each ended after every other began; in the closest case, ", links[0])
	case links[0].proof == links[1].proof && links[0].proof != byMessages:
		return fmt.Sprintf("%s and %s, each of which is %s", links[0].fact(), links[1].fact(), margins[links[0].proof])
	default:
		return fmt.Sprintf("%v, and %v", links[0], links[1])
	}
}

func (t *trace) whyUnproven() string {
	if links := t.weakestLinks(); len(links) > 0 && links[0].proof == unproven {
		return links[0].doubt()
	}
	return "neither messages nor clocks showed that each ended after every other began"
}
