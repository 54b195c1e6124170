package measure

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const ms = time.Millisecond

type verdicts = []verdict.Verdict

func spanOf(status verdict.Status, reason verdict.Reason, from, to int64) verdict.Verdict {
	return verdict.Verdict{Status: status, Reason: reason, From: from * 1e6, To: to * 1e6}
}

func fine(from, to int64) verdict.Verdict { return spanOf(verdict.Clear, verdict.None, from, to) }
func skew(from, to int64) verdict.Verdict { return spanOf(verdict.Uncertain, verdict.Skew, from, to) }
func gap(from, to int64) verdict.Verdict  { return spanOf(verdict.Uncertain, verdict.Gap, from, to) }
func maybe(from int64) verdict.Verdict    { return spanOf(verdict.Violated, verdict.None, from, 0) }

func estimated(from int64, overlap time.Duration) verdict.Verdict {
	v := maybe(from)
	v.Overlap, v.Estimated = int64(overlap), true
	return v
}

func sure(from int64) verdict.Verdict {
	v := maybe(from)
	v.Proven = true
	return v
}

// observe measures one edge's verdicts, whose times may be 1 ms out, in a run of
// 100 ms with a hold of 30 ms. Perturbations end at the times given. In truth the edge is in
// conflict unless a verdict calls it clear, and a tower is down in each gap.
func observe(t *testing.T, list verdicts, faults ...time.Duration) (Result, error) {
	t.Helper()
	o := NewObserver(labtest.Scenario(t, "topology: {kind: ring, towers: 2}\nduration: 100ms\nhold: 30ms"), 0)
	record := Record{Changes: []Change{{At: -10 * ms}, {At: -10 * ms, Tower: 1}}}
	for i, v := range list {
		record.Changes = append(record.Changes, Change{At: time.Duration(v.From), Down: v.Reason == verdict.Gap})
		if v.Reason == verdict.Gap {
			record.Strikes = append(record.Strikes, world.Strike{At: time.Duration(v.From)})
		}
		if v.Status == verdict.Clear {
			record.Changes[len(record.Changes)-1].State[0] = 1
			if i == len(list)-1 {
				record.Changes = append(record.Changes, Change{At: time.Duration(v.To)})
			}
		}
		v.Predicate = &verdict.Predicate{Rule: "conflict", Processes: []string{"tower-1", "tower-0"}}
		o.Take(&v)
	}
	for _, at := range faults {
		record.Strikes = append(record.Strikes, world.Strike{At: at})
		record.FaultEnds = append(record.FaultEnds, FaultEnd{world.FaultEnd{Kind: scenario.Perturb}, at})
	}
	return Measure(o, record, func(string) time.Duration { return ms })
}

