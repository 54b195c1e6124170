package fence

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The checkpoint of a split has both halves' predicates.
func TestAShardPaysOnlyTheSpansOfItsOwnPredicates(t *testing.T) {
	f := New(formOf)
	f.Owe(span(0, 10))
	f.Owe(wideSpan(0, 10))
	f = restored(t, f)
	f.Owns = func(rule string, _ []string) bool { return rule == "all" }
	var paid []string
	if f.Pay(func(v *verdict.Verdict) { paid = append(paid, v.Rule) }); !slices.Equal(paid, []string{"all"}) {
		t.Errorf("it publishes spans of %q", paid)
	}
}
