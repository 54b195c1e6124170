package core_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// randomRules has every kind of rule, each in one of a few forms.
func randomRules(rng *rand.Rand) string {
	pick := func(forms ...string) string { return forms[rng.IntN(len(forms))] }
	lasts := func() string { return pick("", "", "for: 0s, ", "for: 30ms, ") }
	return fmt.Sprintf(`epsilon: %s
topology: %s
rules:
  - {name: edge, over: neighbours, when: a.ch == b.ch}
  - {name: lasting, over: neighbours, for: 20ms, when: a.ch == b.ch}
  - {name: listed, over: pairs, processes: %s, when: a.ch == b.ch}
  - {name: group, over: pairs, processes: %s, %swhen: a.ch == b.ch}
  - {name: every, over: all, processes: %s, when: p.ch != 2}
  - {name: count, over: all, processes: [p*], at_least: 3, %swhen: p.ch == 1}
`, pick("5ms", "5ms", "5ms", "8ms"), pick("[[p0, p1], [p1, p2], [p2, p3]]", "[[p1, p0], [p0, p4], [p2, p3]]", "[[p0, p1], [p4, p5]]"),
		pick("[p0, p1, p2]", "[p0, p1, p2, p3]", "[p1, p2]"), pick("[p*]", "[p*]", "[p1*, p2*, p3*]"), lasts(), pick("[p0, p1]", "[p*]"), lasts())
}

// call is one input of a judge.
type call func(*coretest.Rig)

// randomCalls returns the first rules and the inputs of a shard in which processes talk, lag, leave and are sealed, while rules change and history expires.
// It also returns their events.
func randomCalls(t *testing.T, seed uint64) (source string, calls []call, sent []*event.Event) {
	rng := rand.New(rand.NewPCG(seed, 9))
	source = randomRules(rng)
	drafts, queues, now := coretest.NewStory(t, source), map[string][]*event.Event{}, int64(0)
	deliver := func(name string) {
		queue := queues[name]
		calls, queues[name] = append(calls, func(r *coretest.Rig) {
			for _, ev := range queue {
				r.Put(coretest.FrameOf(ev))
			}
		}), nil
	}
	for range 400 {
		pause := []int64{0, 1, 3, 10, 40, 700}[rng.IntN(6)]
		now += pause
		name, at := fmt.Sprint("p", rng.IntN(6)), label(now)
		calls = append(calls, func(r *coretest.Rig) { r.Tick(time.Duration(pause) * time.Millisecond) })
		var heard []*event.Event
		if len(sent) > 0 && rng.IntN(3) == 0 && sent[len(sent)-1].Process != name {
			heard = sent[len(sent)-1:]
		}
		ev := drafts.Draft(name, now, int64(rng.IntN(4)), heard...)
		sent, queues[name] = append(sent, ev), append(queues[name], ev)
		switch n := rng.IntN(100); {
		case n < 3:
			ev.Last = true
			drafts.Restart(name)
		case n < 6:
			deliver(name)
			drafts.Restart(name)
			calls = append(calls, func(r *coretest.Rig) { []func(string, int64){r.Seal, r.Leave}[n%2](name, at) })
		case n < 8:
			next, from := randomRules(rng), at+int64(rng.IntN(200)-100)*coretest.Ms
			calls = append(calls, func(r *coretest.Rig) { r.SetRules(next, from) })
		case n < 11:
			before := at - 10*int64(time.Second)
			if seed%4 >= 2 {
				// Only what is needed stays.
				before = at
			}
			for _, queue := range queues {
				if len(queue) > 0 && seed%2 == 0 {
					// As a shard does by refusing them, it saves no events that are too old. A copy may be.
					before = min(before, queue[0].Time-2*int64(time.Second))
				}
			}
			calls = append(calls, func(r *coretest.Rig) { r.Expire(before) })
		case n < 90 && (name != "p2" || n < 16):
			deliver(name)
		}
		steps := rng.IntN(4)
		calls = append(calls, func(r *coretest.Rig) { r.Steps(steps) })
	}
	for i := range 6 {
		deliver(fmt.Sprint("p", i))
	}
	return source, append(calls, (*coretest.Rig).Settle), sent
}

func spellAll(verdicts []verdict.Verdict) (all []string) {
	for _, v := range verdicts {
		all = append(all, coretest.Spell(v))
	}
	return all
}

