package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// reportOf takes some processes to have been silent for a minute.
func reportOf(r *coretest.Rig, silent ...string) standing.Report {
	silence := func(process string) (w standing.Wait, awaited bool) {
		if slices.Contains(silent, process) {
			w.Silence = time.Minute
		}
		return w, true
	}
	return r.Survey(core.Query{Report: &core.ReportQuery{Limit: 100, Silence: silence}}).Report
}

// everyKind has rules that all hold while a and b are both on channel 1.
var everyKind = []string{
	sameChannel, "over: pairs, processes: [a, b], when: a.ch == b.ch", "over: pairs, processes: ['a*', 'b*'], when: a.ch == b.ch",
	sameChannel + ", for: 100ms", "over: all, processes: [a, b], when: p.ch == 1",
	"over: all, processes: [a, b], at_least: 2, when: p.ch == 1", "over: all, processes: [a, b], sum: p.ch, above: 1, when: p.ch == 1",
	"over: all, processes: [a, b], at_least: 2, for: 100ms, when: p.ch == 1",
}

func TestARuleIsClearOnlySinceItsLastViolationEnded(t *testing.T) {
	for _, rule := range everyKind {
		s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", rule))
		expect := func(want standing.Counts, clearSince int64, silent ...string) {
			t.Helper()
			got := reportOf(s.Rig, silent...).Rules[0]
			if got.Counts != want || got.Members != 2 || got.Clear() != (clearSince >= 0) || got.Clear() && got.Untroubled != label(clearSince) {
				t.Errorf("%s: %+v, want %+v and clear since %d", rule, got, want, clearSince)
			}
		}
		s.Send("a", 0, 1)
		s.Send("b", 20, 2)
		beat(s, 500, "a", "b")
		if strings.Contains(rule, "*") {
			// Nothing was missing before a pattern's second member came.
			expect(standing.Counts{Predicates: 1}, 0)
		} else {
			expect(standing.Counts{Predicates: 1}, 20)
		}
		s.Send("b", 600, 1)
		beat(s, 900, "a", "b")
		beat(s, 2500, "a", "b")
		expect(standing.Counts{Predicates: 1, Violated: 1, Proven: 1}, -1)
		expect(standing.Counts{Predicates: 1, Lapsed: 1, Stalled: 1}, -1, "b")
		// The newest events set the same states again, as a poller's do.
		s.Send("a", 2550, 1)
		s.Send("b", 2560, 1)
		expect(standing.Counts{Predicates: 1, Violated: 1, Proven: 1}, -1)
		beat(s, 2650, "a")
		s.Send("b", 2600, 2)
		if got := reportOf(s.Rig).Counts; got.Violated > 0 {
			t.Errorf("%s: the newest event has ended it, and the counts are %+v", rule, got)
		}
		beat(s, 2700, "a", "b")
		expect(standing.Counts{Predicates: 1}, 2600)
		beat(s, 4500, "a", "b")
		beat(s, 5500, "a", "b")
		expect(standing.Counts{Predicates: 1}, 2600)
		expect(standing.Counts{Predicates: 1, Stalled: 1}, -1, "a")
	}
}

func TestAMemberThatNeverBeganIsWaitedForAndNotClear(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b], [b, c]]", sameChannel))
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	s.Send("stray", 0, 2)
	beat(s, 500, "a", "b")
	if r := reportOf(s.Rig); r.Rules[0].Clear() || r.Rules[0].Decided != past.Earliest || !slices.Equal(r.Unread, []string{"stray"}) {
		t.Errorf("%+v", r)
	}
	s.Pass(2 * time.Second)
	if waits := reportOf(s.Rig).Waits; !slices.Equal(waits, []standing.Wait{{Process: "c", Silence: 2 * time.Second, Predicates: 1, Unseen: true}}) {
		t.Errorf("%+v", waits)
	}
}

