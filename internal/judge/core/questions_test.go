package core_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// ownedBy is the share of a judge that has only the processes whose names begin with a letter.
func ownedBy(letter byte) core.Config {
	foreign := func(process string) bool { return process[0] != letter }
	return core.Config{PageEvents: 3, Keep: -1, Ownership: core.Ownership{Elsewhere: foreign, Copied: foreign}}
}

// answer takes a leg's stamps to their homes one by one, until none is left.
func answer(t *testing.T, homes map[byte]*coretest.Rig, leg cause.Leg) cause.Answer {
	t.Helper()
	a := cause.Answer{Question: leg.Question}
	for i, stamps := 0, slices.Clone(leg.Stamps); i < len(stamps) && !a.Yes; i++ {
		trails, err := homes[stamps[i].Process[0]].Trace([]cause.Leg{{Question: leg.Question, Stamps: stamps[i : i+1], Start: leg.Start}})
		if err != nil {
			t.Fatal(err)
		}
		a.Yes, leg.Start, a.Reached = trails[0].Yes, trails[0].Start, append(a.Reached, trails[0].Reached...)
		for _, s := range trails[0].Unsaved {
			covers := func(c event.Stamp) bool { return c.Stream == s.Stream && c.Seq >= s.Seq && !s.Full }
			if !slices.Contains(stamps, s) && !slices.ContainsFunc(leg.Covered, covers) {
				stamps = append(stamps, s)
			}
		}
		for _, s := range trails[0].Lost {
			a.Missing = s
		}
	}
	decoded, err := cause.DecodeAnswers(cause.EncodeAnswers([]cause.Answer{a}))
	if err != nil {
		t.Fatal(err)
	}
	return decoded[0]
}

// chatter has members and relays talk, with readings so close that only messages order them. With an even seed, the stamps are full.
func chatter(t *testing.T, source string, seed uint64) (sent []*event.Event) {
	t.Helper()
	rng, drafts := rand.New(rand.NewPCG(seed, 3)), coretest.NewStory(t, source)
	names := []string{"p0", "p1", "p2", "q0", "q1", "r0", "r1"}
	for i := range 400 {
		name, heard := names[rng.IntN(len(names))], []*event.Event(nil)
		if from := len(sent) - 1 - rng.IntN(3); from >= 0 && sent[from].Process != name {
			heard = []*event.Event{sent[from]}
		}
		ev := drafts.Draft(name, int64(i/3), int64(1+rng.IntN(2)), heard...)
		if len(heard) > 0 && seed%2 == 0 {
			ev.Received[0].Full, ev.Received[0].Time, ev.Received[0].HLC = true, heard[0].Time, heard[0].HLC
		}
		sent = append(sent, ev)
	}
	for _, name := range names {
		sent = append(sent, drafts.Draft(name, 3000, 3+int64(len(sent))))
	}
	return sent
}