func TestTheSameCallsGiveTheSameVerdictsAndCheckpoints(t *testing.T) {
	coretest.ForSeeds(t, func(t *testing.T, seed uint64) {
		source, calls, _ := randomCalls(t, seed)
		plain := coretest.NewRig(t, source, core.Config{PageEvents: 3, Keep: time.Hour})
		harsh := coretest.NewRig(t, source, core.Config{PageEvents: 3, Keep: -1, Cores: 3})
		for i, c := range calls {
			c(plain)
			c(harsh)
			if want, got := spellAll(plain.Verdicts), spellAll(harsh.Verdicts); !slices.Equal(want, got) {
				t.Fatalf("call %d gives\n%s\nand\n%s", i, strings.Join(want, "\n"), strings.Join(got, "\n"))
			}
			plain.Verdicts, harsh.Verdicts = nil, nil
			if i%13 == 0 {
				harsh.Progress()
				harsh.Wants()
				harsh.Needed()
				compareCheckpoints(t, i, plain.Checkpoint(nil), harsh.Checkpoint(nil))
				harsh.Restore()
			}
		}
	})
}

func compareCheckpoints(t *testing.T, call int, a, b []byte) {
	t.Helper()
	if bytes.Equal(a, b) {
		return
	}
	others, _ := core.Sections(b)
	sections, _ := core.Sections(a)
	for i, s := range sections {
		if i >= len(others) || !bytes.Equal(s.Data, others[i].Data) {
			t.Fatalf("after call %d, section %s differs", call, s.Name)
		}
	}
	t.Fatalf("after call %d, the sections differ", call)
}

func TestEachNameHasAnOrderAndNothingContradictsClear(t *testing.T) {
	coretest.ForSeeds(t, func(t *testing.T, seed uint64) {
		source, calls, _ := randomCalls(t, seed)
		r := coretest.NewRig(t, source, core.Config{PageEvents: 3})
		for _, c := range calls {
			c(r)
		}
		newest, spans := map[string]verdict.Verdict{}, map[string][]verdict.Verdict{}
		for _, v := range r.Verdicts {
			members := fmt.Sprint(slices.Sorted(slices.Values(v.Processes)))
			if before, known := newest[v.Rule+members]; known && (v.From < before.From || v.To > v.From && len(v.Intervals) == 0 && v.From < before.To) {
				t.Fatalf("%s %s: %s follows %s", v.Rule, members, coretest.Tell(v), coretest.Tell(before))
			}
			newest[v.Rule+members] = v
			if v.Status == verdict.Clear && v.From < v.To {
				spans[v.Rule+members] = append(spans[v.Rule+members], v)
			}
		}
		for _, v := range r.Verdicts {
			rule, _, _ := strings.Cut(v.Rule, verdict.Via)
			for _, span := range spans[rule+fmt.Sprint(slices.Sorted(slices.Values(v.Processes)))] {
				if v.Status == verdict.Violated && span.From < max(v.Until, v.From+1) && v.From < span.To {
					t.Fatalf("%s %v: %s until %d, but %s", v.Rule, v.Processes, coretest.Tell(v), (v.Until-coretest.T0)/coretest.Ms, coretest.Tell(span))
				}
			}
		}
	})
}

func TestNothingIsPublishedBeforeWhatProgressCalledDecided(t *testing.T) {
	coretest.ForSeeds(t, func(t *testing.T, seed uint64) {
		source, calls, _ := randomCalls(t, seed)
		r := coretest.NewRig(t, source, core.Config{PageEvents: 3})
		decided := int64(column.Dawn)
		for i, c := range calls {
			c(r)
			for _, v := range r.Verdicts {
				// A process that was unknown or away may still come, and a proof may follow its stretch's verdict.
				if v.Status == verdict.Violated && v.From < decided && (v.Rule == "edge" || v.Rule == "lasting" || v.Rule == "listed") {
					t.Fatalf("call %d: %s %v: %s, but %d was decided", i, v.Rule, v.Processes, coretest.Tell(v), (decided-coretest.T0)/coretest.Ms)
				}
			}
			r.Verdicts, decided = nil, r.Progress().Decided
		}
	})
}

func TestARestoreNamesWhatItLacks(t *testing.T) {
	s := coretest.NewStory(t, line)
	s.Send("a", 0, 1)
	s.SetRules(line, label(500))
	checkpoint, config := s.Checkpoint(nil), s.Config
	sections, err := core.Sections(checkpoint)
	var names []string
	for _, section := range sections {
		names = append(names, section.Name)
	}
	if err != nil || !slices.Equal(names, []string{"time", "rules", "answers", "circles", "processes", "rule/clash/0"}) {
		t.Errorf("%q, %v", names, err)
	}
	for n := range checkpoint {
		if _, err := core.Restore(config, checkpoint[:n]); err == nil {
			t.Fatalf("%d of %d bytes restore", n, len(checkpoint))
		}
	}
	config.Versions = nil
	if _, err := core.Restore(config, checkpoint); err == nil || !strings.Contains(err.Error(), "version 1 of the rules") {
		t.Error(err)
	}
}

