package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const oneEdge = "epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"

// expectViolation follows the verdicts, which unlike a read makes no shard fetch anything. It
// returns a function that waits for two processes' violation at the event with the given seq.
func (m *member) expectViolation(seq int64) (wait func()) {
	errFound, ended := errors.New("found"), make(chan error, 1)
	go func() {
		ended <- m.Verdicts(m.t.Context(), client.Query{Status: "violated", Follow: true}, func(line []byte) error {
			if v, _, err := jsonl.ParseVerdict(line); err != nil || v.From != origin+seq*1e9 || len(v.Intervals) != 2 {
				return err
			}
			return errFound
		})
	}()
	return func() {
		m.t.Helper()
		await.Until(m.t, "the violation", func() bool { return len(ended) > 0 })
		if err := <-ended; !errors.Is(err, errFound) {
			m.t.Error(err)
		}
	}
}

// ends returns the ends of oneEdge, on two shards. Shard 1 copies one of them from shard 0.
func ends(t *testing.T) (copied, own string) {
	t.Helper()
	if placement.NewPlan(parseRules(t, oneEdge), 2).Home("a") == 0 {
		return "a", "b"
	}
	return "b", "a"
}

func stopAll(members []*member) {
	for _, m := range members {
		m.stop()
	}
}

func (m *member) awaitEvents(count float64) {
	m.t.Helper()
	await.Until(m.t, "the copies", func() bool { return m.metric("skewmon_shard_events_total") == count })
}

func TestAProcessIsNotGivenUpOnBecauseItsCopiesLag(t *testing.T) {
	t.Parallel()
	copied, own := ends(t)
	members := startAll(plan(t, 6, 2, oneEdge))
	home, owner := holders(members, 0), holders(members, 1)
	home[0].send(lines(copied, 1, 2) + lines(own, 1, 6))
	owner[0].awaitEvents(2 + 6)
	stopAll(owner[1:])
	home[0].send(lines(copied, 3, 6))
	home[0].must(func(ctx context.Context) error {
		_, err := home[0].ApplyRules(ctx, []byte(oneEdge+"\nmax_silence: 1ms"), 0, 0, 1)
		return err
	})
	await.Until(t, "the rules to be known", func() bool { return owner[0].metric("skewmon_rules_version") == 2 })
	stopAll(home)
	owner[1].start()
	owner[2].start()
	await.Until(t, "the rules to apply", func() bool { return owner[0].metric("skewmon_shard_rules_version") == 2 })
	// Each predicate is patrolled once a second.
	var first time.Duration
	await.Until(t, "a long wait", func() bool {
		s, err := owner[0].Status(t.Context(), 1)
		if err != nil || len(s.Waiting) == 0 {
			return false
		}
		if first == 0 {
			first = time.Duration(s.Waiting[0].For)
		}
		return time.Duration(s.Waiting[0].For) > first+2*time.Second
	})

	startAll(home)
	await.Until(t, "the violations", func() bool {
		found, _ := home[0].verdicts(client.Query{Status: "violated"})
		return slices.ContainsFunc(found, func(v verdict.Verdict) bool { return v.Rule == "shared" && v.From == origin+4e9 })
	})
}

// A short max_silence is in force only while nobody sends, so no pause can seal more.
func TestAProcessThatAnotherShardGivesUpOnIsSealedAtHome(t *testing.T) {
	t.Parallel()
	copied, own := ends(t)
	m := startAll(plan(t, 1, 2, oneEdge))[0]
	m.send(lines(copied, 1, 2) + lines(own, 1, 4))
	m.awaitEvents(2 + 4 + 2)
	m.applyRules(oneEdge + "\nmax_silence: 1ms")
	await.Until(t, "the owner to give up", func() bool {
		gaps, _ := m.verdicts(client.Query{Status: "uncertain"})
		return len(gaps) > 0
	})
	m.applyRules(oneEdge)
	if err := m.settle(m.sending(lines(copied, 3, 3))); refusal(t, err).Code != api.CodeSealed {
		t.Errorf("a late event gave %v", err)
	}

	for _, process := range []string{copied, own} {
		for seq := 1; seq <= 2; seq++ {
			m.send(event(process, seq, (4+seq)*1e6, `"incarnation":2,"state":{"channel":9}`))
		}
	}
	await.Until(t, "a later violation", func() bool {
		found, _ := m.verdicts(client.Query{Status: "violated"})
		return slices.ContainsFunc(found, func(v verdict.Verdict) bool { return v.From == origin+5e9 })
	})
}

func TestAFullShardKeepsWhatACopyNeedsUntilItsHomeIsBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills a disk budget, which takes half a minute under the race detector")
	}
	t.Parallel()
	copied, own := ends(t)
	members := plan(t, 6, 2, oneEdge)
	for _, m := range members {
		m.config.DiskLimit = 1 << 20
	}
	home, owner := holders(startAll(members), 0), holders(members, 1)
	home[0].send(lines(copied, 1, 2) + lines(own, 1, 2))
	owner[0].awaitEvents(2 + 2)
	// The home saves a clash at seq 5, and goes down before it is copied.
	stopAll(owner[1:])
	home[0].send(lines(copied, 3, 5) + line(copied, 6, 0))
	stopAll(home)
	stopAll(owner[:1])
	startAll(owner)
	seq := 2
	await.Until(t, "the budget to be used up", func() bool {
		err := owner[0].Call(t.Context(), "POST", "/v1/events", []byte(lines(own, seq+1, seq+2000)), nil)
		if err == nil {
			seq += 2000
		}
		return err != nil && refusal(t, err).Code == api.CodeDiskFull
	})
	// That is longer than a process of its own would be waited for.
	full := owner[0].metric("skewmon_shard_history_seconds")
	await.Until(t, "a long wait", func() bool {
		age := owner[0].metric("skewmon_shard_history_seconds")
		return age < full || age > full+8
	})

	awaitViolation := owner[0].expectViolation(5)
	startAll(home)
	// The copied process is silent, so its home now seals it, and history can expire.
	owner[0].send(lines(own, seq+1, seq+2000))
	awaitViolation()
}

// The copied process begins under the first rules, and is saved only once they have changed.
func TestAProcessThatOnlyOlderRulesNeedIsCopied(t *testing.T) {
	t.Parallel()
	const later = "epsilon: 5ms\ntopology: [[y, z]]\nrules: [{name: shared, over: neighbours, when: a.channel == b.channel}]"
	for name, rule := range map[string]string{
		"neighbours":      "over: neighbours, when: a.channel == b.channel",
		"pairs by name":   "over: pairs, processes: [a, b], when: a.channel == b.channel",
		"pairs, matching": "over: pairs, processes: ['[ab]*'], when: a.channel == b.channel",
		"all, matching":   "over: all, processes: ['[ab]*'], when: p.channel == 2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := "epsilon: 5ms\ntopology: [[a, b]]\nrules: [{name: shared, " + rule + "}]"
			if homes := placement.NewPlan(parseRules(t, source), 2); homes.Home("a") == homes.Home("b") {
				t.Fatal("both have one home")
			}
			m, later := startAll(plan(t, 1, 2, source))[0], later
			if strings.HasPrefix(name, "all") {
				later = strings.Replace(later, "shared", "renamed", 1)
			}
			m.must(func(ctx context.Context) error {
				_, err := m.ApplyRules(ctx, []byte(later), origin+4e9, 0)
				return err
			})
			// A session from before the change would still bring it.
			time.Sleep(time.Second)
			m.send(lines("a", 1, 20) + lines("b", 1, 20))
			m.expectViolation(2)()
		})
	}
}
