package rules

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func (g generator) listState(t *testing.T) event.State {
	t.Helper()
	kind := pick(g, []string{"1", "2", "3", "9007199254740993", "9007199254740992"}, []string{"1.0", "2.5", "-0.0", "9007199254740992.0"},
		[]string{"0", "4", "5"}, []string{`"x"`, `""`, `"a key that is long enough to be hashed"`})
	var fields []string
	for _, name := range []string{"f", "g", "h"} {
		items := make([]string, pick(g, 0, 1, 1, 2, 3, 9))
		for i := range items {
			items[i] = pick(g, kind...)
		}
		text := "[" + strings.Join(items, ",") + "]"
		if (name == "h") != (g.IntN(12) == 0) {
			text = pick(g, kind...)
		}
		if g.IntN(12) > 0 {
			fields = append(fields, fmt.Sprintf("%q:%s", name, text))
		}
	}
	return state(t, "{"+strings.Join(fields, ",")+"}")
}

var indexedConditions = []string{
	"sets.intersects(a.f, b.f)", "sets.intersects(b.f, a.g)", "a.h in b.f", "b.h in a.f", "a.f.exists(k, k in b.f)",
	"a.h == b.h && sets.intersects(a.f, b.f)", "has(a.f) && has(b.g) && sets.intersects(a.f, b.g)", "a.h == 1 && sets.intersects(a.f, b.f)",
	"math.abs(a.h - b.h) < 2 && a.h in b.f", "sets.intersects(a.f, b.f) && sets.intersects(a.g, b.g)",
}

func TestListsAgreeWithCEL(t *testing.T) {
	g := generator{rand.New(rand.NewPCG(3, 3)), []string{"a", "b"}}
	conditions := slices.Concat(indexedConditions, []string{
		"sets.contains(a.f, b.g)", "sets.equivalent(a.f, b.f)", "!sets.intersects(a.f, b.f)", "a.f == b.f", "a.f != b.g", "size(a.f) > b.g.size()",
		"sets.intersects(a.f, [1, 2.5]) && sets.contains([1, 'x', 2u], b.f)", "a.f.all(x, b.f.exists_one(y, x < y))", "a.f[0] == b.h", "a.f in [b.f, b.g]",
		"sets.intersects(a.f + a.g, b.f.map(x, x + 1))", "a.f.exists(b, b in .b.f)", "a.f.filter(x, x in b.f).size() > 1", "a.f in b.f", "a == b",
	})
	outcomes := map[string]int{}
	for i := range 200 {
		when, pairs := g.condition(i%3), 20
		if i < len(conditions) {
			when, pairs = conditions[i], 500
		}
		c, problems := compile(when, Pairs)
		if c == nil && i < len(conditions) {
			t.Fatal(when, problems)
		}
		m := (&Rule{Over: Pairs, When: when}).NewMatcher()
		for n := 0; c != nil && n < pairs; n++ {
			outcomes[checkPair(t, when, m, c, g.listState(t), g.listState(t))]++
		}
	}
	if min(outcomes["true"], outcomes["false"], outcomes["error"]) < 1000 {
		t.Errorf("the cases are one-sided: %v", outcomes)
	}
}

func TestStatesThatShareNoElementDoNotMatch(t *testing.T) {
	g := generator{Rand: rand.New(rand.NewPCG(4, 4))}
	for _, when := range indexedConditions {
		r := &Rule{Over: Pairs, When: when}
		m, sharing, ruledOut := r.NewMatcher(), r.NewSharing(RoleA|RoleB), 0
		first, second := sharing.Borrow(), sharing.Borrow()
		for range 1000 {
			a, b := g.listState(t), g.listState(t)
			x, xs := first.Read(a)
			y, ys := second.Read(b)
			if x == Wild || y == Wild || x == y && slices.ContainsFunc(xs, func(e Element) bool { return slices.Contains(ys, e^sharing.Flip) }) {
				continue
			}
			ruledOut++
			if holds, err := m.Pair(a, b); holds || err != nil {
				t.Fatalf("%s on %v and %v gives %t, %v", when, object(a), object(b), holds, err)
			}
		}
		if ruledOut < 200 {
			t.Errorf("%s: only %d were ruled out", when, ruledOut)
		}
	}
	for _, when := range []string{"!(a.h in b.f)", "a.h in a.f", "a.h in b.f || a.h == 1", "a.f.all(k, k in b.f)", "a.f.exists(k, 1 in b.f)", "has(a.h) in b.f", "("} {
		if (&Rule{Over: Pairs, When: when}).NewSharing(RoleA|RoleB) != nil {
			t.Errorf("%s is taken to need a shared item", when)
		}
	}
}

