package bench

import "testing"

func TestARunDoesNotCountIfOneMachineSavedNothing(t *testing.T) {
	var sum Result
	sum.add(&Result{Unsaved: true})
	sum.add(&Result{})
	if sum.conclude(); len(sum.Failures) != 1 {
		t.Errorf("the failures are %q", sum.Failures)
	}
}
