package node_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

var seeds = flag.Uint64("seeds", 6, "how many executions to try on each number of shards")

func execution(seed uint64) *oracle.Execution {
	x := oracle.Generate(seed, oracle.Features{
		Processes: 6 + int(seed%4)*6, Actions: 600, Bounds: oracle.Bounds(seed % 4),
		Hub: seed%5 == 4, Wide: seed%2 == 0, Restarts: seed%3 == 1, Unsteady: seed%7 == 3,
	}).Run()
	x.Sealed, x.Doubting = true, true
	return x
}

// requests cuts the saved events into bodies, and seals each process at its end.
func requests(x *oracle.Execution, eventsEach int) (bodies []string) {
	final := map[string]*oracle.Event{}
	saved := slices.DeleteFunc(slices.Clone(x.Events), func(ev *oracle.Event) bool { return !ev.Saved })
	for _, ev := range saved {
		final[ev.Process] = ev
	}
	for part := range slices.Chunk(saved, eventsEach) {
		var body []byte
		for _, ev := range part {
			sent := ev.Event
			sent.Last = sent.Last || final[ev.Process] == ev
			body = jsonl.AppendEvent(body, &sent)
		}
		bodies = append(bodies, string(body))
	}
	return bodies
}

// violations names each violation once. Which witnesses a wide rule picks, and
// whether a relay came late, may depend on the order of arrival.
func violations(verdicts []verdict.Verdict) (names []string) {
	for _, v := range verdicts {
		if rule, _, _ := strings.Cut(v.Rule, "/via/"); v.Status == verdict.Violated && len(v.Processes) == 2 {
			names = append(names, fmt.Sprint(rule, " ", oracle.Cited(v), " ", jsonl.Certainty(v.Proven)))
		}
	}
	slices.Sort(names)
	return names
}

// play sends an execution through the members in turn, and audits the verdicts.
func play(t *testing.T, x *oracle.Execution, members []*member) []string {
	t.Helper()
	for i, body := range requests(x, 200) {
		members[i%len(members)].send(body)
	}
	return audit(t, x, members[0])
}

// readPatience is how long a read waits for a judge with a backlog, before it gives what is decided.
const readPatience = 3 * time.Second

// isWhole reports whether a read that has just ended cannot have stopped waiting for the judge, or lacks nothing even so.
func isWhole(x *oracle.Execution, read []verdict.Verdict, began time.Time) bool {
	return time.Since(began) < readPatience || len(x.Audit(read, true)) == 0
}

func audit(t *testing.T, x *oracle.Execution, m *member) []string {
	t.Helper()
	var verdicts []verdict.Verdict
	await.Until(t, "a read that outlasts the judge's backlog", func() bool {
		began := time.Now()
		verdicts, _ = m.verdicts(client.Query{Status: "all"})
		return isWhole(x, verdicts, began)
	})
	for _, finding := range x.Audit(verdicts, true) {
		t.Error(finding)
	}
	return violations(verdicts)
}

func TestShardCountDoesNotChangeTheViolations(t *testing.T) {
	t.Parallel()
	var total atomic.Int64
	t.Cleanup(func() {
		if total.Load() == 0 {
			t.Error("the executions prove nothing")
		}
	})
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			x := execution(seed)
			var want []string
			for _, shards := range []int{1, 3, 16} {
				t.Run(fmt.Sprint("on ", shards), func(t *testing.T) {
					got := play(t, x, startAll(plan(t, 1, shards, string(x.Rules()))))
					if shards == 1 {
						want = got
						total.Add(int64(len(got)))
					} else if !slices.Equal(got, want) {
						t.Errorf("got %d violations, and %d on one shard:\n%q\n%q", len(got), len(want), got, want)
					}
				})
			}
		})
	}
}

func TestAnyNodeContinuesTheOneStreamOfVerdicts(t *testing.T) {
	x := execution(2)
	want := play(t, x, startAll(plan(t, 1, 1, string(x.Rules()))))
	members := startAll(plan(t, 5, 4, string(x.Rules())))
	if got := play(t, x, members); !slices.Equal(got, want) || len(want) < 10 {
		t.Fatalf("got %d violations, and %d on one shard", len(got), len(want))
	}
	var joined []verdict.Verdict
	for i, after := 0, ""; ; i++ {
		verdicts, cursors := members[i%len(members)].verdicts(client.Query{After: after, Status: "violated"})
		if len(verdicts) == 0 {
			break
		}
		keep := min(len(verdicts), 1+len(want)/10)
		joined, after = append(joined, verdicts[:keep]...), cursors[keep-1]
	}
	if got := violations(joined); !slices.Equal(got, want) {
		t.Errorf("hopping between nodes gave %d violations, not %d", len(got), len(want))
	}
}

func TestCopiesSurviveRestartsAndLostDisks(t *testing.T) {
	x := execution(1)
	want := play(t, x, startAll(plan(t, 1, 1, string(x.Rules()))))
	members := startAll(plan(t, 3, 4, string(x.Rules())))
	for i, body := range requests(x, len(x.Events)/6) {
		victim := members[i%3]
		members[(i+1)%3].send(body)
		// The body is saved at home, and its copies are on their way.
		victim.stop()
		if victim.config.FS = victim.config.FS.(*vfs.Mem).Crash(); i%2 == 1 {
			victim.config.FS = vfs.NewMem(uint64(i))
		}
		startAll([]*member{victim})
	}
	if got := audit(t, x, members[0]); !slices.Equal(got, want) {
		t.Errorf("got %d violations, and %d on one shard", len(got), len(want))
	}
}

// A read that is not followed copies every relay that is lacked. A follower must get the same from the sessions.
func TestFollowersOfManyShardsGetTheViolationsOfOne(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			x := execution(seed)
			want := play(t, x, startAll(plan(t, 1, 1, string(x.Rules()))))
			m := startAll(plan(t, 1, 5, string(x.Rules())))[0]
			followed := follow(t, []string{m.config.Address}, client.Query{})
			for _, body := range requests(x, 50) {
				m.send(body)
			}
			await.Until(t, "the violations", func() bool { return len(violations(followed())) >= len(want) })
			if got := audit(t, x, m); !slices.Equal(got, want) {
				t.Errorf("got %d violations, and %d on one shard", len(got), len(want))
			}
		})
	}
}
