package rules

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
	_ "time/tzdata" // the machine may have no zones

	"cel.dev/cel-go/common/types"
)

func TestIntsAndDoublesCompareExactly(t *testing.T) {
	for _, fields := range []string{
		`{"low":9007199254740992.0,"high":9007199254740993}`,
		`{"low":9007199254740995,"high":9007199254740996.0}`,
		`{"low":-9007199254740993,"high":-9007199254740992.0}`,
		`{"low":9223372036854775807,"high":9223372036854775808.0}`,
	} {
		for _, when := range []string{
			"p.low != p.high", "!(p.high == p.low)", "p.low < p.high", "!(p.high <= p.low)", "p.high > p.low", "!(p.low >= p.high)",
			"!(p.low in [p.high])", "!(p.low in [p.high] + [0])", "[[p.low]] != [[p.high]]", `{"k": p.low} != {"k": p.high}`,
			"[p.low].all(x, x < p.high)", "type(math.greatest(p.low, p.high)) == type(p.high)", "type(math.least([p.high, p.low])) == type(p.low)",
			"dyn(18446744073709551615u) < 18446744073709551616.0", "dyn(9007199254740992) == 9007199254740992.0",
		} {
			if holds, err := (&Rule{Over: All, When: when}).NewMatcher().One(state(t, fields)); !holds || err != nil {
				t.Errorf("%s on %s: got %t, %v", when, fields, holds, err)
			}
		}
	}
}

// Apart from numbers that round, the replaced functions must answer as CEL's own do.
func TestReplacedFunctionsAgreeWithCEL(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(3, 3)), []string{"p"}}
	env, err := oneEnv()
	if err != nil {
		t.Fatal(err)
	}
	conditions := []string{
		"math.least(p.f, p.g) == p.f", "math.greatest([p.f, p.g, p.h]) == p.h", "math.least(p.f) == p.g", "p.f.matches(p.g)", "p.f in p",
		"p.f in p.g", "[p.f, [p.g]] == [p.g, [p.h]]", `{"k": p.f} != {"k": p.g}`, "{p.f: 1} == {p.g: 1}", "timestamp(p.f) < timestamp(p.g)",
	}
	for range 300 {
		conditions = append(conditions, g.condition(2))
	}
	for _, when := range conditions {
		checked, issues := env.Compile(when)
		if issues.Err() != nil {
			continue
		}
		program, _ := env.Program(checked)
		m := (&Rule{Over: All, When: when}).NewMatcher()
	states:
		for range 100 {
			p := g.state(t)
			for f := range p.Fields() {
				if numeric(f.Value) && math.Abs(float(f.Value)) >= 1<<53 {
					continue states
				}
			}
			result, _, _ := program.Eval(map[string]any{"p": object(p)})
			want, decided := result.(types.Bool)
			if got, err := m.One(p); got != bool(want) || decided != (err == nil) {
				t.Fatalf("%s on %v: got %t, %v; CEL gives %v", when, object(p), got, err, result)
			}
		}
	}
}

func TestTimesIgnoreTheMachinesZone(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	defer func(local *time.Location) { time.Local = local }(time.Local)
	p := state(t, `{"since":"2026-01-01T00:00:00+01:00"}`)
	for _, time.Local = range []*time.Location{time.UTC, berlin} {
		for _, when := range []string{
			`string(timestamp(p.since) + duration("4000h")) == "2026-06-16T16:00:00+01:00"`,
			`string(timestamp("2026-07-01T00:00:00+02:00") - duration("4000h")) == "2026-01-15T08:00:00+02:00"`,
			`(timestamp(p.since) + duration("4000h")).getHours() == 15 && string(timestamp(0)) == "1970-01-01T00:00:00Z"`,
		} {
			if holds, err := (&Rule{Over: All, When: when}).NewMatcher().One(p); !holds || err != nil {
				t.Errorf("%s in %v: got %t, %v", when, time.Local, holds, err)
			}
		}
	}
}
