package shard

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Towers meet others at random, so most violations are of a pair that had none before.
func TestCheckpointsDoNotGrowWithThePairsThatWereOnceViolated(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 90,000 violations")
	}
	t.Parallel()
	steady, restarted := newMember(t), newMember(t)
	// With long names, fewer pairs fill a table.
	graph := topology.Ring(1000)
	for i := range graph.Names {
		graph.Names[i] += strings.Repeat("x", 240)
	}
	n := newNetwork(graph, 1500)
	set := rules.Set{
		Epsilon: 100 * time.Microsecond, MaxDrift: 0.001, MaxSilence: time.Hour,
		Rules: []rules.Rule{{Name: "shared", Over: rules.Pairs, Processes: []string{"tower-*"}, When: "a.channel == b.channel"}},
	}
	both := func(fill func(*entry.Builder)) {
		steady.must(steady.propose(fill).Err)
		restarted.must(restarted.propose(fill).Err)
	}
	both(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 1, Source: set.Marshal()}) })
	var sizes []int
	for i := range 12 {
		n.run(round, steady, restarted)
		n.now += int64(idleAfter)
		both(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: idleAfter}) })
		steady.checkpoint()
		if sizes = append(sizes, len(steady.saved.State)); i%2 == 0 {
			restarted.checkpoint()
		} else {
			restarted.restart()
		}
	}
	if half := len(sizes) / 2; slices.Max(sizes[half:]) > slices.Max(sizes[:half])*5/4 {
		t.Errorf("the checkpoints grow: %v", sizes)
	}
	if restarted.checkpoint(); !bytes.Equal(restarted.saved.State, steady.saved.State) {
		t.Error("a replica that restarts has another checkpoint")
	}
	var violations, reported int64
	_, last := restarted.Verdicts().Bounds()
	restarted.must(restarted.Verdicts().Each(0, last, func(v *verdict.Verdict) {
		if v.Status == verdict.Violated && !v.Extends() {
			violations++
		}
	}, nil))
	all := func(string, []string) bool { return true }
	view, err := restarted.ByTime(all, all, past.Always, func() error { return nil })
	restarted.must(cmp.Or(err, view.Complete()))
	report, err := view.Report(past.Always, n.now)
	restarted.must(err)
	for _, total := range report.Totals {
		reported += total.Sums[past.Violations]
	}
	if reported != violations || len(report.Totals) < 60_000 {
		t.Errorf("%d pairs have %d violations, of %d", len(report.Totals), reported, violations)
	}
}
