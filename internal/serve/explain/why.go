package explain

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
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
	case v.Crosses():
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
	case v.Reported:
		return "Clear: no states that satisfy the rule can have coexisted, if the offsets that the processes reported are true."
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
	byOffsets
	byMessages
	byBounds
)

// link is the end of one cited interval against the start of another.
type link struct {
	end, start *labelled
	proof      proof
	// lead is by how much the end follows the start, on corrected clocks.
	lead time.Duration
	// lack says why the clocks do not prove it.
	lack string
}

// weakestLinks returns the two links that a proof turns on, or none if the
// cited events are gone.
func (t *trace) weakestLinks() (links []link) {
	if !t.complete() {
		return nil
	}
	var starts, ends []*labelled
	for lane := range t.verdict.Intervals {
		opening, _ := t.opening(lane)
		closing, _ := t.excerpts[lane].closing(opening)
		starts, ends = append(starts, t.at(lane, opening)), append(ends, t.at(lane, closing))
	}
	for h, end := range ends {
		for g, start := range starts {
			if h != g {
				links = append(links, t.link(end, start))
				slices.SortFunc(links, func(a, b link) int { return cmp.Or(cmp.Compare(a.proof, b.proof), cmp.Compare(a.lead, b.lead)) })
				links = links[:min(len(links), 2)]
			}
		}
	}
	return links
}

// proofs has the one that each basis of an order gives.
var proofs = map[clock.Basis]proof{clock.ByEpsilon: byDeclaration, clock.ByOffsets: byOffsets, clock.ByBounds: byBounds}

func (t *trace) link(end, start *labelled) link {
	l, epsilon := link{end: end, start: start, lead: rounded(end.label - start.label)}, int64(t.verdict.Epsilon)
	order, basis := clock.Compare(end.Clock, start.Clock, end.Time-start.Time, epsilon)
	if order == clock.After {
		l.proof = proofs[basis]
	}
	if l.proof < byOffsets {
		if heard, _ := t.walker.Precedes(&start.Point, &end.Point); heard {
			l.proof = byMessages
		}
	}
	switch {
	case basis >= clock.ByOffsets:
		l.lack = "their bounds leave the order in doubt"
	case clock.Agree(end.Clock, start.Clock, epsilon) > clock.Declare:
		l.lack = "there is a sign of skew between their clocks; have both measured"
	case end.Time-start.Time > epsilon:
		l.lack = "epsilon proves nothing of live clocks; have both measured, or have both give an offset"
	default:
		l.lack = "with no bounds to compare they may be epsilon apart"
	}
	return l
}

// margins says what a lead exceeds, for the proofs that rest on clocks.
var margins = map[proof]string{
	byBounds: "more than the clock bounds can be off", byOffsets: "more than their reported offsets can be off", byDeclaration: "more than the declared epsilon",
}

func (l link) fact() string {
	holder, other := l.end.Stream.Process, l.start.Stream.Process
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

func (l link) doubt(epsilon time.Duration) string {
	gap := fmt.Sprintf("only %v after", l.lead)
	switch {
	case l.lead < 0:
		gap = fmt.Sprintf("%v before", -l.lead)
	case l.lead > epsilon:
		gap = fmt.Sprintf("%v after", l.lead)
	}
	return fmt.Sprintf("no message shows that %s still held its state when %s's began: by the clocks it ended %s, and %s",
		l.end.Stream.Process, l.start.Stream.Process, gap, l.lack)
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
		return links[0].doubt(t.verdict.Epsilon)
	}
	return "neither messages nor clocks showed that each ended after every other began"
}
