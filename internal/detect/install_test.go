package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func (r *rig) apply(source string, from int64) int64 {
	r.config.Rules = parse(r, source)
	effective := r.SetRules(r.config.Rules, t0+from*ms)
	r.settle()
	r.restore()
	return effective
}

func TestChangedRuleTakesOverAtTheStatedTime(t *testing.T) {
	r := started(t, clash)
	r.beat(100, "a", "b")
	r.apply(strings.NewReplacer("==", "<", "5ms", "2ms").Replace(clash), 150)
	r.beat(200, "a", "b")
	r.expect("clash clear 0-150", "clash proven 150 a/1 b/1")
	if old, changed := r.verdicts[0].Epsilon, r.verdicts[1].Epsilon; old != 5*time.Millisecond || changed != 2*time.Millisecond {
		t.Fatalf("judged under %v and %v", old, changed)
	}
}

func TestChangeIsLaterThanAllDecidedAndSparesOtherPredicates(t *testing.T) {
	r := started(t, clash)
	r.send("c", 0, ch(1))
	r.send("b", 10, ch(1))
	r.beat(100, "a", "b", "c")
	if effective := r.apply(strings.Replace(clash, "[a, b]", "[a, b], [b, c]", 1), 50); effective != t0+100*ms+1 {
		t.Fatalf("takes effect at %d", effective)
	}
	r.beat(200, "a", "b", "c")
	r.expect("clash clear 0-10", "clash proven 10 a/1 b/2", "clash proven 100 b/2 c/1")
}

func TestPatternsPickUpNewProcesses(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: two, over: pairs, processes: ['db-*'], when: a.ch == b.ch}\n"+
		"  - {name: every, over: all, processes: ['db-*'], when: p.ch == 1}\n")
	r.send("db-1", 0, ch(2))
	r.send("web", 0, ch(2))
	r.beat(100, "db-1", "web")
	r.send("db-2", 100, ch(1))
	r.send("db-1", 150, ch(1))
	r.beat(200, "db-1", "db-2")
	r.expect("every clear 0-100", "two clear 100-150", "two proven 150 db-1/3 db-2/1", "every clear 100-150", "every proven 150 db-1/3 db-2/1")
}

func TestIdlePredicatesOfALargeGroupWakeAtOnceForAChange(t *testing.T) {
	names := []string{"a", "b"}
	for i := range 210 {
		names = append(names, fmt.Sprint("absent-", i))
	}
	r := started(t, "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, when: a.ch == b.ch, processes: ["+strings.Join(names, ", ")+"]}\n")
	r.beat(10, "a", "b")
	r.beat(3000, "a", "b")
	r.pass(1100 * time.Millisecond)
	r.expect("clash clear 0-3000")
	r.send("b", 3100, ch(1))
	r.beat(3200, "b", "a")
	r.expect("clash clear 0-3100", "clash proven 3100 a/1 b/4")
}