func numberedKeys(t *testing.T, from, n int) event.State {
	t.Helper()
	keys := make([]string, n)
	for i := range keys {
		keys[i] = fmt.Sprintf(`"key-%d"`, from+i)
	}
	return state(t, `{"keys":[`+strings.Join(keys, ",")+"]}")
}

func TestLongListsAreWithinTheCostLimitOnlyForLinearWork(t *testing.T) {
	for _, c := range []struct {
		when  string
		items int
		want  error
	}{
		{"sets.intersects(a.keys, b.keys)", 10_000, nil},
		{"sets.intersects(a.keys + ['x'], b.keys)", 10_000, nil},
		{"a.keys.exists(k, k.endsWith('7'))", 10_000, nil},
		{"a.keys.exists(k, k in b.keys)", 512, nil},
		{"a.keys.exists(k, k in b.keys)", 513, errCostlyLists},
		{"a.keys.all(x, a.keys.all(y, b.keys.all(z, x + y != z)))", 200, errCostlyLists},
	} {
		m, a, b := (&Rule{Over: Pairs, When: c.when}).NewMatcher(), numberedKeys(t, 0, c.items), numberedKeys(t, c.items-1, c.items)
		if holds, err := m.Pair(a, b); !errors.Is(err, c.want) || holds != (err == nil) || (m.Class(a) == Wild) == holds {
			t.Errorf("%s on %d items: %t, %v, and class %d", c.when, c.items, holds, err, m.Class(a))
		}
	}
}

func TestSharedNamesTheCommonItems(t *testing.T) {
	x, y := state(t, `{"keys":[1,2,2,3],"wants":7,"mode":"r"}`), state(t, `{"keys":[3.0,2,7],"wants":1,"mode":"w"}`)
	for when, want := range map[string]string{
		"sets.intersects(a.keys, b.keys)":    "[keys keys] 2 3",
		"a.wants in b.keys":                  "[wants keys] 7 [keys wants] 1",
		"a.mode == 'w' && a.wants in b.keys": "[keys wants] 1",
		"a.wants > b.wants":                  "",
	} {
		var got []string
		for _, s := range (&Rule{Over: Pairs, When: when}).Shared(x, y) {
			got = append(got, fmt.Sprint(s.Fields))
			for _, item := range s.Items {
				got = append(got, fmt.Sprint(item.Any()))
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s: got %v, want %s", when, got, want)
		}
	}
}

func TestAListHasTheSameElementsWhateverWasReadBefore(t *testing.T) {
	g, r := generator{Rand: rand.New(rand.NewPCG(5, 5))}, &Rule{Over: Pairs, When: "a.t == b.t && sets.intersects(a.keys, b.keys)"}
	reader, keys := r.NewSharing(RoleA|RoleB).Borrow(), []string{}
	for n := range 2000 {
		at := pick(g, 0, len(keys), g.IntN(len(keys)+1), g.IntN(len(keys)+1))
		keys = slices.Delete(keys, max(at-g.IntN(len(keys)/16+1), 0), at)
		for range pick(g, 0, 0, 1, 1, 2, 6) {
			keys = slices.Insert(keys, min(at, len(keys)), fmt.Sprint(pick(g, 1, 7000, 7000+g.IntN(1<<30))))
		}
		quote := pick(g, `"`, []string{"", `"`}[n%200/100])
		s := state(t, fmt.Sprintf(`{"t":%d,"keys":[%s]}`, n/70, quote+strings.Join(append(slices.Clip(keys), "0"), quote+","+quote)+quote))
		class, got := reader.Read(s)
		if !slices.EqualFunc(got, itemsOf(s, "keys"), func(e Element, item value) bool { return e == elementOf(item, class) }) {
			t.Fatalf("state %d has other elements", n)
		}
		clear(got)
	}
}
