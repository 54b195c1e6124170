package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// forbidding makes a channel a violation for the pair a1, a2 and for b1, b2.
func forbidding(channel int) string {
	return fmt.Sprintf("epsilon: 5ms\ntopology: [[a1, a2], [b1, b2]]\nrules: [{name: r, over: neighbours, when: a.channel == %d && b.channel == %[1]d}]", channel)
}

// pairsByShard returns the letters of the pairs that live in shards 0 and 1.
func pairsByShard(t *testing.T) (letters [2]string) {
	homes := placement.NewPlan(parseRules(t, forbidding(1)), 2)
	letters[homes.Home("a1")], letters[homes.Home("b1")] = "a", "b"
	return letters
}

// tuned puts a pair on each channel for a second, from a seq on.
func tuned(pair string, seq int, channels ...int) (text string) {
	for i, channel := range channels {
		text += line(pair+"1", seq+i, channel) + line(pair+"2", seq+i, channel)
	}
	return text
}

func (m *member) changeRules(source string, from api.Time, without ...int) (made api.RulesVersion) {
	m.t.Helper()
	m.must(func(ctx context.Context) (err error) {
		made, err = m.ApplyRules(ctx, []byte(source), from, 0, without...)
		return err
	})
	return made
}

func (m *member) expectViolatedAt(pair string, want ...int64) {
	m.t.Helper()
	var got []int64
	verdicts, _ := m.verdicts(client.Query{Status: "violated", Processes: []string{pair + "1"}})
	for _, v := range verdicts {
		got = append(got, (v.From-origin)/1e9)
	}
	if !slices.Equal(got, want) {
		m.t.Errorf("pair %s has violations at the seconds %v, not %v", pair, got, want)
	}
}

func TestAShardThatIsBehindAppliesAChangeFromTheStatedTime(t *testing.T) {
	t.Parallel()
	letters := pairsByShard(t)
	for shard, behind := range letters {
		m, ahead := startAll(plan(t, 1, 2, forbidding(1)))[0], letters[1-shard]
		m.send(tuned(behind, 1, 0, 0) + tuned(ahead, 1, 0, 0, 0, 0, 0, 0, 0, 0))
		m.verdicts(client.Query{})
		made := m.changeRules(forbidding(2), 0)
		if shown, err := m.Rules(t.Context()); err != nil || shown.Version != made.Version || shown.From != made.From || made.From < origin+7e9 {
			t.Errorf("the change is said to be %+v, and then %+v: %v", made, shown.RulesVersion, err)
		}
		if want := []api.ShardTime{{Shard: 0, From: made.From}, {Shard: 1, From: made.From}}; !slices.Equal(made.Shards, want) {
			t.Errorf("the shards' times are %v, not %v", made.Shards, want)
		}
		m.send(tuned(behind, 3, 1, 0, 2, 0, 0, 0, 0, 1, 0, 2, 0, 0))
		m.expectViolatedAt(behind, 3, 12)
	}
}

func TestAShardThatWasAwayTakesEveryVersionBeforeItsBacklog(t *testing.T) {
	t.Parallel()
	members, pair := startAll(plan(t, 6, 2, forbidding(1))), pairsByShard(t)[1]
	stays, away := holders(members, 0)[0], holders(members, 1)
	stays.send(tuned(pair, 1, 0, 0))
	stopAll(away)
	stays.changeRules(forbidding(2), origin+5e9+5e8, 1)
	stays.changeRules(forbidding(3), origin+10e9+5e8, 1)
	if newest, err := stays.Rules(t.Context()); err != nil || newest.Version != 3 {
		t.Errorf("meanwhile the rules are at version %d: %v", newest.Version, err)
	}
	for _, m := range away {
		m.start()
	}
	away[0].awaitReady()
	away[0].send(tuned(pair, 3, 1, 2, 0, 0, 1, 2, 3, 0, 0, 2, 3, 0, 0))
	stays.expectViolatedAt(pair, 3, 8, 13)
}

func TestTheSizeOfAChangeIsThatOfAllShardsTogether(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 2, ring(3)))[0]
	var crowd strings.Builder
	for i := range 2100 {
		crowd.WriteString(line(fmt.Sprint("v", i), 1, i))
	}
	m.send(crowd.String())
	m.verdicts(client.Query{})
	source := "epsilon: 5ms\nrules:\n"
	for i := range 5 {
		source += fmt.Sprintf("  - {name: r%d, over: pairs, processes: [v*], when: a.channel == b.channel}\n", i)
	}
	_, err := m.ApplyRules(t.Context(), []byte(source), 0, 0)
	if e := refusal(t, err); e.Code != api.CodeBadInput || !strings.Contains(e.Message, "10000000 predicates") {
		t.Errorf("got %v", e)
	}
}

func TestAPostponedChangeDoesNotApplyAtItsFirstTime(t *testing.T) {
	t.Parallel()
	var m *member
	var first time.Time
	// The second change must be made before the first one's time.
	for lead := 500 * time.Millisecond; !time.Now().Before(first); lead *= 2 {
		m = startAll(plan(t, 1, 2, forbidding(1)))[0]
		m.send(tuned("a", 1, 0, 0) + tuned("b", 1, 0, 0))
		first = time.Now().Add(2 * lead)
		m.changeRules(forbidding(2), api.Time(first.UnixNano()))
		m.changeRules(forbidding(2), api.Time(first.Add(time.Hour).UnixNano()))
	}
	time.Sleep(time.Until(first))
	for i, channel := range []int{0, 1, 0, 2, 0, 0} {
		time.Sleep(30 * time.Millisecond)
		at, state := int(time.Now().UnixNano()-origin)/1000, fmt.Sprintf(`"state":{"channel":%d}`, channel)
		m.send(event("a1", 3+i, at, state) + event("a2", 3+i, at, state) + event("b1", 3+i, at, state) + event("b2", 3+i, at, state))
	}
	verdicts, _ := m.verdicts(client.Query{Status: "violated"})
	if len(verdicts) != 2 || verdicts[0].Intervals[0].Seq != 4 || verdicts[1].Intervals[0].Seq != 4 {
		t.Errorf("got %+v", verdicts)
	}
}