func TestAskingOtherJudgesGivesTheVerdictsOfOneThatHasEverything(t *testing.T) {
	const source = `epsilon: 5ms
topology: [[p0, p1], [p1, p2]]
rules:
  - {name: edge, over: neighbours, when: a.ch == b.ch}
  - {name: lasting, over: neighbours, for: 3ms, when: a.ch == b.ch}
  - {name: every, over: all, processes: [p0, p1, p2], when: p.ch == 1}
  - {name: count, over: all, processes: [p0, p1, p2], at_least: 2, when: p.ch == 2}
`
	coretest.ForSeeds(t, func(t *testing.T, seed uint64) {
		var raised []cause.Leg
		config := ownedBy('p')
		config.Ask = func(legs []cause.Leg) { raised = append(raised, legs...) }
		whole, asker := coretest.NewRig(t, source, core.Config{PageEvents: 3}), coretest.NewRig(t, source, config)
		homes := map[byte]*coretest.Rig{'p': asker, 'q': coretest.NewRig(t, source, ownedBy('q')), 'r': coretest.NewRig(t, source, ownedBy('r'))}
		for _, ev := range chatter(t, source, seed) {
			whole.Put(coretest.FrameOf(ev))
			homes[ev.Process[0]].Put(coretest.FrameOf(ev))
		}
		whole.Settle()
		asked := 0
		for asker.Settle(); len(asker.Wants().Lists) > 0; asker.Settle() {
			if seed%3 == 0 {
				// A new leader has heard of none of them.
				raised = nil
			}
			for _, w := range slices.Concat(asker.Wants().Lists...) {
				if !slices.ContainsFunc(raised, func(l cause.Leg) bool { return l.Question == *w.Question }) {
					raised = append(raised, cause.Leg{Question: *w.Question, Stamps: []event.Stamp{w.To}})
				}
			}
			for _, leg := range raised {
				asker.Answer([]cause.Answer{answer(t, homes, leg)})
			}
			if asked, raised = asked+len(raised), nil; asked%4 == 0 {
				asker.Restore()
			}
		}
		// A count may cite other members, if their answers come first. Its spans show that it covers the same time.
		cited := func(v verdict.Verdict) bool { return v.Rule == "count" && v.Status == verdict.Violated }
		want, got := spellAll(slices.DeleteFunc(whole.Finish(), cited)), spellAll(slices.DeleteFunc(asker.Finish(), cited))
		if extra, lacking := coretest.Without(got, want), coretest.Without(want, got); len(extra)+len(lacking) > 0 || asked == 0 {
			t.Errorf("after %d questions, it has\n%q\nin place of\n%q", asked, extra, lacking)
		}
	})
}

func TestAPairAsksAllItsQuestionsAtOnceAndNamesTheRelayThatIsAwaited(t *testing.T) {
	s := coretest.NewStory(t, line)
	s.Config.Elsewhere = func(process string) bool { return process == "r" || process == "silent" }
	s.Send("a", 0, 1)
	s.Send("b", 0, 2)
	for _, at := range []int64{20, 40, 60} {
		s.Send("a", at-10, 7)
		s.Send("a", at, 1)
		s.Send("b", at+2, 7, s.Draft("r", at+1, 0))
		s.Send("b", at+3, 2)
	}
	beat(s, 100, "a", "b")
	wants := slices.Concat(s.Wants().Lists...)
	if len(wants) != 3 {
		t.Fatalf("it wants %+v", wants)
	}
	silent := event.Stamp{Stream: event.Stream{Process: "silent", Incarnation: 1}, Seq: 9}
	s.Answer([]cause.Answer{{Question: *wants[0].Question, Missing: silent, Awaited: true}, {Question: *wants[1].Question, Yes: true}, {Question: *wants[2].Question}})
	told := func() (all []string) {
		for _, v := range s.Verdicts {
			if v.Status != verdict.Clear && len(v.Intervals) > 0 {
				all = append(all, fmt.Sprint(v.Rule, " ", v.Status, " ", (v.From-coretest.T0)/coretest.Ms, " ", v.Message))
			}
		}
		return all
	}
	// The answers outlast the wait before them.
	for range 6 {
		s.Pass(time.Second)
		s.Restore()
	}
	wants = slices.Concat(s.Wants().Lists...)
	if len(wants) != 1 || wants[0].Lacks != silent {
		t.Fatalf("it then wants %+v", wants)
	}
	s.Answer([]cause.Answer{{Question: *wants[0].Question}})
	s.Settle()
	if want := []string{"clash uncertain 22 silent", "clash violated 62 ", "clash/via/silent violated 22 "}; !slices.Equal(told(), want) || len(s.Wants().Lists) > 0 {
		t.Errorf("it has published %q", told())
	}
	s.Pass(2 * time.Second)
	if sections, _ := core.Sections(s.Checkpoint(nil)); !slices.ContainsFunc(sections, func(s core.Section) bool { return s.Name == "answers" && len(s.Data) <= 2 }) {
		t.Error("it keeps the answers")
	}
}

