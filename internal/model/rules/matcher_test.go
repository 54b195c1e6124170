package rules

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

func state(tb testing.TB, text string) event.State {
	tb.Helper()
	s, err := jsonl.ParseState([]byte(text))
	if err != nil {
		tb.Fatal(err)
	}
	return s
}

// generator makes conditions and states that are rich in edge cases.
type generator struct {
	*rand.Rand
	variables []string
}

func pick[T any](g generator, options ...T) T { return options[g.IntN(len(options))] }

func (g generator) field() string {
	return fmt.Sprintf(pick(g, "%s.%s", "%s.%s", `%s["%s"]`), pick(g, g.variables...), pick(g, "f", "f", "g", "h"))
}

func (g generator) operand(depth int) string {
	switch n := g.IntN(10); {
	case depth == 0 || n < 4:
		return g.field()
	case n < 6:
		return "dyn(" + g.constant() + ")"
	case n < 8:
		return "(" + g.operand(depth-1) + pick(g, " + ", " - ", " * ", " / ", " % ") + pick(g, g.operand(depth-1), "2") + ")"
	case n < 9:
		return pick(g, "-", "math.abs", "double", "size") + "(" + g.operand(depth-1) + ")"
	default:
		return "(" + g.condition(depth-1) + " ? " + g.field() + " : " + g.field() + ")"
	}
}

func (g generator) constant() string {
	return pick(g, "0", "1", "2", "-1", "1.0", "2.5", "1u", `"x"`, `""`, "true", "null", "9223372036854775807", "9007199254740992.0")
}

func (g generator) condition(depth int) string {
	switch n := g.IntN(15); {
	case depth > 0 && n == 14:
		name := pick(g, "x", "x", g.variables[0])
		body := pick(g, name+" == "+g.field(), name+" in ["+g.field()+", "+g.operand(1)+"]", name+" < "+g.field(), g.condition(depth-1))
		return "[" + g.field() + ", " + g.operand(1) + "]." + pick(g, "exists", "all", "exists_one") + "(" + name + ", " + body + ")"
	case depth > 0 && n < 5:
		return "(" + g.condition(depth-1) + pick(g, " && ", " && ", " || ") + g.condition(depth-1) + ")"
	case depth > 0 && n < 6:
		return "!(" + g.condition(depth-1) + ")"
	case n < 7:
		return pick(g, g.field(), "has("+pick(g, g.variables...)+".g)", g.field()+".startsWith("+g.field()+")", g.field()+`.contains("y")`)
	case n < 8:
		return g.field() + " in [" + g.constant() + ", " + g.constant() + "]"
	case n < 10:
		return g.field() + " == " + pick(g, g.field(), g.constant())
	default:
		return g.operand(depth) + pick(g, " == ", " != ", " < ", " <= ", " > ", " >= ") + pick(g, g.operand(depth), "2", "1.5")
	}
}

