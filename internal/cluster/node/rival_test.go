package node_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node"
)

// No shard needs the nodes that have the newest archives, so nothing waits for them.
func TestALateArchiveUndoesNoChangeOfMembers(t *testing.T) {
	t.Parallel()
	for name, changes := range map[string]int{"its roster has the same version": 1, "it has a later one": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			members := startAll(plan(t, 4, 1, forbidding(1)))
			older, archived := holders(members, 0), newcomers(t, members, changes)
			m, late := older[0], members[slices.IndexFunc(members, func(m *member) bool { return !slices.Contains(older, m) })]
			restoreAround(slices.Concat(members, archived), older, func() {
				for _, each := range archived {
					m.change(node.Change{Add: each.config.Address})
				}
				late.roster()
				archived[0].roster()
			})
			added := newcomers(t, startAll(older), 1)[0]
			m.change(node.Change{Add: added.config.Address})
			want, logged := m.roster().Members, len(late.log.String())
			late.start()
			archived[0].startDoomed()("older backups")
			await.Until(t, "the late member to take a roster", func() bool { return strings.Count(late.log.String()[logged:], "msg=roster") > 1 })
			for _, each := range append(members, added) {
				if each.awaitReady(); !slices.Equal(each.roster().Members, want) {
					t.Errorf("the members were %v, and are %v", want, each.roster().Members)
				}
			}
			m.change(node.Change{Drain: older[1].config.Address})
			late.send(lines("t0", 1, 2))
		})
	}
}
