package node_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	midnight = (origin + nightEnd) / 2
	minute   = int64(time.Minute)
)

var (
	evening, morning = past.Between(origin, midnight), past.Between(midnight, past.Latest)
	wholeMinutes     = past.Between((origin/minute+1)*minute, nightEnd/minute*minute)
)

func TestAnswersAboutThePastAreTrue(t *testing.T) {
	if testing.Short() {
		t.Skip("under the race detector, its three uploads at once outlast the client's patience")
	}
	for seed, size := range []struct{ nodes, shards int }{{1, 1}, {1, 3}, {5, 4}} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			t.Parallel()
			n, members := newNight(uint64(seed), 8), startAll(plan(t, size.nodes, size.shards, ring(8)))
			members[0].send(n.events(past.Always))
			members[size.nodes-1].wantsPast(n, wholeMinutes)
		})
	}
}

// These have messages, relays, restarts, wide rules and every kind of bounds.
func TestABacktestFindsWhatTheClusterDid(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		x := execution(seed)
		m := startAll(plan(t, 1, 1+int(seed%3), string(x.Rules())))[0]
		play(t, x, []*member{m})
		for _, p := range []past.Period{past.Always, past.Between(x.Events[len(x.Events)/2].Time, x.Events[len(x.Events)*9/10].Time)} {
			want, _ := m.verdicts(client.Query{Period: p})
			if got := violations(m.backtest(string(x.Rules()), p)); !slices.Equal(got, violations(want)) {
				t.Errorf("seed %d, in %v: got %d violations, want %d", seed, p, len(got), len(violations(want)))
			}
		}
		m.stop()
	}
}

func TestAWindowHasTheQuietPairsOfALargeGroup(t *testing.T) {
	t.Parallel()
	const members = 24
	m := startAll(plan(t, 1, 1, "epsilon: 5ms\nrules: [{name: shared, over: pairs, processes: [t*], when: a.channel == b.channel}]"))[0]
	p := past.Instant(second(15) + 1)
	for _, first := range []int{1, 11, 21} {
		var events string
		for i := range members {
			events += steadily(fmt.Sprint("t", i), first, first+9, max(i, 1))
		}
		m.send(events)
		await.Until(t, "all to be published", func() bool { return m.ask("/v1/verdicts", past.Instant(second(first+8)), "status", "all").notes == nil })
	}
	if got := m.ask("/v1/verdicts", p, "status", "all"); len(got.lines) != members*(members-1)/2 {
		t.Errorf("%d verdicts cover an instant", len(got.lines))
	}
	if got := decodeAll[total](m, m.ask("/v1/report", past.Between(second(5), second(25)), "top", "1")); got[0].Violated != 20e9 {
		t.Errorf("the report is %+v", got)
	}
}

func TestThePastSurvivesSplits(t *testing.T) {
	t.Parallel()
	n, first := newNight(4, 12), startAll(plan(t, 1, 0, ring(12)))
	later := newcomers(t, first, 6)
	first[0].send(n.events(evening))
	first[0].beginAdding(later)
	first[0].awaitShards(3)
	later[0].send(n.events(morning))
	later[5].wantsPast(n, wholeMinutes, past.Instant(midnight), past.Between(midnight-3e9, midnight+3e9))
}

func TestTotalsSurviveAWipedNodeAFailoverAndARestore(t *testing.T) {
	t.Parallel()
	n, members := newNight(5, 6), startAll(plan(t, 3, 2, ring(6)))
	members[0].send(n.events(evening))
	members[1].stop()
	members[1].config.FS = vfs.NewMem(2)
	startAll(members[1:2])
	members[0].stop()
	members[2].send(n.events(morning))
	all, _ := members[2].verdicts(client.Query{})
	want := members[2].ask("/v1/report", wholeMinutes)
	for _, m := range members {
		backup := m.disk().Crash()
		m.stop()
		m.config.FS = backup
	}
	for _, m := range startAll(members) {
		m.wantsReport(n, wholeMinutes, all)
		if got := m.ask("/v1/report", wholeMinutes); !slices.Equal(got.lines, want.lines) {
			t.Errorf("got %q, and before %q", got, want)
		}
	}
}

