package node_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/check"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
)

func TestARangeWithNoEndNamesTheTimeOfWhichNothingIsSaved(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	m.send(steadily("t0", 1, 5, 1))
	for _, from := range []int{2, 9} {
		if a := m.ask("/v1/events", past.Between(second(from), past.Latest)); !a.noted(jsonl.NoteUndecided) {
			t.Errorf("from second %d on, the notes are %q", from, a.notes)
		}
	}
}

func TestAfterASplitAStandingViolationIsGivenOrCalledExpired(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a disk budget, which is slow under the race detector")
	}
	t.Parallel()
	const disk, words = 16 << 20, 600
	first := plan(t, 3, 0, "{epsilon: 5ms, topology: [[a0, b0], [a1, b1], [a2, b2], [a3, b3]], rules: [{name: r, over: neighbours, when: a.channel == b.channel}]}")
	later := newcomers(t, startAll(first), 3)
	for _, m := range slices.Concat(first, later) {
		m.stop()
		// Short of its limit, a half would keep the time that the other has yet to decide.
		m.config.Disk, m.config.DiskLimit = disk, disk
		m.start()
	}
	for i := range 4 {
		first[0].send(steadily(fmt.Sprint("a", i), 1, 100, 7) + steadily(fmt.Sprint("b", i), 1, 100, 7))
	}
	first[0].beginAdding(later)
	first[0].awaitShards(2)
	p, seq := past.Between(second(50), second(51)), 0
	// This process lives in the new half, which alone runs out of room.
	sendAndAsk := func() (expired bool) {
		var pad strings.Builder
		for range words {
			pad.WriteString(rand.Text())
		}
		seq++
		first[0].send(fmt.Sprintf(`{"process":"noisy","seq":%d,"time":%d,"state":{"pad":%q}}`, seq, second(1), pad.String()))
		return first[0].ask("/v1/verdicts", p).noted(jsonl.NoteExpired)
	}
	// It takes some 750 requests to fill the budget, so the wait begins only once all of --disk has been sent.
	expired := false
	for !expired && seq < disk/(words*len(rand.Text())) {
		expired = sendAndAsk()
	}
	await.Until(t, "one half's history to expire", func() bool { return expired || sendAndAsk() })
	for i := range 4 {
		if a := first[0].ask("/v1/verdicts", p, "process", fmt.Sprint("a", i)); len(a.lines) == 0 && !a.noted(jsonl.NoteExpired) {
			t.Errorf("pair %d has no verdict, and the notes %q", i, a.notes)
		}
	}
}

func TestABacktestWaitsOnlyForProcessesThatItsRulesName(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	m.send(steadily("t2", 1, 5, 1) + steadily("t0", 1, 5, 1) + fmt.Sprintf(`{"process":"t0","seq":6,"time":%d,"last":true}`, second(6)))
	for edge, waits := range map[string]bool{"t0, t1": false, "t0, t2": true} {
		set := parseRules(t, "{epsilon: 5ms, topology: [["+edge+"]], rules: [{name: r, over: neighbours, when: 'false'}]}")
		for _, to := range []int64{past.Latest, second(9)} {
			b := check.Backtest{Rules: set, Period: past.Between(second(2), to), Source: m.Client}
			if p, err := b.Plan(t.Context()); err != nil || p.Holes.Undecided.Empty() == waits {
				t.Errorf("for %s the holes are %+v, %v", edge, p.Holes, err)
			}
		}
	}
}