func TestALargeGroupIsCountedAsASmallOneIs(t *testing.T) {
	for seed := range uint64(10) {
		var reports []standing.Report
		for _, large := range []int{2, 100} {
			rng := rand.New(rand.NewPCG(seed, 1))
			source := ruleOf("", []string{"over: pairs, processes: ['p*'], when: a.ch == b.ch", "over: pairs, processes: ['p*', never], when: a.ch == b.ch"}[seed%2])
			s := coretest.NewStory(t, source)
			s.Rig = coretest.NewRig(t, source, core.Config{LargeGroup: large})
			var silent []string
			for at := int64(0); at < 3000; at += 600 {
				for i := range 9 {
					s.Send(fmt.Sprint("p", i), at+int64(20*i), 1+rng.Int64N(6))
				}
			}
			for i := range 9 {
				if beat(s, 3500, fmt.Sprint("p", i)); rng.IntN(3) == 0 {
					silent = append(silent, fmt.Sprint("p", i))
				}
			}
			s.Close("p8", 3600)
			beat(s, 5500, "p0", "p1", "p2", "p3", "p4", "p5", "p6", "p7")
			s.Pass(2 * time.Second)
			reports = append(reports, reportOf(s.Rig, silent...))
		}
		members := 8 + int(seed%2)
		if a, b := reports[0], reports[1]; a.Counts != b.Counts || !slices.Equal(a.Waits, b.Waits) || a.Predicates != members*(members-1)/2 {
			t.Errorf("seed %d:\n%+v %+v\n%+v %+v", seed, a.Counts, a.Waits, b.Counts, b.Waits)
		}
	}
}

// What a frontier calls decided or published must get no more verdicts, but for late ones.
func TestNoVerdictComesBehindAFrontier(t *testing.T) {
	coretest.ForSeeds(t, checkFrontiers)
	// These once showed rare faults.
	for _, seed := range []uint64{1246, 2476, 2634, 3294, 4949, 6970} {
		checkFrontiers(t, seed)
	}
}

func checkFrontiers(t *testing.T, seed uint64) {
	source, calls, _ := randomCalls(t, seed)
	r := coretest.NewRig(t, source, core.Config{PageEvents: 3})
	frontiers := map[string]standing.Frontier{}
	newest := map[string]verdict.Verdict{}
	key := func(rule string, processes []string) string { return rule + " " + strings.Join(processes, " ") }
	// A group's frontier has only the name that it goes by now, and its time is that of the names to come too.
	timeKey := func(rule string, processes []string) string {
		if rule == "every" || rule == "count" {
			return rule
		}
		return key(rule, processes)
	}
	before := func(v verdict.Verdict, p past.Period) bool { return !p.Empty() && v.From < p.From }
	times := map[string]standing.Frontier{}
	for i, c := range calls {
		c(r)
		for _, v := range r.Verdicts {
			f, known := frontiers[key(v.Rule, v.Processes)]
			last := newest[key(v.Rule, v.Processes)]
			known = known && (!f.Lingers || len(v.Processes) == 2)
			if newest[key(v.Rule, v.Processes)] = v; known && last.Status == verdict.Violated && last.From < v.From && v.From < f.ViolatedTo {
				t.Fatalf("seed %d: call %d ends a violation of %s %v by %s after %+v", seed, i, v.Rule, v.Processes, coretest.Tell(v), f)
			}
			if f = times[timeKey(v.Rule, v.Processes)]; v.Status == verdict.Violated && before(v, f.Undecided) || v.From < v.To && before(v, f.Unpublished) {
				t.Fatalf("seed %d: call %d gives %s %v %s after %+v", seed, i, v.Rule, v.Processes, coretest.Tell(v), f)
			}
		}
		r.Verdicts = nil
		clear(frontiers)
		clear(times)
		for _, f := range r.Survey(core.Query{Frontiers: true}).Frontiers {
			if _, known := frontiers[key(f.Rule, f.Processes)]; !known {
				frontiers[key(f.Rule, f.Processes)] = f
			}
			all := times[timeKey(f.Rule, f.Processes)]
			times[timeKey(f.Rule, f.Processes)] = standing.Frontier{Undecided: f.Undecided.Join(all.Undecided), Unpublished: f.Unpublished.Join(all.Unpublished)}
		}
	}
}

func TestSendersThatFallSilentGetTheirLastSpan(t *testing.T) {
	for _, rule := range everyKind {
		s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", rule))
		s.Send("a", 0, 1)
		s.Send("b", 0, 1)
		s.Send("b", 300, 2)
		beat(s, 500, "a")
		beat(s, 600, "b")
		s.Expect("clash ab proven 0")
		s.Pass(time.Second)
		s.Expect()
		s.Pass(time.Second)
		s.Expect("clash ab clear 300-490")
	}
}

func TestAClockThatWasDraggedIsNamed(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b], [b, c]]", sameChannel))
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	s.Send("c", 0, 3)
	if doubted := reportOf(s.Rig).Doubted; len(doubted) > 0 {
		t.Errorf("%+v", doubted)
	}
	sent := s.Draft("a", 200, 0)
	s.Save(coretest.FrameOf(sent))
	s.Send("b", 100, 0, sent)
	if doubted := reportOf(s.Rig).Doubted; len(doubted) != 1 || doubted[0].Process != "b" || doubted[0].Measured {
		t.Errorf("%+v", doubted)
	}
}

