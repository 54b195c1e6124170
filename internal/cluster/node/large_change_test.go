package node

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// Reading a large source takes longer than a change may last, so each attempt would time out.
func TestAChangeIsReadAgainOnlyIfAnotherCameFirst(t *testing.T) {
	version := func(request uint64, first, second string) (r shard.Rules) {
		set, err := rules.Parse([]byte("{epsilon: 5ms, rules: [{name: first, over: all, processes: [a], when: "+first+
			"}, {name: second, over: all, processes: [a], when: "+second+"}]}"), "")
		if err != nil {
			t.Fatal(err)
		}
		r.Version, r.Request, r.Set = 2, request, set
		return r
	}
	seen, unseen, next := version(7, "p.x", "p.x"), version(9, "p.y", "p.y"), version(0, "p.x", "p.y").Set
	change := changeOf(seen, next)
	if got := change.unchanged(unseen); !slices.Equal(got, []string{"second"}) {
		t.Errorf("beside a version that the asked node has not seen, %q are unchanged", got)
	}
	change.Source = nil
	if got := change.unchanged(seen); !slices.Equal(got, []string{"first"}) {
		t.Errorf("without the source, %q are unchanged", got)
	}
}