func TestConvergence(t *testing.T) {
	for name, c := range map[string]struct {
		verdicts            verdicts
		faults              []time.Duration
		proven, likely, all float64
		censored            bool
		violated            float64
	}{
		"clear all along":          {verdicts{fine(-9, 50), fine(50, 110)}, nil, 0, 0, 0, false, 0},
		"proven":                   {verdicts{sure(-9), fine(10, 110)}, nil, 9, 10, 11, false, 10},
		"a lull is not enough":     {verdicts{sure(0), fine(10, 20), maybe(20), fine(25, 110)}, nil, 9, 25, 26, false, 15},
		"a likely one counts":      {verdicts{sure(0), fine(10, 20), estimated(20, ms), fine(21, 110)}, nil, 9, 21, 22, false, 11},
		"an unlikely one does not": {verdicts{sure(0), fine(10, 20), estimated(20, -ms), fine(21, 110)}, nil, 9, 10, 22, false, 10},
		"a fault may end a lull":   {verdicts{sure(0), fine(10, 20), sure(20), fine(25, 110)}, []time.Duration{20 * ms}, 9, 10, 26, false, 15},
		"uncertain is not clear":   {verdicts{sure(0), skew(10, 40), fine(40, 110)}, nil, 9, 40, 41, false, 10},
		"a crash cures nothing":    {verdicts{sure(0), gap(10, 40), fine(40, 110)}, nil, 40, 40, 41, false, 10},
		"a crash spoils nothing":   {verdicts{sure(0), fine(10, 13), gap(13, 60), fine(60, 110)}, nil, 9, 10, 61, false, 10},
		"a crash just afterwards":  {verdicts{sure(0), fine(10, 11), gap(11, 60), fine(60, 110)}, nil, 9, 10, 61, false, 10},
		"clear too briefly":        {verdicts{sure(0), fine(80, 110)}, nil, 79, 80, 81, true, 80},
		"still open":               {verdicts{fine(0, 5), sure(5)}, nil, 99, 100, 100, true, 95},
		"open at the end":          {verdicts{fine(0, 5), sure(5), sure(105)}, nil, 100, 100, 100, true, 95},
		"silent":                   {verdicts{sure(0), fine(10, 30)}, nil, 9, 100, 100, true, 10},
		"violated after the end":   {verdicts{fine(0, 102), sure(102)}, nil, 0, 0, 1, false, 0},
		"violated at the very end": {verdicts{sure(0), fine(10, 99), sure(99)}, []time.Duration{99 * ms}, 9, 10, 11, false, 11},
	} {
		r, err := observe(t, c.verdicts, c.faults...)
		got := r.Convergence
		if err != nil || got[Proven].X != c.proven || got[Likely] != (Value{c.likely, c.censored}) || got[All].X != c.all || Milliseconds(r.Violated[Likely].Any) != c.violated {
			t.Errorf("%s: got %v, %v in violation, %v", name, got, r.Violated[Likely].Any, err)
		}
	}
}

func TestRecoveryIsTimedFromEachFault(t *testing.T) {
	// The faults at 10 and 40 take 4 and 8 ms to repair, the one at 25 does no harm, and the one at 90 is too late to time.
	list := verdicts{fine(-9, 10), sure(10), fine(14, 40), sure(40), fine(42, 45), sure(45), fine(48, 90), sure(90)}
	r, _ := observe(t, list, 10*ms, 25*ms, 40*ms, 90*ms)
	if got := r.Recovery[scenario.Perturb]; got.Timed != 3 || got.Harmful != 2 || got.Overlapped != 0 || got.Mean[Likely] != (Value{X: 4}) || got.Longest != (Value{X: 8}) {
		t.Errorf("got %+v", got)
	}
	r, _ = observe(t, verdicts{fine(-9, 10), sure(10)}, 10*ms, 50*ms)
	if got := r.Recovery[scenario.Perturb]; got.Censored != 2 || got.Overlapped != 1 || got.Mean[Likely] != (Value{70, true}) {
		t.Errorf("with no recovery, got %+v", got)
	}
}

func TestAnErrorVerdictFailsTheRun(t *testing.T) {
	v := spanOf(verdict.Uncertain, verdict.Error, 0, 110)
	v.Message = "division by zero"
	if _, err := observe(t, verdicts{v}); err == nil || !strings.Contains(err.Error(), v.Message) {
		t.Errorf("got %v", err)
	}
}

func TestTruth(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 3}\nduration: 100ms")
	set := func(at, tower int, channel int32) Change {
		return Change{At: time.Duration(at) * ms, Tower: tower, State: [4]int32{channel}}
	}
	r, err := Measure(NewObserver(s, 0), Record{Changes: []Change{
		set(-5, 0, 1), set(-5, 1, 1), set(-5, 2, 1), set(10, 0, 0), {At: 20 * ms, Tower: 2, Down: true}, set(40, 2, 2), set(101, 2, 0),
	}}, func(string) time.Duration { return 0 })
	if got := r.Violated[True]; err != nil || r.Convergence[True] != (Value{X: 40}) || got.Any != 20*ms || got.Total != 40*ms || got.Edges[0] != 3 {
		t.Errorf("converged at %v, after %v and %v in violation; %v", r.Convergence[True], got.Any, got.Total, err)
	}
}