// Each state of one burst is within epsilon of each of the other's, so no window is short enough.
func TestBurstsThatMeetAreSearchedInShortSteps(t *testing.T) {
	const size = 1500
	for _, over := range []string{"neighbours", "pairs, processes: [a, b]"} {
		source := fmt.Sprintf("epsilon: 1s\nrefute: false\ntopology: [[a, b]]\nrules: [{name: r, over: %s, when: 'a.ch * b.ch %% 1009 == 1 && [a.ch].all(x, x > 0)'}]", over)
		r := coretest.NewRig(t, source, core.Config{})
		var a, b uint64
		channel, want := func(n int64) int64 { return 1 + n }, 0
		for at := int64(0); at < size; at += 500 {
			frames := []event.Frame{burst("a", &a, at, 1, 500, func(n int64) int64 { return channel(at + n) }), burst("b", &b, at, 1, 500, func(n int64) int64 { return channel(at + n) })}
			for i := range frames {
				frames[i].Measured = event.Measurement{}
			}
			r.Put(frames...)
		}
		r.Put(burst("a", &a, 9e6, 1, 1, func(int64) int64 { return 0 }), burst("b", &b, 9e6, 1, 1, func(int64) int64 { return 0 }))
		for x := range int64(size * size) {
			if channel(x/size)*channel(x%size)%1009 == 1 {
				want++
			}
		}
		for step, more := 0, true; more; step++ {
			before := r.Work()
			more = r.Steps(1)
			if hits, cost := r.Work().Hits-before.Hits, time.Duration(r.Work().Evaluating-before.Evaluating); hits > size*size/6 || cost > 25*time.Millisecond {
				t.Fatalf("%s: a step met %d pairs of states, at a cost of %v", over, hits, cost)
			}
			if step == 2 {
				if decided := r.Progress().Decided; decided > label(2) || reportOf(r).Rules[0].Decided > label(2) {
					t.Errorf("%s: it seems decided up to %d", over, decided-label(0))
				}
				r.Restore()
			}
		}
		if got := slices.DeleteFunc(r.Finish(), func(v verdict.Verdict) bool { return v.Status != verdict.Violated }); len(got) != want || want < 10 {
			t.Errorf("%s: %d violations of %d", over, len(got), want)
		}
	}
}

func BenchmarkReportOfAMillionPredicates(b *testing.B) {
	const processes, degree = 100_000, 10
	var source strings.Builder
	source.WriteString("epsilon: 5ms\nrules: [{name: r, " + sameChannel + "}]\ntopology:\n")
	for i := range processes * degree {
		fmt.Fprintf(&source, "  - [p%d, p%d]\n", i/degree, (i/degree+1+i%degree)%processes)
	}
	r := coretest.NewRig(b, source.String(), core.Config{})
	r.Config.EmitGroup = func(*verdict.GroupClear) {}
	r.Restore()
	for i := range int64(processes) {
		r.Put(burst(fmt.Sprint("p", i), new(uint64), 0, 500_000, 2, func(int64) int64 { return i }))
	}
	r.Settle()
	for b.Loop() {
		if report := reportOf(r); report.Predicates != processes*degree || !report.Rules[0].Clear() {
			b.Fatalf("%+v", report.Rules)
		}
	}
}

// Readers that follow a predicate skip the spans of quiet pairs.
func TestAViolationThatAChangeOfRulesEndsHasItsOwnEnd(t *testing.T) {
	for _, group := range []string{"pairs, processes: [a, b]", "pairs, processes: ['a*', 'b*']", "neighbours"} {
		const topology = "topology: [[a, b], [c, d]]"
		source := ruleOf(topology, "over: "+group+", when: a.ch == b.ch")
		s := coretest.NewStory(t, source)
		s.Rig = coretest.NewRig(t, source, core.Config{LargeGroup: 1})
		s.Send("a", 0, 1)
		s.Send("b", 0, 1)
		beat(s, 100, "a", "b")
		s.SetRules(ruleOf(topology, "over: "+group+", when: a.ch == b.ch + 1"), label(500))
		for at := int64(600); at < 4000; at += 700 {
			beat(s, at, "a", "b")
		}
		own := slices.DeleteFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Quiet })
		if len(own) < 2 || own[1].Status != verdict.Clear || own[1].From != label(500) {
			t.Errorf("%s: %v", group, spellAll(own))
		}
	}
}
