package fence

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// storyEnd is after the last of a story's violations.
const storyEnd = 400

// dated returns what a judge says of violations that begin every 20 and last as given. It dates each end up to an epsilon late.
func dated(random *rand.Rand, lengths []int64) (verdicts []verdict.Verdict) {
	var reached int64
	clearTo := func(to int64) {
		for reached < to {
			next := min(to, reached+1+random.Int64N(8))
			verdicts, reached = append(verdicts, span(reached, next)), next
		}
	}
	for i, length := range lengths {
		from := int64(20 * (i + 1))
		clearTo(from + random.Int64N(3))
		verdicts = append(verdicts, violation("r", reached, uint64(i)))
		reached = max(reached+1, from+length+random.Int64N(3))
	}
	clearTo(storyEnd)
	return verdicts
}

// The first fence knows the verdicts up to the old judge's checkpoint, and the second those that were saved since.
func TestJudgesThatDateViolationsApartLeaveNoHoleAndNoRepeat(t *testing.T) {
	for seed := range uint64(2000) {
		random, lengths := rand.New(rand.NewPCG(seed, 2)), make([]int64, 4)
		for i := range lengths {
			lengths[i] = 1 + random.Int64N(12)
		}
		old := dated(random, lengths)
		killed := 1 + random.IntN(30)
		checkpoint := random.IntN(killed + 1)
		first, second, published := New(formOf), New(formOf), old[:killed:killed]
		for i := range checkpoint {
			first.Saved(&old[i])
		}
		var found Queue
		heir, saved := dated(random, lengths), checkpoint
		for rehearsed := random.IntN(40); rehearsed > 0 || saved < killed; found.sift(second) {
			if rehearsed > 0 && random.IntN(2) == 0 {
				first.Pass(&heir[0], "first", found.Add)
				heir, rehearsed = heir[1:], rehearsed-1
			} else if saved < killed {
				second.Saved(&old[saved])
				saved++
			}
		}
		pass := func(v *verdict.Verdict) {
			second.Pass(v, "second", func(v *verdict.Verdict) { published = append(published, *v) })
		}
		found.Drain(pass, nil)
		for i := range heir {
			first.Pass(&heir[i], "first", pass)
		}
		if err := checkJoined(published, len(lengths)); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

// checkJoined lets a violation come again only under its own name, after a late one or a span.
func checkJoined(published []verdict.Verdict, violations int) error {
	last, reported := span(0, 0), map[uint64]bool{}
	for _, v := range published {
		if v.Status == verdict.Violated {
			seq := v.Intervals[0].Seq
			if reported[seq] && (v.Late() || last.Status == verdict.Violated) {
				return fmt.Errorf("violation %d is repeated under %s at %d", seq, v.Rule, v.From)
			}
			reported[seq] = true
		}
		switch {
		case v.Late():
			continue
		case v.From < max(last.From, last.To), v.From > last.To && last.Status != verdict.Violated:
			return fmt.Errorf("a verdict from %d follows one from %d to %d", v.From, last.From, last.To)
		case v.Status == verdict.Uncertain && v.To-v.From > int64(v.Epsilon):
			return fmt.Errorf("there is a gap from %d to %d", v.From, v.To)
		}
		last = v
	}
	if len(reported) != violations || last.To != storyEnd {
		return fmt.Errorf("the violations are %v, and the verdicts end at %d", reported, last.To)
	}
	return nil
}
