package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// All hold for no time, at one reading, and only an exchange of messages proves that two did so together.
// Fifteen have all exchanged some. So have seven in ten of the other pairs.
func TestAWitnessThatOnlyMessagesProveIsFoundAmongManyNearOnes(t *testing.T) {
	for first := 0; first <= 42; first += 21 {
		var names []string
		for i := range 57 {
			names = append(names, fmt.Sprintf("p%02d", i))
		}
		r := groupRig(t, "processes: ["+strings.Join(names, ", ")+"], at_least: 15")
		var starts []*event.Event
		for _, name := range names {
			r.post(name, 0, ch(0))
			starts = append(starts, r.post(name, 100, ch(1)))
		}
		chosen := func(i int) bool { return first <= i && i < first+15 }
		for i, name := range names {
			parts := []func(*event.Event){ch(0)}
			for j, start := range starts {
				if i != j && (chosen(i) && chosen(j) || rand.New(rand.NewPCG(uint64(min(i, j)), uint64(max(i, j)))).IntN(10) < 7) {
					parts = append(parts, heard(start))
				}
			}
			r.post(name, 100, parts...)
			r.post(name, 200)
		}
		if r.finish(); len(r.certainties()) == 0 {
			t.Fatal("no violation")
		} else if !slices.Contains(r.certainties(), true) {
			t.Errorf("the fifteen from %d on are only possible", first)
		}
	}
}

// c joins before a change of epsilon applies, and violates every rule with a until then.
func TestAChangeOfHundredsOfRulesKeepsThemAllForAJoiner(t *testing.T) {
	var list []string
	for i := range 300 {
		list = append(list, fmt.Sprintf("{name: r%d, over: pairs, processes: ['?'], when: a.ch == b.ch}", i))
	}
	source := "rules: [" + strings.Join(list, ", ") + "]\nepsilon: "
	r := newRig(t, source+"5ms")
	r.send("a", 0, ch(1))
	r.SetRules(parse(t, source+"6ms"), t0+2000*ms)
	r.send("c", 1000, ch(1))
	r.send("c", 1500, ch(0))
	r.beat(3000, "a", "c")
	if r.pass(6 * time.Second); len(r.certainties()) != len(list) {
		t.Errorf("%d rules report it", len(r.certainties()))
	}
}

// c reports its first second only after 300 changes of the rule.
func TestTimeWhoseRulesWereDroppedIsAGap(t *testing.T) {
	version := func(n int64) string {
		return fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: pairs, processes: ['?'], when: a.ch + b.ch < %d}]", 3+n)
	}
	r := newRig(t, version(0))
	r.send("a", 0, ch(1))
	for n := int64(1); n <= 300; n++ {
		r.SetRules(parse(t, version(n)), t0+n*1000*ms)
	}
	r.send("a", 400_000)
	r.send("c", 100, ch(1))
	r.send("c", 900, ends)
	r.pass(6 * time.Second)
	r.expectAmong("r/via/*/0 uncertain gap 100-")
}

// Seventy members hold, and one more joins every 300 ms. Each of those holds only after 100 ms.
func TestABriefSetOfManyMembersReportsItsViolation(t *testing.T) {
	r := groupRig(t, "processes: ['p*']")
	for i := range int64(75) {
		name, joins := fmt.Sprint("p", i), max(i-69, 0)*300
		r.post(name, joins, ch(0))
		r.post(name, joins+100, ch(1))
		r.post(name, 3000)
	}
	r.finish()
	for at := 100; at <= 1600; at += 300 {
		r.expectAmong(fmt.Sprintf("r clear %d-%d\nr proven %[2]d ", at-100, at))
	}
}
