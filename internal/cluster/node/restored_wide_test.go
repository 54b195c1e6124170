package node_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// The parent may have heard of none of the newer versions when it parts, or have taken some.
func TestARestoredParentHidesTheCopiesOfEachAllRuleSinceItsArchive(t *testing.T) {
	t.Parallel()
	with := func(name string) string {
		return strings.Replace(ring(8), "rules:\n", "rules:\n  - {name: "+name+", over: all, processes: [t0, t1], when: p.channel == 0}\n", 1)
	}
	older, backups := startAll(plan(t, 3, 0, with("removed"))), map[*member]*vfs.Mem{}
	saved := older[0].fill(8, 1, 2)
	for _, m := range older {
		m.wantsHoldings(8, saved)
		backups[m] = m.disk().Crash()
	}
	older[0].putRules(with("passing"))
	older[0].putRules(with("added"))
	_, newer := splitAndPutBack(t, older)
	for _, m := range older {
		m.config.FS = backups[m]
	}
	restoreTrusting(older, newer)
	await.Until(t, "the parent to part again", func() bool {
		r := older[0].roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
	if got := older[0].roster().Shards[1].Wide; !slices.Equal(got, []string{"added", "passing", "removed"}) {
		t.Errorf("it hides those of %v", got)
	}
}
