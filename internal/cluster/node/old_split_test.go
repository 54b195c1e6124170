package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
)

// The parent's archives end at seq 4, and the child's verdicts begin at seq 20.
func TestARestoreAcrossAnEarlierReleasesSplitGivesEachViolationOnce(t *testing.T) {
	t.Parallel()
	members := openKilled(t, "second/across-split").members
	restoreTrusting(members[:3], members[3:])
	m := members[0]
	await.Until(t, "the parent to part again", func() bool {
		r := m.roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
	m.fill(8, 1, 27)
	read := func(after string) (found, cursors []string) {
		all, cursors := m.verdicts(client.Query{Status: "violated", After: after})
		for _, v := range all {
			found = append(found, fmt.Sprint(v.Processes, v.Intervals[0].Seq))
		}
		return slices.Sorted(slices.Values(found)), cursors
	}
	const want = 8 * 26
	var found, cursors []string
	defer func() { t.Logf("%d violations: %s", len(found), strings.Join(found, ", ")) }()
	await.Until(t, "every violation", func() bool {
		found, cursors = read("")
		return len(slices.Compact(slices.Clone(found))) == want
	})
	if len(found) != want {
		t.Fatal("some are repeated")
	}
	for i := 0; i < want; i += 7 {
		if rest, _ := read(cursors[i]); len(rest) != want-i-1 {
			t.Errorf("after %s come %d violations of %d", cursors[i], len(rest), want-i-1)
		}
	}
	// A cursor from before the split has no place in the child.
	if rest, _ := read(cursors[0][:strings.LastIndexByte(cursors[0], '.')]); len(rest) != want-1 {
		t.Errorf("after the parent's first come %d violations of %d", len(rest), want-1)
	}
}