func (g generator) state(t *testing.T) event.State {
	t.Helper()
	var fields []event.Field
	for _, name := range []string{"e", "f", "g", "h"} {
		v := pick(g, integer(g.Int64N(4)-1), integer(g.Int64N(4)-1), integer(pick[int64](g, 64, -65, 8191, 8192, -8193)),
			integer(pick[int64](g, math.MaxInt64, math.MinInt64, 1<<53, 1<<53+1, 1<<32)),
			double(pick(g, 0, 1, 2.5, math.Copysign(0, -1), 8192, 1<<53, 1<<63, math.NaN(), math.Inf(1))),
			pick(g, boolean(true), boolean(false), value{Kind: event.Null}), value{Kind: event.String, Text: pick(g, "", "x", "xy")})
		if g.IntN(8) > 0 && (name != "e" || g.IntN(3) == 0) {
			fields = append(fields, event.Field{Name: name, Value: v})
		}
	}
	s, err := event.NewState(fields...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestPairsAgreeWithCEL(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(1, 1)), []string{"a", "b"}}
	conditions := []string{
		"a.f == b.f", "b.f == a.g", "a.f - b.f < 2 && b.f - a.f < 2", "math.abs(a.f - b.f) <= 1", "a.f % 2 == b.f % 2",
		`a.g == "x" && b.g == "x" && a.f == b.f`, "a.g && !b.g", "a == b", "has(a.f) == has(b.f)", "[1, 2].exists(a, a == b.f)",
		"[a.f, a.g].exists(l, l in [b.f, b.g])", "[1, 2].exists(a, a == .a.f)", "[a.f, 1].all(x, [b.f, x].exists_one(x, x == b.g))",
	}
	outcomes := map[string]int{}
	for i := range 1200 {
		when, pairs := g.condition(i%4), 40
		if i < len(conditions) {
			when, pairs = conditions[i], 2000
		}
		c, _ := compile(when, Pairs)
		if c == nil {
			continue
		}
		m := (&Rule{Over: Pairs, When: when}).NewMatcher()
		for range pairs {
			outcomes[checkPair(t, when, m, c, g.state(t), g.state(t))]++
		}
	}
	if len(outcomes) != 4 || min(outcomes["true"], outcomes["false"], outcomes["error"], outcomes["ruled out"]) < 2000 {
		t.Errorf("the cases are one-sided: %v", outcomes)
	}
}

func checkPair(t *testing.T, when string, m Matcher, c *condition, a, b event.State) (outcome string) {
	t.Helper()
	want, wantErr := c.eval(a, b, &budget{maxCost})
	if reverse, err := c.eval(b, a, &budget{maxCost}); reverse || want {
		want, wantErr = true, nil
	} else if wantErr == nil {
		wantErr = err
	}
	x, y := m.Class(a), m.Class(b)
	candidates := Meet(x, y, m.Reach())
	if got, err := m.Pair(a, b); got != want || fmt.Sprint(err) != fmt.Sprint(wantErr) || !candidates && (want || wantErr != nil) {
		t.Fatalf("%s on %v and %v: got %t, %v and classes %d, %d; CEL gives %t, %v", when, object(a), object(b), got, err, x, y, want, wantErr)
	}
	switch {
	case !candidates:
		return "ruled out"
	case wantErr != nil:
		return "error"
	default:
		return fmt.Sprint(want)
	}
}

func TestOneAgreesWithCEL(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(2, 2)), []string{"p"}}
	for i := range 600 {
		when := g.condition(i % 4)
		c, _ := compile(when, All)
		if c == nil {
			continue
		}
		m := (&Rule{Over: All, When: when}).NewMatcher()
		for range 30 {
			p := g.state(t)
			want, wantErr := c.eval(p, event.State{}, &budget{maxCost})
			got, err := m.One(p)
			if class := m.Class(p); got != want || fmt.Sprint(err) != fmt.Sprint(wantErr) || (class > Wild) != want || (class == Wild) != (err != nil) {
				t.Fatalf("%s on %v: got %t, %v and class %d; CEL gives %t, %v", when, object(p), got, err, class, want, wantErr)
			}
		}
	}
}

func TestBandsPartOnlyStatesThatCannotMatch(t *testing.T) {
	numbers := []string{"-9223372036854775808", "9223372036854775807", "65535", "65601", "65602", "1e300", `"text"`, "null"}
	for n := -12; n <= 12; n++ {
		numbers = append(numbers, fmt.Sprint(n), fmt.Sprintf("%.2f", float64(n)/4))
	}
	for _, when := range []string{
		"a.f - b.f < 2 && b.f - a.f < 2", "b.f - a.f <= 3 && a.f > 0 && a.f - b.f <= 1", "math.abs(a.f - b.f) <= 0.5",
	} {
		m, parted := (&Rule{When: when}).NewMatcher(), 0
		c, _ := compile(when, Pairs)
		for _, x := range numbers {
			for _, y := range numbers {
				a, b := state(t, `{"f":`+x+`}`), state(t, `{"f":`+y+`}`)
				if Meet(m.Class(a), m.Class(b), m.Reach()) {
					continue
				}
				parted++
				if holds, err := c.eval(a, b, &budget{maxCost}); holds || err != nil {
					t.Fatalf("%s parts %s and %s, for which CEL gives %t, %v", when, x, y, holds, err)
				}
			}
		}
		if parted < 200 {
			t.Errorf("%s parts only %d pairs", when, parted)
		}
	}
}

