package rules

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func parseCount(keys string) (*Set, error) {
	return Parse([]byte("epsilon: 5ms\nrules:\n  - {name: r, processes: [a, b, c], "+keys+"}\n"), "")
}

func TestAMistakeInACountOrSumIsRefusedWithItsLine(t *testing.T) {
	for keys, want := range map[string]string{
		"over: all, at_least: 0, when: p.x":                     "must be from 1",
		"over: all, at_least: 4, when: p.x":                     "only 3 processes",
		"over: all, at_least: 2":                                `"when"`,
		"over: pairs, at_least: 2, when: a.x":                   "only for a rule over all",
		"over: pairs, sum: p.x, above: 1":                       "only for a rule over all",
		"over: all, at_least: 2, when: p.x, sum: p.x, above: 1": "not both",
		"over: all, sum: p.x":                                   `needs "above"`,
		"over: all, when: p.x, above: 1":                        `needs a "sum"`,
		"over: all, sum: p.x, above: -1":                        "must be from 0",
		"over: all, sum: p.x, above: NaN":                       "must be from 0",
		"over: all, sum: p.x, above: 1e-20":                     "0 or at least",
		"over: all, sum: p.x > 1, above: 1":                     "must be a number",
		"over: all, sum: a.x, above: 1":                         "speaks of p.FIELD",
		"over: all, sum: '', above: 1":                          "sum",
	} {
		if _, err := parseCount(keys); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("%s gave %v, want line 3 and %q", keys, err, want)
		}
	}
}

func TestEachCountOrSumIsAVersionOfItsOwn(t *testing.T) {
	var before []*Set
	for _, keys := range []string{"when: p.x", "when: p.x, at_least: 2", "when: p.x, at_least: 3", "when: p.x, sum: p.y, above: 0.1", "sum: p.y, above: 0.1", "sum: p.y, above: 0", "sum: p.z, above: 0"} {
		set, err := parseCount("over: all, " + keys)
		if err != nil {
			t.Fatal(err)
		}
		again, err := Parse(set.Marshal(), "")
		if err != nil || !bytes.Equal(again.Marshal(), set.Marshal()) || !set.Rules[0].SameCondition(&again.Rules[0]) {
			t.Errorf("%s is not read back as it was written: %v", keys, err)
		}
		for _, other := range before {
			if set.Rules[0].SameCondition(&other.Rules[0]) {
				t.Errorf("%s is taken for %s", keys, other.Marshal())
			}
		}
		before = append(before, set)
	}
}

func termState(x float64) event.State {
	state, _ := event.NewState(event.Field{Name: "x", Value: double(x)})
	return state
}

func TestASumAddsAsDecimalsDo(t *testing.T) {
	for _, c := range []struct {
		terms []float64
		above float64
		want  string
	}{
		{[]float64{50, 50}, 100, "false"},
		{[]float64{50, 50.000000001}, 100, "true"},
		{[]float64{0.1, 0.2}, 0.3, "false"},
		{[]float64{0.1, 0.2, 1e-15}, 0.3, "true"},
		{[]float64{2. / 3, 2. / 3, 2. / 3}, 2, "false"},
		{[]float64{5e14, 5e14}, 1e15, "false"},
		{[]float64{5e14, 5e14, 1}, 1e15, "true"},
		{[]float64{0, 0}, 0, "false"},
		{[]float64{1e-300}, 0, "true"},
		{[]float64{math.MaxFloat64}, 7, "true"},
		{[]float64{-1}, 7, errNegativeTerm.Error()},
	} {
		// The second is left to the interpreter.
		for _, term := range []string{"p.x", "math.greatest(p.x, p.x)"} {
			r := Rule{Over: All, When: always, Count: Count{Sum: term, Above: c.above}}
			s, total, got := r.NewSummer(), int64(0), ""
			for _, x := range c.terms {
				weight, err := s.Weight(termState(x))
				total += weight
				if got = fmt.Sprint(total >= r.Need()); err != nil {
					got = err.Error()
				}
			}
			if got != c.want {
				t.Errorf("%s of %v above %v is %s, want %s", term, c.terms, c.above, got, c.want)
			}
		}
	}
}

func TestAClassBoundsItsWeightClosely(t *testing.T) {
	s, rng := (&Rule{Over: All, When: always, Count: Count{Sum: "p.x", Above: maxAbove}}).NewSummer(), rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		state := termState(math.Ceil(math.Exp2(rng.Float64() * 52)))
		weight, _ := s.Weight(state)
		if most := s.Class(state).MostWeight(); most < weight || most > weight+weight/500 {
			t.Fatalf("a weight of %d is bounded by %d", weight, most)
		}
	}
}
