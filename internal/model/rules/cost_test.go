package rules

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// allocated is the bytes that f allocates, which follow its work on any machine.
func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

const fewMegabytes = 64 << 20

func zeros(n int) string { return "[" + strings.Repeat("0,", n-1) + "0]" }

func fileWith(when string) []byte {
	return fmt.Appendf(nil, "epsilon: 1ms\nrules: [{name: r, over: pairs, processes: [a, b], when: %q}]", when)
}

var costlyConditions = map[string]string{
	"nested loops":        strings.Repeat(zeros(100)+".all(i, ", 4) + "a.x" + strings.Repeat(")", 4),
	"a doubled string":    "[a.s]" + strings.Repeat(".map(x, x+x)", 32) + "[0] == b.s",
	"a doubled list":      "a.s in [[b.s]]" + strings.Repeat(".map(x, x+x)", 32) + "[0]",
	"a doubled tree":      "[a.s]" + strings.Repeat(".map(x, [x,x])", 40) + ".all(x, x == x)",
	"a doubled type":      "[a.s]" + strings.Repeat(".map(x, {x:x})", 20) + " == []",
	"repeats in patterns": `a.s.matches("` + strings.Repeat("[ab]{0,1000}", 300) + `")`,
	"ranges in patterns":  `a.s.matches(r"(?i)` + strings.Repeat(`[B-\x{1e942}]`, 300) + `")`,
}

func TestCostlyConditionsAreRefusedButLoadIfSaved(t *testing.T) {
	s := state(t, `{"s":"leader","x":true}`)
	for name, when := range costlyConditions {
		used := allocated(func() {
			if _, err := Parse(fileWith(when), ""); err == nil || !strings.Contains(err.Error(), "cost limit") {
				t.Errorf("%s: got %v", name, err)
			}
			set, err := ParseSaved(fileWith(when))
			if err != nil {
				t.Fatalf("%s does not load: %v", name, err)
			}
			m := set.Rules[0].NewSharedMatcher()
			if _, err := m.Pair(s, s); err == nil || !strings.Contains(err.Error(), "cost limit") || !Meet(m.Class(s), m.Class(s), m.Reach()) {
				t.Errorf("%s evaluates to %v, with class %d", name, err, m.Class(s))
			}
		})
		if used > fewMegabytes {
			t.Errorf("%s took %d bytes", name, used)
		}
	}
}

func TestTypesCannotGrow(t *testing.T) {
	// These lists are empty, so only the types double, as the checker unifies them.
	loops, tests := "[].all(x0, ", "true"
	for i := 1; i <= 40; i++ {
		loops += fmt.Sprintf("[].all(x%d, ", i)
		tests += fmt.Sprintf(" && x%d == {x%d: x%[2]d}", i-1, i)
	}
	for _, when := range []string{
		loops + tests + strings.Repeat(")", 41),
		"[a.x]" + strings.Repeat(".map(x,[[[[x]]]])", 110) + " == []",
		strings.Repeat("type(", 200) + "a" + strings.Repeat(")", 200) + " == int",
	} {
		if used := allocated(func() { (&Rule{When: when}).Problems() }); used > fewMegabytes {
			t.Errorf("checking %.40s took %d bytes", when, used)
		}
	}
}

func TestLoopsAreOnlyOverLists(t *testing.T) {
	for over, allowed := range map[string]bool{
		"[]": true, "[[1], []][0]": true, `{"k": [1]}.k`: true, "(a.x ? [1] : [2] + [a.x])": true, "[1].map(x, [x])[0]": true,
		"a": false, "a.x": true, "{1: 2}": false, `([["k"]] + dyn([a]))[1]`: false, "(a.x ? dyn([1]) : a)": false,
	} {
		if problems := (&Rule{When: over + ".all(x, x == 1)"}).Problems(); (problems == nil) != allowed {
			t.Errorf("a loop over %s has problems %q", over, problems)
		}
	}
}

func texts(tb testing.TB, s, pattern string) event.State {
	tb.Helper()
	return state(tb, fmt.Sprintf(`{"s":%q,"pattern":%q}`, s, pattern))
}

