package node_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func (m *member) changeSet(source string, change client.Change) (made api.Applied, err error) {
	m.t.Helper()
	err = m.settle(func(ctx context.Context) error {
		made, err = m.ApplySet(ctx, []byte(source), change)
		return err
	})
	return made, err
}

func TestASetIsChangedWhileAnothersChangeStaysPending(t *testing.T) {
	t.Parallel()
	members := startAll(plan(t, 1, 2, forbidding(1)))
	m, began := members[0], time.Now()
	due := api.Time(began.Add(time.Hour).UnixNano())
	radio := func(channel int) string {
		return strings.Replace(forbidding(channel), "name: r", "name: radio", 1)
	}
	for _, step := range []struct {
		source  string
		change  client.Change
		version uint64
	}{
		{radio(1), client.Change{Set: "radio"}, 2},
		{radio(2), client.Change{Set: "radio", From: due}, 3},
		{forbidding(4), client.Change{DryRun: true}, 3},
		{forbidding(4), client.Change{}, 4},
		{forbidding(3), client.Change{}, 6},
	} {
		if made, err := m.changeSet(step.source, step.change); err != nil || made.Version != step.version || len(made.Changes) == 0 {
			t.Fatalf("%+v made %+v, %v", step.change, made, err)
		}
	}
	if _, err := m.changeSet(forbidding(5), client.Change{From: due + 1}); refusal(t, err).Code != api.CodeConflict {
		t.Errorf("a second pending change gave %v", err)
	}
	m.stop()
	startAll(members)
	var status api.Status
	if m.read("/v1/status", &status); status.Rules.Version != 6 || status.PendingRules == nil || status.PendingRules.Version != 7 || status.PendingRules.From != due {
		t.Errorf("the rules are %+v, and pending %+v", status.Rules, status.PendingRules)
	}

	m.stop()
	m.config.Clock = &refclock.Source{Offset: 2 * time.Hour}
	startAll(members)
	// Each pair goes over all channels a minute at a time, before the date and after it.
	minutes := []int{1, 2, 3, 4, 5, 61, 62, 63, 64, 65, 66}
	var events strings.Builder
	for i, minute := range minutes {
		for _, process := range []string{"a1", "a2", "b1", "b2"} {
			fmt.Fprintf(&events, `{"process":%q,"seq":%d,"time":%d,"state":{"channel":%d}}`+"\n", process, i+1, began.Add(time.Duration(minute)*time.Minute).UnixNano(), minute%60)
		}
	}
	m.send(events.String())
	for _, process := range []string{"a1", "b1"} {
		var got []string
		verdicts, _ := m.verdicts(client.Query{Status: "violated", Processes: []string{process}})
		for _, v := range verdicts {
			got = append(got, fmt.Sprint(v.Rule, " ", time.Duration(v.From-began.UnixNano()).Round(time.Minute).Minutes()))
		}
		if slices.Sort(got); !slices.Equal(got, []string{"r 3", "r 63", "radio 1", "radio 62"}) {
			t.Errorf("the violations of %s are %q", process, got)
		}
	}
}

func TestEveryVersionOfLargeRulesCanBeRead(t *testing.T) {
	t.Parallel()
	// Four of these overfill the room for whole versions.
	const towers, versions = 3000, 6
	source := func(version int) string {
		return strings.ReplaceAll(ring(towers+version), "[t", "[the-tower-with-a-rather-long-name-of-the-kind-that-a-real-network-gives-to-its-masts-")
	}
	members := startAll(plan(t, 1, 1, source(1)))
	m := members[0]
	for version := 2; version <= versions; version++ {
		m.changeRules(source(version), 0)
	}
	m.stop()
	startAll(members)
	for version := 1; version <= versions; version++ {
		m.must(func(ctx context.Context) error {
			got, err := m.RulesOf(ctx, uint64(version), "")
			if err == nil && got.Source != string(parseRules(t, source(version)).Marshal()) {
				t.Errorf("version %d is not as it was applied", version)
			}
			return err
		})
	}
}