// The walk leaves by r, and comes back to a relay of the judge's own, which is late.
func TestAQuestionIsAskedAgainOnceTheOwnRelayThatItAwaitedHasCome(t *testing.T) {
	s := coretest.NewStory(t, line)
	s.Config.Elsewhere = func(process string) bool { return process == "r" }
	s.Send("a", 10, 7)
	s.Send("b", 0, 2)
	s.Send("a", 20, 1)
	own := s.Draft("own", 21, 0)
	s.Send("b", 22, 7, s.Draft("r", 21, 0, own))
	beat(s, 100, "a", "b")
	question := *s.Wants().Lists[0][0].Question
	s.Answer([]cause.Answer{{Question: question, Missing: event.Stamp{Stream: own.Stream, Seq: own.Seq}, Awaited: true}})
	s.Settle()
	s.Save(coretest.FrameOf(own))
	s.Restore()
	if wants := slices.Concat(s.Wants().Lists...); len(wants) != 1 || *wants[0].Question != question {
		t.Fatalf("it wants %+v", wants)
	}
	s.Answer([]cause.Answer{{Question: question}})
	s.Settle()
	s.Expect("clash ab clear 10-22", "clash ab possible 22")
}

// The first run of r died with its stamp unsaved. Its second is late, which is no fault of the first's.
func TestARelaysEndedRunHoldsUpNoLateViolation(t *testing.T) {
	s := coretest.NewStory(t, line)
	s.Send("a", 10, 7)
	s.Send("b", 0, 2)
	s.Send("a", 20, 1)
	s.Send("b", 22, 7, s.Draft("r", 21, 0))
	s.Send("b", 23, 2)
	s.Send("a", 50, 7)
	s.Send("a", 60, 1)
	s.Restart("r")
	late := s.Draft("r", 61, 0)
	s.Send("b", 62, 7, late)
	beat(s, 100, "a", "b")
	s.Pass(6 * time.Second)
	s.Verdicts = nil
	s.Save(coretest.FrameOf(late))
	s.Pass(time.Second)
	s.Expect("clash/via/r ab possible 62")
}

// After an outage, a pair finds many candidates at once. Their relay is well, but its home answers only so many in a second.
func TestABacklogOfQuestionsDoubtsNoRelayThatIsWell(t *testing.T) {
	const candidates, answersInASecond = 600, 50
	s, asked := coretest.NewStory(t, line), 0
	s.Config.Elsewhere = func(process string) bool { return process == "r" }
	s.Config.Ask = func(legs []cause.Leg) { asked += len(legs) }
	s.Send("b", 0, 2)
	for at := int64(20); at <= 20*candidates; at += 20 {
		for _, ev := range []*event.Event{s.Draft("a", at-10, 7), s.Draft("a", at, 1), s.Draft("b", at+2, 7, s.Draft("r", at+1, 0)), s.Draft("b", at+3, 2)} {
			s.Put(coretest.FrameOf(ev))
		}
	}
	beat(s, 20*candidates+100, "a", "b")
	for i := 0; i < candidates && len(s.Wants().Lists) > 0; i++ {
		wants := slices.Concat(s.Wants().Lists...)
		for _, w := range wants[:min(len(wants), answersInASecond)] {
			s.Answer([]cause.Answer{{Question: *w.Question}})
		}
		s.Tick(time.Second)
		s.Settle()
	}
	violated, doubted := 0, 0
	for _, v := range s.Verdicts {
		if v.Status == verdict.Violated {
			violated++
		} else if v.Reason == verdict.Relay {
			doubted++
		}
	}
	if violated != candidates {
		t.Fatalf("it has reported %d of %d violations", violated, candidates)
	}
	if bug := knownbug.Open(t, "questions-outrun-answers"); doubted > 0 {
		bug.Shows("%d were first published as uncertain, and %d questions were asked", doubted, asked)
	}
}
