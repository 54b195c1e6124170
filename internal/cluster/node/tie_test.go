package node_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestATieOfThreeEndsByItselfAndChangesNoSavedVerdict(t *testing.T) {
	t.Parallel()
	members, everything := startAll(withRulesInCheckpoints(t, 3)), client.Query{Status: "all"}
	// The channels are equal at every other seq.
	send := func(from, to int) {
		for seq := from; seq <= to; seq++ {
			members[0].send(line("t0", seq, 1) + line("t1", seq, seq%2))
		}
	}
	send(1, 5)
	saved, cursors := members[0].verdicts(everything)
	for _, m := range members {
		m.stop()
		m.config.FS.(*vfs.Mem).SetFault(nil)
	}
	members[1].negateRule()
	members[2].alterRule("a.channel <= b.channel")
	for _, m := range members {
		m.start()
	}
	await.Until(t, "a tie", func() bool {
		return slices.ContainsFunc(members, func(m *member) bool { return strings.Contains(m.log.String(), "to end the tie") })
	})
	send(6, 12)
	for _, m := range members {
		m.awaitReady()
		got, gotCursors := m.verdicts(everything)
		if n := len(saved); n == 0 || len(got) < n || !reflect.DeepEqual(got[:n], saved) || !slices.Equal(gotCursors[:n], cursors) {
			t.Errorf("%+v were saved before the tie, and %s now gives %+v", saved, m.config.Address, got)
		}
		if !slices.ContainsFunc(got, func(v verdict.Verdict) bool { return v.From >= origin+9e9 }) {
			t.Errorf("%s has judged nothing since the tie", m.config.Address)
		}
	}
}
