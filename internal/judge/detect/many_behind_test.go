package detect_test

import (
	"fmt"
	"testing"
)

// spareSteps puts so many like rules behind, and counts each one's verdicts in steps that no frames have paid for.
func spareSteps(t *testing.T, count int) (total int, byRule map[string]int) {
	source := "epsilon: 5ms\nfold: false\nrules:\n"
	for i := range count {
		source += fmt.Sprintf("  - {name: r%d, over: pairs, processes: ['p-*'], when: 'a.ch * b.ch == 2'}\n", i)
	}
	r := newRig(t, source)
	for i := range int64(250) {
		for p := range 6 {
			r.offer(frameOf(r.draft(fmt.Sprint("p-", p), i/10, ch(1+i%7))))
		}
	}
	for step := range 5 {
		if step == 1 {
			r.verdicts = nil
		}
		if more, err := r.Step(); !more || err != nil {
			t.Fatalf("the rules are not behind: %v", err)
		}
	}
	byRule = map[string]int{}
	for _, v := range r.verdicts {
		byRule[v.Rule]++
	}
	return len(r.verdicts), byRule
}

// A leader ticks at a fixed rate, so steps that grew with the rules would come to fill the log.
func TestASpareStepIsNoLongerForManyRulesThanForAFew(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	few, _ := spareSteps(t, 4)
	many, byRule := spareSteps(t, 24)
	if many > 2*few || len(byRule) != 24 {
		t.Errorf("the steps gave %d verdicts with 4 rules, and %d with 24, of which %d got on", few, many, len(byRule))
	}
}