func TestASilentProcessPinsOnlyItsPartnersHistory(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b], [b, c], [c, d]]", sameChannel))
	s.Send("a", 0, 1)
	for second := range int64(60) {
		for i, name := range []string{"b", "c", "d"} {
			s.Send(name, 1000*second, 2+int64(i))
		}
	}
	s.Send("b", 60_000, 1)
	s.Expire(label(50_000))
	p := s.Progress()
	for stream, frames := range s.History {
		if pinned := stream.Process <= "b"; pinned != (frames[0].Seq == 1) {
			t.Errorf("%s is kept from seq %d", stream.Process, frames[0].Seq)
		}
	}
	if p.Decided != label(0) {
		t.Errorf("decided up to %d", p.Decided)
	}
	s.Verdicts = nil
	s.Send("b", 60_100, 0)
	s.Send("a", 60_100, 0)
	expect(s, "clash ab", "clear 0-60000, proven 60000")
}

func TestALongStretchPinsNoHistory(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", "for: 1m, "+sameChannel))
	for second := range int64(62) {
		s.Send("a", 1000*second, 1)
		s.Send("b", 1000*second, 1)
		s.Expire(label(1000 * second))
	}
	if oldest := s.History[s.Verdicts[0].Intervals[0].Stream][0].Seq; oldest < 50 || s.Verdicts[0].Intervals[0].Seq != 1 {
		t.Errorf("history is kept from seq %d, for %+v", oldest, s.Verdicts)
	}
	expect(s, "clash ab", "proven 0")
}

func TestChurnTakesFlatMemory(t *testing.T) {
	s := coretest.NewStory(t, `epsilon: 5ms
rules:
  - {name: pair, over: pairs, processes: [w*], when: a.ch == b.ch}
  - {name: count, over: all, processes: [w*], at_least: 2, when: p.ch == 1}
`)
	var sizes []int
	for second := range int64(200) {
		name := fmt.Sprint("w", 1000+second)
		s.Save(coretest.FrameOf(s.Draft("w", 1000*second, 1)), coretest.FrameOf(s.Draft(name, 1000*second, 1+second%2)))
		s.Close(name, 1000*second+500)
		s.Pass(time.Second)
		s.Expire(label(1000 * (second - 10)))
		if gone := fmt.Sprint("w", 1000+second-20); !s.Forget(gone) || s.Forget(name) {
			t.Fatalf("%s is kept, or %s is forgotten", gone, name)
		}
		sizes = append(sizes, len(s.Checkpoint(nil)))
	}
	if early, late := slices.Max(sizes[40:60]), slices.Max(sizes[180:]); late > early*11/10 {
		t.Errorf("the checkpoint grows from %d to %d bytes", early, late)
	}
	found := 0
	for _, v := range s.Verdicts {
		if v.Rule == "pair" && v.Proven {
			found++
		}
	}
	if found < 100 {
		t.Errorf("%d violations", found)
	}
}

func TestWantsNamesTheRelayThatACandidateLacks(t *testing.T) {
	s := coretest.NewStory(t, line)
	s.Send("a", 0, 7)
	s.Send("b", 0, 2)
	relayed := s.Draft("r", 1, 0)
	s.Send("a", 20, 1)
	s.Send("b", 22, 7, relayed)
	beat(s, 100, "a", "b")
	if got := s.Wants().Lists; len(got) > 0 {
		t.Errorf("of its own relay: %+v", got)
	}
	// A split takes the relay away.
	s.Divide(core.Ownership{Elsewhere: func(process string) bool { return process == "r" }})
	for range 2 {
		if got := slices.Concat(s.Wants().Lists...); len(got) != 1 || got[0].Lacks != (event.Stamp{Stream: relayed.Stream, Seq: 1}) {
			t.Errorf("%+v", got)
		}
		s.Pass(5 * time.Second)
	}
	s.Pass(time.Hour)
	if got := s.Wants().Lists; len(got) > 0 {
		t.Errorf("after max_silence: %+v", got)
	}
}

func TestAJudgeThatStartsMidwayPublishesOnlyFromThere(t *testing.T) {
	s := coretest.NewStory(t, line)
	s.Rig = coretest.NewRig(t, line, core.Config{Midway: true, From: label(500)})
	s.Draft("a", 0, 3)
	s.Draft("b", 0, 3)
	s.Send("a", 100, 1)
	s.Send("b", 200, 1)
	s.Send("b", 300, 2)
	s.Send("b", 400, 1)
	s.Send("b", 600, 2)
	beat(s, 1100, "a", "b")
	expect(s, "clash ab", "proven 500, clear 600-1000")
}