func TestAReportOutlivesTheEvents(t *testing.T) {
	t.Parallel()
	n, m := newNight(6, 4), plan(t, 1, 1, ring(4))[0]
	m.config.Retain = time.Second
	startAll([]*member{m})
	// Its own verdicts may expire before they are read.
	keeper := startAll(plan(t, 1, 1, ring(4)))[0]
	keeper.send(n.events(past.Always))
	m.send(n.events(past.Always))
	all, _ := keeper.verdicts(client.Query{})
	p := past.Between(wholeMinutes.From+5e9, wholeMinutes.From+100e9)
	await.Until(t, "the night to expire", func() bool {
		q, kept := url.Values{}, false
		client.SetPeriod(q, p)
		err := m.settle(func(ctx context.Context) error {
			kept = false
			return m.Lines(ctx, "/v1/verdicts", q, func(line []byte) error {
				kept = kept || !jsonl.IsNote(line)
				return nil
			})
		})
		// A read that expiry overtakes midway must say so, and may fail in no other way.
		if err != nil && (!kept || refusal(t, err).Code != api.CodeExpired) {
			t.Fatal(err)
		}
		return err == nil && !kept && m.states(p.From)[0].Reason == "expired"
	})
	m.wantsReport(n, wholeMinutes, all)
	minutes := past.Between(wholeMinutes.From, wholeMinutes.From+120e9)
	got, note := m.ask("/v1/report", p), string(jsonl.AppendNote(nil, jsonl.NoteRounded, minutes, 0))
	if !slices.Equal(got.notes, []string{strings.TrimSpace(note)}) || !slices.Equal(got.lines, m.ask("/v1/report", minutes).lines) {
		t.Errorf("the report of a part of two minutes is %q", got)
	}
	for _, a := range []answer{m.ask("/v1/verdicts", p), m.ask("/v1/events", p), m.ask("/v1/state", past.Always, "at", jsonl.FormatTime(p.From))} {
		if !a.noted(jsonl.NoteExpired) {
			t.Errorf("an answer has only the notes %q", a.notes)
		}
	}
}

// steadily is a tower's events, one a second from one seq to another. Only the first of all has a state.
func steadily(process string, from, to, channel int) string {
	var b strings.Builder
	for seq := from; seq <= to; seq++ {
		if seq == 1 {
			b.WriteString(line(process, seq, channel))
		} else {
			fmt.Fprintf(&b, `{"process":%q,"seq":%d,"time":%d}`+"\n", process, seq, second(seq))
		}
	}
	return b.String()
}

func second(n int) int64 { return origin + int64(n)*1e9 }

func TestAViolationThatGoesOnCountsAsFarAsItIsDecided(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	m.send(steadily("t0", 1, 301, 7) + steadily("t1", 1, 201, 7) + steadily("t2", 1, 301, 8))
	p := past.Between(second(101), second(251))
	report := m.ask("/v1/report", p, "top", "1")
	undecided := strings.TrimSpace(string(jsonl.AppendNote(nil, jsonl.NoteUndecided, past.Between(second(201), p.To), 2)))
	if got := decodeAll[total](m, report); len(got) != 1 || got[0].Violated != 100e9 || got[0].Violations != 0 || !strings.Contains(report.lines[0], `"undecided_ns":50000000000`) {
		t.Errorf("the report is %q", report)
	}
	verdicts := m.ask("/v1/verdicts", p)
	if len(verdicts.lines) != 1 || !slices.Equal(verdicts.notes, []string{undecided}) || !slices.Equal(report.notes, verdicts.notes) {
		t.Errorf("the verdicts are %q, and the report's notes %q", verdicts, report.notes)
	}
	if events := m.ask("/v1/events", p, "process", "t1"); len(events.lines) != 201 || !events.noted(jsonl.NoteUndecided) {
		t.Errorf("there are %d events, with the notes %q", len(events.lines), events.notes)
	}
	// Epsilon proves no state while its time is undecided.
	if got := fmt.Sprint(m.states(second(250))); got != "[{t0 possible  [{1}]} {t1 uncertain undecided [{1}]} {t2 possible  [{1}]}]" {
		t.Errorf("the states are %s", got)
	}
}

func TestDoubtFromBeforeARangeHoldsInIt(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(8)))[0]
	stepped := fmt.Sprintf(`{"process":"t0","seq":10,"time":%d,"step":50000000}`+"\n", second(10))
	early := fmt.Sprintf(`{"process":"t3","seq":10,"time":%d,"hlc":[%[2]d,1],"received":[{"process":"t4","seq":10,"time":%[2]d,"hlc":[%[2]d,0]}]}`+"\n", second(10)-5e7, second(10))
	sent := fmt.Sprintf(`{"process":"t4","seq":10,"time":%d,"hlc":[%[1]d,0]}`+"\n", second(10))
	gap := fmt.Sprintf(`{"process":"t6","seq":10,"time":%d,"gap":true}`+"\n", second(10))
	var events string
	for i, tenth := range []string{0: stepped, 3: early, 4: sent, 6: gap, 7: ""} {
		name := fmt.Sprint("t", i)
		if tenth == "" {
			tenth = steadily(name, 10, 10, i)
		}
		// A new state keeps a backtest from reading back to the first.
		hundredth := line(name, 100, 10+i)
		if tenth == gap {
			hundredth = steadily(name, 100, 100, i)
		}
		events += steadily(name, 1, 9, i) + tenth + steadily(name, 11, 99, i) + hundredth + steadily(name, 101, 200, i)
	}
	m.send(events)
	// The judge keeps nothing for a pair, so either partner of t3 may have sent the early message.
	want := []string{"skew", "", "skew", "skew", "skew", "", "gap", ""}
	reasons := func() (all []string) {
		for _, s := range m.states(second(150)) {
			all = append(all, s.Reason)
		}
		return all
	}
	for i, s := range m.states(second(150)) {
		// The early message may be unjudged as yet, and then those are only possible.
		if unjudged := (i == 2 || i == 4) && s.Certainty == "possible"; s.Reason != want[i] && !unjudged {
			t.Errorf("at once, the state is %+v, want the reason %q", s, want[i])
		}
	}
	var pairs []string
	for _, v := range m.backtest(ring(8), past.Between(second(150), second(160))) {
		pairs = append(pairs, fmt.Sprint(v.Processes))
	}
	slices.Sort(pairs)
	if want := []string{"[t0 t1]", "[t2 t3]", "[t3 t4]", "[t5 t6]", "[t6 t7]", "[t7 t0]"}; !slices.Equal(slices.Compact(pairs), want) {
		t.Errorf("a backtest doubts %q, want %q", pairs, want)
	}
	m.awaitDecided(past.Between(second(150), second(160)))
	if decided := reasons(); !slices.Equal(decided, want) {
		t.Errorf("once that time is decided, the states are uncertain for %q, want %q", decided, want)
	}
}

