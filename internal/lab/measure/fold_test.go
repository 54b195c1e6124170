package measure

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/lab/labtest"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAFoldDoesNotPassForOneViolation(t *testing.T) {
	s := labtest.Scenario(t, "topology: {kind: ring, towers: 3}")
	o := NewObserver(s, 0)
	fold := &verdict.Verdict{Status: verdict.Violated, Folded: true, From: 1, To: 1e6}
	fold.Predicate = &verdict.Predicate{Processes: s.Rules.Edges[0][:]}
	o.Take(fold)
	if _, err := o.conclude(); err == nil || !strings.Contains(err.Error(), "fold: false") {
		t.Errorf("got %v", err)
	}
}