var costlyStates = []struct{ name, when, s, pattern string }{
	{"repeats", "a.s.matches(b.pattern)", strings.Repeat("a", 15000), strings.Repeat("[ab]{0,1000}", 100) + "c"},
	{"long text", "matches(a.s, b.pattern)", strings.Repeat("a", 15000), "[ab]{0,1000}c"},
	{"a literal", `a.s.matches("[ab]{0,1000}c")`, strings.Repeat("a", 15000), ""},
	{"ranges", "a.s.matches(b.pattern)", "a", "(?i)" + strings.Repeat(`[B-\x{1e942}]`, 1000)},
	{"classes", "a.s.matches(b.pattern)", "a", strings.Repeat(`\pL`, 5000)},
	{"many matches", zeros(1000) + ".exists(i, a.s.matches(b.pattern))", strings.Repeat("a", 100), "[ab]{0,100}c"},
	{"doubling", "[a.s]" + strings.Repeat(".map(x, x+x)", 12) + "[0] == b.s", strings.Repeat("a", 15000), ""},
	{"a lowered loop", zeros(100) + ".all(i, " + zeros(100) + ".all(j, a.s == b.s))", strings.Repeat("a", 15000), ""},
}

func TestCostlyStatesAreErrors(t *testing.T) {
	for _, c := range costlyStates {
		set, err := Parse(fileWith(c.when), "")
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		m, small, large := set.Rules[0].NewMatcher(), texts(t, "a", "a"), texts(t, c.s, c.pattern)
		if _, err := m.Pair(small, small); err != nil {
			t.Errorf("%s fails on small states: %v", c.name, err)
		}
		used := allocated(func() { _, err = m.Pair(large, large) })
		if err == nil || !strings.Contains(err.Error(), "cost limit") || used > fewMegabytes || !Meet(m.Class(large), m.Class(small), m.Reach()) {
			t.Errorf("%s: got %v, in %d bytes, with class %d", c.name, err, used, m.Class(large))
		}
	}
}

func TestErrorsAreShort(t *testing.T) {
	m, s := (&Rule{When: "a[[a.s]" + strings.Repeat(".map(x, x+x)", 10) + "[0]]"}).NewMatcher(), texts(t, "leader", "")
	if _, err := m.Pair(s, s); err == nil || !strings.HasPrefix(err.Error(), "no such key: leader") || len(err.Error()) > 1000 {
		t.Errorf("got %.2000v", err)
	}
}

func TestAnchoredPatternsCompileQuickly(t *testing.T) {
	pattern := "^"
	for i := range rune(450) {
		pattern += string('一'+2*i) + "?"
	}
	m, s := (&Rule{When: "a.s.matches(b.pattern)"}).NewMatcher(), texts(t, "一", pattern+"$")
	used := allocated(func() {
		if holds, err := m.Pair(s, s); !holds || err != nil {
			t.Errorf("got %t, %v", holds, err)
		}
	})
	if used > fewMegabytes {
		t.Errorf("it took %d bytes", used)
	}
}

func TestUsualConditionsAreAffordable(t *testing.T) {
	s := state(t, fmt.Sprintf(`{"n":1,"host":"db-1.example.org","town":"Пермь","note":%q}`, strings.Repeat("x", 16000)))
	for _, when := range []string{
		zeros(150) + ".all(i, " + zeros(150) + ".all(j, i + j < a.n))",
		zeros(1000) + `.map(i, a.host + "!").size() == 1000`,
		`a.host.matches(r"^([a-z0-9-]{1,63}\.){1,8}[a-z]{2,20}$")`,
		`a.town.matches("(?i)^[а-я]+$") && a.town.matches(r"^\p{Lu}\pL{1,40}$")`,
		`a.note.matches("^x+$") && a.note + "y" != b.note && a == b`,
	} {
		if holds, err := (&Rule{When: when}).NewMatcher().Pair(s, s); !holds || err != nil {
			t.Errorf("%.60s: got %t, %v", when, holds, err)
		}
	}
}

func TestCostFollowsTheWorkAndNotThePast(t *testing.T) {
	small, long := texts(t, "a", "b"), texts(t, strings.Repeat("a", 4000), "[ab]{0,50}c")
	for _, when := range []string{"a.s.contains(b.pattern)", "a.s.matches(b.pattern)", "size(a.s) == size(b.pattern)"} {
		used := (&Rule{When: when}).NewMatcher()
		var costs []int
		for _, s := range []event.State{small, long, small, long} {
			_, cost, _ := used.Evaluate(s, small)
			if _, fresh, _ := (&Rule{When: when}).NewMatcher().Evaluate(s, small); cost != fresh {
				t.Errorf("%s costs %d, and %d on a new matcher", when, cost, fresh)
			}
			costs = append(costs, cost)
		}
		if costs[1] < costs[0]+4000 {
			t.Errorf("%s costs %v", when, costs)
		}
	}
	if loop, cel := (&Rule{When: "[a.x, a.y].exists(l, l in [b.x, b.y])"}).NewMatcher(), (&Rule{When: "size(a.x) == b.y"}).NewMatcher(); loop.Cost() > 500 || cel.Cost() < 1000 {
		t.Errorf("a lowered loop costs %d, and CEL %d", loop.Cost(), cel.Cost())
	}
}