func (m *member) awaitDecided(p past.Period) {
	m.t.Helper()
	await.Until(m.t, "the range to be decided", func() bool { return !m.ask("/v1/verdicts", p).noted(jsonl.NoteUndecided) })
}

// A message from a fast and busy clock might end an early chain from t1, and only the events around it show that it does not.
func TestABacktestFollowsChainsFromBeforeItsRange(t *testing.T) {
	t.Parallel()
	const busy = 10_000
	m := startAll(plan(t, 1, 1, "epsilon: 5ms\nrules: [{name: own, over: all, processes: [t0], when: p.channel < 0}]"))[0]
	var events strings.Builder
	write := func(process string, seq int, at, hlc int64, rest string) {
		fmt.Fprintf(&events, `{"process":%q,"seq":%d,"time":%d,"hlc":[%d,%[2]d]%[5]s}`+"\n", process, seq, at, hlc, rest)
	}
	ahead := second(10) + 5e7
	for seq := 1; seq <= busy; seq++ {
		write("fast", seq, ahead, ahead, "")
	}
	received := fmt.Sprintf(`,"received":[{"process":"fast","seq":%d,"time":%d,"hlc":[%[2]d,%[1]d]}]`, busy, ahead)
	for _, name := range []string{"t0", "t1"} {
		for seq := 1; seq <= 3000; seq++ {
			if name == "t0" && seq == 10 {
				write(name, seq, second(seq), ahead+1, received)
			} else {
				write(name, seq, second(seq), second(seq), fmt.Sprintf(`,"state":{"channel":%d}`, seq))
			}
		}
	}
	m.send(events.String())
	var got []string
	for _, v := range m.backtest("epsilon: 5ms\nrules: [{name: same, over: pairs, processes: [t0, t1], when: a.channel == b.channel}]", past.Between(second(2900)+5e8, second(2901)+5e8)) {
		got = append(got, fmt.Sprint(v.Status))
	}
	if want := []string{"violated", "violated"}; !slices.Equal(got, want) {
		t.Errorf("the verdicts are %q, want %q", got, want)
	}
}

func TestBadQuestionsAboutThePastAreRefused(t *testing.T) {
	t.Parallel()
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	m.send(line("t0", 1, 1))
	const early, late = "2026-01-01T00:00:00Z", "2026-01-02T00:00:00Z"
	for path, want := range map[string]api.Code{
		"verdicts?from=yesterday":               api.CodeBadInput,
		"verdicts?follow=true&to=" + late:       api.CodeBadInput,
		"events?from=" + late + "&to=" + early:  api.CodeBadInput,
		"events?process=t0&seq=1&from=" + early: api.CodeBadInput,
		"events?process=t[*":                    api.CodeBadInput,
		"events?process=u*":                     api.CodeNotFound,
		"processes?process=u":                   api.CodeNotFound,
		"state":                                 api.CodeBadInput,
		"state?at=2026-01-01T00:00:00":          api.CodeBadInput,
		"report?from=" + late + "&to=" + late:   api.CodeBadInput,
		"report?rule=shred":                     api.CodeBadInput,
		"report?process=u":                      api.CodeNotFound,
		"report?top=-1":                         api.CodeBadInput,
	} {
		if _, err := m.Open(t.Context(), http.MethodGet, "/v1/"+path, nil); refusal(t, err).Code != want {
			t.Errorf("%s: got %v, want %s", path, err, want)
		}
	}
	for _, path := range []string{"report?from=0001-01-01T00:00:00Z&to=9999-01-01T00:00:00+02:00", "state?at=9999-01-01T00:00:00Z", "events?to=1901-01-01T00:00:00Z"} {
		m.must(func(ctx context.Context) error { return m.Call(ctx, http.MethodGet, "/v1/"+path, nil, nil) })
	}
}
