package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// wantsEachViolationOnce resends all of the ring's events and some more, each of which violates the rule.
func (m *member) wantsEachViolationOnce() {
	m.t.Helper()
	const last = 23
	m.fill(8, 3, last+2)
	var all []verdict.Verdict
	var cursors []string
	seqs := map[string][]uint64{}
	await.Until(m.t, "a late violation of each pair", func() bool {
		clear(seqs)
		late := 0
		all, cursors = m.verdicts(client.Query{Status: "violated"})
		for _, v := range all {
			if pair, seq := strings.Join(v.Processes, " "), v.Intervals[0].Seq; seq <= last {
				if seqs[pair] = append(seqs[pair], seq); seq == last {
					late++
				}
			}
		}
		return late >= 8
	})
	for pair, got := range seqs {
		if len(got) != last || !slices.IsSorted(got) || len(slices.Compact(slices.Clone(got))) != last {
			m.t.Errorf("%s has violations at %v", pair, got)
		}
	}
	early := func(all []verdict.Verdict) int {
		return len(slices.DeleteFunc(slices.Clone(all), func(v verdict.Verdict) bool { return v.Intervals[0].Seq > last }))
	}
	for i := 0; i < len(cursors); i += 7 {
		if rest, _ := m.verdicts(client.Query{Status: "violated", After: cursors[i]}); early(rest) != early(all[i+1:]) {
			m.t.Errorf("after %s come %d violations of %d", cursors[i], early(rest), early(all[i+1:]))
		}
	}
}

func TestAChildGivesTheVerdictsThatItsRestoredParentHasLost(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	restoreTrusting(older, newer)
	await.Until(t, "the parent to part again", func() bool {
		r := older[0].roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
	older[0].wantsEachViolationOnce()
}

// The newer archives have the roster, but nothing of the child. The older nodes restart while one is still away, and so
// run empty replicas of a shard that they know to have run.
func TestAChildThatIsInNoArchiveIsSplitOffAgain(t *testing.T) {
	t.Parallel()
	older, newer := splitSince(t)
	for _, m := range newer {
		m.lose("shard-1")
	}
	restoreToNewerRoster(t, older, newer[1:])
	stopAll(older)
	restoreTrusting(older, nil)
	restoreTrusting(nil, newer[:1])
	for _, m := range slices.Concat(older, newer) {
		await.Until(t, "the child to run", func() bool { return m.Ready(t.Context()) == nil })
	}
	older[0].wantsEachViolationOnce()
	await.Until(t, "the child to be back on its nodes", func() bool { r := older[0].roster(); return r.Moving() == 0 })
}

// An `all` rule stays with the parent, though a pair of the same two processes would be the child's.
func TestAChangeOfRulesUncoversNoCopiesAfterARestore(t *testing.T) {
	t.Parallel()
	var wide string
	for i := range 8 {
		wide += fmt.Sprintf("  - {name: w%d, over: all, processes: [t%d, t%d], when: p.channel %% 4 == 0}\n", i, i, (i+1)%8)
	}
	older, newer := splitAndPutBack(t, startAll(plan(t, 3, 0, strings.Replace(ring(8), "rules:\n", "rules:\n"+wide, 1))))
	restoreTrusting(older, newer)
	m := older[0]
	await.Until(t, "the parent to part again", func() bool {
		r := m.roster()
		return len(r.Shards) > 1 && r.Shards[1].Lost > 0
	})
	m.fill(8, 3, 25)
	const want = 8 * (20 + 20/4)
	early := func() int {
		all, _ := m.verdicts(client.Query{Status: "violated"})
		return len(slices.DeleteFunc(all, func(v verdict.Verdict) bool { return v.Intervals[0].Seq > 20 }))
	}
	await.Until(t, "the violations from before the split", func() bool { return early() >= want })
	// The first change removes the `all` rules, and the second the pairs' rule.
	for _, source := range []string{ring(8), "{epsilon: 5ms, rules: [{name: wide, over: all, processes: [t0, t1], when: p.channel == 0}]}"} {
		made := m.putRules(source)
		await.Until(t, "the node to have the rules", func() bool {
			return strings.Contains(m.log.String(), fmt.Sprintf("msg=rules version=%d ", made.Version))
		})
		if got := early(); got != want {
			t.Errorf("version %d of the rules shows %d violations of %d", made.Version, got, want)
		}
	}
}

// Only the added node's archive has the child, whose other seats are on nodes that have yet to hear of it.
func TestAChildWithOneCopyIsRestoredAtTheFirstStart(t *testing.T) {
	t.Parallel()
	older, newer := growAndPutBack(t, startAll(plan(t, 3, 0, ring(8))), 1)
	restoreToNewerRoster(t, older, newer)
	for _, m := range slices.Concat(newer, older) {
		m.awaitReady()
	}
}
