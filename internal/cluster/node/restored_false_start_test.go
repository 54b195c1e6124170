package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node/backup"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const unsizedCount = "epsilon: 5ms\nrules: [{name: two, over: all, processes: ['t*'], at_least: 2, when: p.channel == 1}]"

// firstCalmSpan has two members report a millisecond with no violation, from the given time on.
func (m *member) firstCalmSpan(from time.Time) verdict.Verdict {
	m.t.Helper()
	var text []byte
	for i := range 4 {
		at := from.Add(time.Duration(i/2) * time.Millisecond)
		text = fmt.Appendf(text, `{"process":"t%d","seq":%d,"time":%d,"state":{"channel":0},"last":%t}`+"\n", i%2, 1+i/2, at.UnixNano(), i >= 2)
	}
	m.send(string(text))
	var all []verdict.Verdict
	await.Until(m.t, "a span", func() bool {
		all, _ = m.verdicts(client.Query{Status: "all"})
		return len(all) > 0
	})
	return all[0]
}

// A start of the fourth release drops the mark, even if it has no quorum and saves nothing.
func TestACountHasItsRestoresGapAfterAFalseStartOfTheFourthRelease(t *testing.T) {
	t.Parallel()
	dir := takeBackup(t, startAll(plan(t, 1, 1, unsizedCount))[0].Client, backup.Options{})
	lost := time.Now()
	for _, falseStart := range []bool{false, true} {
		t.Run(fmt.Sprint(falseStart), func(t *testing.T) {
			t.Parallel()
			members := restored(t, dir, 1)
			if falseStart {
				members[0].editRoster(`,"unstarted":true`, "")
			}
			if v := startAll(members)[0].firstCalmSpan(lost); v.Reason != verdict.Gap {
				t.Errorf("the time that the restore lost is %v", v.Status)
			}
			if r := members[0].roster(); r.KnownAs() == r.Cluster {
				t.Errorf("it has the identity of every restore of this backup: %+v", r)
			}
		})
	}
}

// An alias is all that the fourth release's restore with --replace leaves in the roster, however long ago that was.
func TestAnOldRestoreLeavesNoGapAtTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			t.Parallel()
			members := plan(t, 1, 1, unsizedCount)
			members[0].config.FS = vfs.OS{}
			if stopAll(startAll(members)); replaced {
				members[0].editRoster(`"last_id"`, `"alias":7,"last_id"`)
			}
			members[0].Close()
			members[0].Client = clientOf(members)
			upgraded := time.Now()
			if v := startAll(members)[0].firstCalmSpan(upgraded); v.Status != verdict.Clear {
				t.Errorf("nothing was lost, and the time is %v: %s", v.Status, v.Message)
			}
		})
	}
}

// The roster is as a node leaves it that was down while the others ran on the fourth release, and now leads.
func TestANodeThatMissedItsClustersRunLeavesNoGap(t *testing.T) {
	t.Parallel()
	bug, members := knownbug.Open(t, "false-start-keeps-restore-mark"), plan(t, 1, 1, unsizedCount)
	members[0].config.FS = vfs.OS{}
	stopAll(startAll(members))
	members[0].editRoster(`"last_id"`, `"from_backup":true,"last_id"`)
	upgraded := time.Now()
	if v := startAll(members)[0].firstCalmSpan(upgraded); v.Status != verdict.Clear {
		bug.Shows("nothing was lost, and the time is %v: %s", v.Status, v.Message)
	}
}