func TestAMemberThatNeverBeginsNeitherPinsHistoryNorHidesADeadOnesNeed(t *testing.T) {
	for _, form := range []string{"over: pairs, when: a.ch == b.ch", "over: all, at_least: 2, when: p.ch == 1"} {
		for _, dies := range []bool{true, false} {
			s := coretest.NewStory(t, ruleOf("", "processes: [a, b, never], "+form))
			s.Send("a", 0, 1)
			for second := range int64(40) {
				s.Send("b", 1000*second, 1+min(second, 1))
				if !dies {
					s.Send("a", 1000*second, 0)
				}
				s.Pass(time.Second)
				s.Expire(label(1000 * (second - 10)))
			}
			if seq := s.History[event.Stream{Process: "b", Incarnation: 1}][0].Seq; dies != (seq == 1) {
				t.Errorf("%s, with a dead member = %t: b is kept from seq %d", form, dies, seq)
			}
			s.Send("a", 40_000, 0)
			s.Pass(2 * time.Second)
			if !slices.ContainsFunc(s.Verdicts, func(v verdict.Verdict) bool { return v.Status == verdict.Violated }) {
				t.Errorf("%s, with a dead member = %t: no violation", form, dies)
			}
		}
	}
}

func TestContestedTimeIsAGapEvenIfItWasJudged(t *testing.T) {
	s := coretest.NewStory(t, ruleOf("topology: [[a, b]]", sameChannel))
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	beat(s, 1500, "a", "b")
	s.Contest("a", label(700), label(1800))
	s.Restore()
	beat(s, 2500, "a", "b")
	got := timelines(s)
	if got["clash/via/a/contest-0-1 ab"] != "uncertain gap 700-1500 ended" || !strings.HasSuffix(got["clash ab"], "-1805, clear 1805-2000") {
		t.Errorf("%q", got)
	}
}

// half owns the pairs with an even or an odd sum of places, and every other rule over all.
func half(shard int) core.Ownership {
	place := func(process string) int32 { return int32(process[len(process)-1] % 2) }
	return core.Ownership{Shard: shard, Places: 2, Place: place, Owns: func(rule string, processes []string) bool {
		if processes == nil {
			return int(rule[0]/2)%2 == shard
		}
		return int(place(processes[0])+place(processes[1]))%2 == shard
	}}
}

func violations(verdicts []verdict.Verdict) (list []string) {
	for _, v := range verdicts {
		if v.Status == verdict.Violated {
			rule, _, _ := strings.Cut(v.Rule, verdict.Via)
			list = append(list, fmt.Sprint(rule, v.Processes, v.From, v.Proven))
		}
	}
	slices.Sort(list)
	return list
}

func unheard(t core.Term) bool { return t.Unheard > column.Dawn }

func TestTheHalvesOfADividedJudgePublishWhatTheWholeWould(t *testing.T) {
	coretest.ForSeeds(t, func(t *testing.T, seed uint64) {
		// The halves keep different histories, so they would differ on events that are too old.
		source, calls, _ := randomCalls(t, 2*seed)
		var lists [3][]verdict.Verdict
		var dates [3][]int64
		for shard := range lists {
			r := coretest.NewRig(t, source, core.Config{PageEvents: 3})
			for i, c := range calls {
				if i == len(calls)/2 {
					r.Verdicts = nil
				}
				if i == len(calls)/2 && shard < 2 {
					r.Config.Ownership = half(shard)
					r.Divide(r.Config.Ownership)
					r.Restore()
				}
				c(r)
				r.Settle()
				for terms := r.Survey(core.Query{Terms: true}).Terms; slices.ContainsFunc(terms, unheard); terms = r.Survey(core.Query{Terms: true}).Terms {
					// Each half has every process.
					r.Heard(terms)
					r.Settle()
				}
			}
			lists[shard], dates[shard] = r.Finish(), r.Dates
		}
		// Each dates a change by what it has judged itself, so they can be compared only until those dates differ.
		for i := range dates[2] {
			first, last := min(dates[0][i], dates[1][i], dates[2][i]), max(dates[0][i], dates[1][i], dates[2][i])
			for shard := 0; first < last && shard < len(lists); shard++ {
				lists[shard] = slices.DeleteFunc(lists[shard], func(v verdict.Verdict) bool { return v.From > first-int64(time.Second) })
			}
		}
		if want, got := violations(lists[2]), violations(slices.Concat(lists[0], lists[1])); !slices.Equal(want, got) {
			t.Errorf("only the whole: %q\nonly the halves: %q", coretest.Without(want, got), coretest.Without(got, want))
		}
	})
}