func TestClassesSeparateStates(t *testing.T) {
	m := (&Rule{When: "a.channel == b.channel"}).NewMatcher()
	classes := map[Class]bool{Never: true, Wild: true}
	for channel := range 4096 {
		classes[m.Class(state(t, fmt.Sprintf(`{"channel":%d}`, channel)))] = true
	}
	if len(classes) != 4096+2 {
		t.Errorf("4096 channels fall into %d classes", len(classes)-2)
	}
	m = (&Rule{When: `a.role == "leader" && b.role == "leader" && a.term == b.term`}).NewMatcher()
	for text, want := range map[string]Class{`{"role":"follower"}`: Never, `{"role":"leader"}`: Wild, `{"role":"leader","term":3.0}`: hashClass(3)} {
		if got := m.Class(state(t, text)); got != want {
			t.Errorf("%s has class %d, want %d", text, got, want)
		}
	}
}

func TestConditionsCannotDependOnTheNodesTimeZones(t *testing.T) {
	for zone, allowed := range map[string]bool{``: true, `"UTC"`: true, `"+02:00"`: true, `"Local"`: false, `"Europe/Paris"`: false, `p.zone`: false} {
		r := Rule{Over: All, When: "timestamp(p.at).getHours(" + zone + ") < 6"}
		if problems := r.Problems(); (problems == nil) != allowed {
			t.Errorf("%s has problems %q", r.When, problems)
		}
	}
}

var commonForms = []struct{ name, when, a, b string }{
	{"channel", "a.channel == b.channel", `{"channel":11}`, `{"channel":11}`},
	{"string", "a.lock == b.lock", `{"lock":"orders"}`, `{"lock":"orders"}`},
	{"several", `a.role == "leader" && b.role == "leader" && a.term == b.term`, `{"role":"leader","term":3}`, `{"role":"leader","term":3}`},
	{"distance", "a.f - b.f < 2 && b.f - a.f < 2", `{"f":11}`, `{"f":30}`},
	{"loop", "[a.l0, a.l1].exists(l, l in [b.l0, b.l1])", `{"l0":1,"l1":2}`, `{"l0":3,"l1":4}`},
	{"remembered", `a.name.matches("^db") && size(a.name) == size(b.name)`, `{"name":"db-1"}`, `{"name":"web-1"}`},
}

func TestCommonFormsDoNotAllocate(t *testing.T) {
	for _, form := range commonForms {
		m, a, b := (&Rule{When: form.when}).NewMatcher(), state(t, form.a), state(t, form.b)
		if n := testing.AllocsPerRun(10, func() { m.Class(a); _, _ = m.Pair(a, b) }); n > 0 {
			t.Errorf("%s allocates %v times", form.when, n)
		}
	}
}

func BenchmarkMatcher(b *testing.B) {
	for _, form := range commonForms {
		m, x, y := (&Rule{When: form.when}).NewMatcher(), state(b, form.a), state(b, form.b)
		c, _ := compile(form.when, Pairs)
		b.Run(form.name+"/Class", func(b *testing.B) {
			for b.Loop() {
				m.Class(x)
			}
		})
		b.Run(form.name+"/Pair", func(b *testing.B) {
			for b.Loop() {
				_, _ = m.Pair(x, y)
			}
		})
		b.Run(form.name+"/CEL", func(b *testing.B) {
			for b.Loop() {
				_, _ = c.eval(x, y, &budget{maxCost})
			}
		})
	}
}
