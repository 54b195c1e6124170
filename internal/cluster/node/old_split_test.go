package node_test

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/model/verdict"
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

// afterOldSplit starts six nodes from after an earlier release's split. The first three's backups are from before it.
func afterOldSplit(t *testing.T) (c *killedCluster, backups map[*member]string) {
	t.Helper()
	c, backups = openKilled(t, "second/across-split"), map[*member]string{}
	for i, m := range c.members {
		folder := fmt.Sprint([]string{"later-", "node-"}[i/3], i)
		backups[m] = m.config.Dir
		c.unpack(folder, m)
	}
	startAll(c.members)
	return c, backups
}

// The second release's child kept its parent's counts, and no record of how many those were. So only the increase can be right.
func TestAfterAnEarlierReleasesSplitEachNewViolationCountsOnce(t *testing.T) {
	t.Parallel()
	c, _ := afterOldSplit(t)
	// counted waits until a replica of each shard has given out so many, and sums their counts.
	counted := func(violations int) (sum float64) {
		for shard := range 2 {
			m := holders(c.members, shard)[0]
			await.Until(t, "the violations", func() bool {
				all, _ := m.verdicts(client.Query{Status: "violated"})
				return len(all) == violations
			})
			// Another replica may have answered that read.
			count := func(m *member) float64 {
				const name = `skewmon_verdicts_total{certainty=%q,reason="",rule="shared",shard="%d"`
				return m.metric(fmt.Sprintf(name, "proven", shard)) + m.metric(fmt.Sprintf(name, "possible", shard))
			}
			await.Until(t, "the replicas to count alike", func() bool {
				own := count(m)
				return !slices.ContainsFunc(holders(c.members, shard), func(other *member) bool { return count(other) != own })
			})
			sum += count(m)
		}
		return sum
	}
	before := counted(8 * 23)
	c.members[0].fill(8, 25, 27)
	if after := counted(8 * 26); before < 8*23 || after-before != 8*3 {
		t.Errorf("the shards count %v violations, and %v after 24 more", before, after)
	}
}

// nestedSplits returns nine stopped nodes, each three of another age. Shard 1 is both an earlier release's child and a restored parent.
func nestedSplits(t *testing.T) (members []*member, awaitNewestRoster func(...*member)) {
	t.Helper()
	c, backups := afterOldSplit(t)
	// The archives are upgraded first, each three by themselves. The restart that ends an upgrade would end the trust in their disks.
	stopAll(c.members)
	for _, m := range c.members[3:] {
		backups[m] = t.TempDir()
		if err := os.CopyFS(backups[m], os.DirFS(m.config.Dir)); err != nil {
			t.Fatal(err)
		}
	}
	swapOldest := func(peers []*member) {
		for _, m := range c.members[:3] {
			m.config.Dir, backups[m], m.config.Peers = backups[m], m.config.Dir, addresses(peers)
		}
	}
	swapOldest(c.members[:3])
	stopAll(startAll(c.members[:3]))
	swapOldest(c.members)
	m := startAll(c.members)[0]
	var newest []*member
	for range 3 {
		added := newMember(t, node.Config{AnyHost: true, DialVia: m.config.DialVia})
		added.config.Peers, newest = append(addresses(c.members), added.config.Address), append(newest, added)
		added.start()
	}
	m.beginAdding(newest)
	await.Until(t, "the splits", func() bool { r := m.roster(); return len(r.Shards) > 2 && r.Moving() == 0 })
	for _, added := range newest {
		added.roster()
	}
	shards := fmt.Sprint("shards=", len(m.roster().Shards))
	stopAll(slices.Concat(c.members, newest))
	logged := map[*member]int{}
	for _, m := range c.members {
		m.config.Dir, logged[m] = backups[m], len(m.log.String())
	}
	return slices.Concat(c.members, newest), func(older ...*member) {
		for _, m := range older {
			await.Until(t, "the newest roster", func() bool { return strings.Contains(m.log.String()[logged[m]:], shards) })
		}
	}
}

// lostTime returns the spans that shards have called so.
func (m *member) lostTime() []verdict.Verdict {
	all, _ := m.verdicts(client.Query{Status: "uncertain"})
	return slices.DeleteFunc(all, func(v verdict.Verdict) bool { return !verdict.IsLost(v.Rule, v.Processes) })
}

// hidesNoViolation reports whether each that 27 events of each tower decide is read, or lies in lost time. The newest are not lost.
func (m *member) hidesNoViolation() bool {
	found := map[uint64]map[string]bool{}
	all, _ := m.verdicts(client.Query{Status: "violated"})
	for _, v := range all {
		seq := v.Intervals[0].Seq
		if found[seq] == nil {
			found[seq] = map[string]bool{}
		}
		found[seq][fmt.Sprint(v.Processes)] = true
	}
	lost := m.lostTime()
	for seq := range uint64(26) {
		at := origin + int64(seq+1)*1e9
		if len(found[seq+1]) < 8 && (seq >= 24 || !slices.ContainsFunc(lost, func(v verdict.Verdict) bool { return v.From <= at && at < v.To })) {
			return false
		}
	}
	return true
}

func TestARestoreAcrossNestedSplitsHidesNoViolation(t *testing.T) {
	t.Parallel()
	members, awaitNewestRoster := nestedSplits(t)
	restoreTrusting(members[3:6], members[6:])
	awaitNewestRoster(members[3:6]...)
	restoreTrusting(members[:3], nil)
	awaitNewestRoster(members[:3]...)
	members[0].fill(8, 1, 27)
	await.Until(t, "every violation", members[0].hidesNoViolation)
}

func TestNestedSplitsHideNoViolationIfTheNewestArchivesStartLast(t *testing.T) {
	t.Parallel()
	members, awaitNewestRoster := nestedSplits(t)
	moveToMemory(members[:6])
	m := members[0]
	restoreTrusting(members[:3], members[3:6])
	await.Until(t, "the time to be called lost", func() bool { return len(m.lostTime()) > 0 })
	gate := m.roster().Shards[1].Gate()
	restoreTrusting(nil, members[6:])
	awaitNewestRoster(members[:6]...)
	m.fill(8, 1, 27)
	await.Until(t, "every violation", m.hidesNoViolation)
	if now := m.roster().Shards[1].Gate(); now != gate {
		t.Errorf("the newest roster has moved the gate from %d to %d", gate, now)
	}
}
