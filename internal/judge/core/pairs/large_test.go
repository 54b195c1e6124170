package pairs_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// hall is a story of a large group, in which each member begins with a channel of its own.
type hall struct {
	*coretest.Story
	names []string
	// groups counts the sweeps, whose spans are not spelt out.
	groups int
}

func groupOf(processes, when string) string {
	return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: [%s], when: '%s'}\n", processes, when)
}

func newHall(t *testing.T, members int, processes, when string) *hall {
	h := &hall{}
	for i := range members {
		h.names = append(h.names, fmt.Sprint("w", i))
	}
	h.Story = coretest.NewStory(t, groupOf(strings.ReplaceAll(processes, "LISTED", strings.Join(h.names, ", ")), when))
	h.Config.EmitGroup = func(*verdict.GroupClear) { h.groups++ }
	h.Restore()
	h.each(h.names, 0, func(i int, ev *event.Event) { *ev = *h.withChannel(ev, int64(i+1)) })
	return h
}

func (*hall) withChannel(ev *event.Event, channel int64) *event.Event {
	ev.HasState = true
	ev.State, _ = event.NewState(event.Field{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(channel)}})
	return ev
}

// each saves, all at once, a heartbeat of some members, which edit may change.
func (h *hall) each(names []string, at int64, edit func(i int, ev *event.Event)) {
	h.Helper()
	var frames []event.Frame
	for i, name := range names {
		ev := h.Draft(name, at, 0)
		if edit != nil {
			edit(i, ev)
		}
		frames = append(frames, coretest.FrameOf(ev))
	}
	h.Save(frames...)
}

// beat has all the members send a heartbeat each second.
func (h *hall) beat(from, to int64) {
	for at := from; at <= to; at += 1000 {
		h.each(h.names, at, nil)
		h.Pass(time.Second)
	}
}

func TestASilentMemberDelaysOnlyItsOwnPairs(t *testing.T) {
	h := newHall(t, 100, "w*", "a.ch == b.ch")
	h.Send("w1", 100, 500)
	h.Send("w2", 120, 500)
	h.Send("w3", 130, 1)
	h.each(h.names[1:4], 150, nil)
	h.Expect("clash w1w2 clear 0-120", "clash w1w2 proven 120")
	h.Pass(time.Minute)
	h.Expect()
	h.Send("w0", 150, 0)
	h.Expect("clash w0w3 clear 0-130", "clash w0w3 proven 130")
}

// Half of a group is in trouble from 1.1 s to 3.1 s. Judged pair by pair, that would be some 100,000 verdicts.
func TestMembersInTroubleTogetherCostByTheirNumber(t *testing.T) {
	const members, equal = 300, "a.ch == b.ch"
	newRun := func(h *hall, names []string, at int64) {
		for _, name := range names {
			h.Restart(name)
		}
		h.each(names, at, func(i int, ev *event.Event) { h.withChannel(ev, int64(i+1)) })
	}
	sealed := func(h *hall, names []string) {
		for _, name := range names {
			h.Seal(name, t0+2000*ms)
		}
	}
	withState := func(field event.Field) func(*hall, []string) {
		return func(h *hall, names []string) {
			h.each(names, 1100, func(_ int, ev *event.Event) {
				ev.HasState = true
				ev.State, _ = event.NewState(field)
			})
			h.each(names, 3100, func(i int, ev *event.Event) { h.withChannel(ev, int64(i+1)) })
		}
	}
	for name, c := range map[string]struct {
		processes, when string
		reason          verdict.Reason
		befall          func(h *hall, names []string)
	}{
		"crashes":        {"w*", equal, verdict.Gap, func(h *hall, names []string) { newRun(h, names, 3100) }},
		"listed crashes": {"LISTED, x*", equal, verdict.Gap, func(h *hall, names []string) { newRun(h, names, 3100) }},
		"seals": {"LISTED, x*", equal, verdict.Gap, func(h *hall, names []string) {
			sealed(h, names)
			h.Pass(time.Hour)
			newRun(h, names, 3100)
		}},
		"seals at a change of the rule": {"LISTED", equal, verdict.Gap, func(h *hall, names []string) {
			sealed(h, names)
			h.SetRules(groupOf(strings.Join(h.names, ", "), equal+" && a.ch > 0"), t0+1500*ms)
			newRun(h, names, 3100)
		}},
		"a missing field":             {"w*", equal, verdict.Error, withState(event.Field{Name: "other", Value: event.Value{Kind: event.Int}})},
		"a missing field under an ||": {"w*", equal + " || a.ch == -b.ch", verdict.Error, withState(event.Field{Name: "other", Value: event.Value{Kind: event.Int}})},
		"text for a number":           {"w*", "math.abs(a.ch - b.ch) < 1", verdict.Error, withState(event.Field{Name: "ch", Value: event.Value{Kind: event.String, Text: "x"}})},
		"clocks that step": {"w*", equal, verdict.Skew, func(h *hall, names []string) {
			h.each(names, 1100, nil)
			h.each(names, 2100, func(_ int, ev *event.Event) { ev.Step = 900 * ms })
			h.each(names, 3100, func(_ int, ev *event.Event) { ev.Step = -900 * ms })
		}},
		"messages from a fast clock": {"w*", equal, verdict.Skew, func(h *hall, names []string) {
			fast := h.Draft("stranger", 60_000, 1)
			h.Save(coretest.FrameOf(fast))
			var frames []event.Frame
			for _, name := range names {
				frames = append(frames, coretest.FrameOf(h.Draft(name, 1100, 0, fast)))
			}
			h.Save(frames...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHall(t, members, c.processes, c.when)
			h.beat(1050, 1050)
			troubled := h.names[:members/2-1]
			c.befall(h, troubled)
			h.beat(3200, 5200)
			told := map[string]bool{}
			for _, v := range h.Verdicts {
				if !verdict.IsMember(v.Rule, v.Processes) || v.Reason != c.reason || !slices.Contains(troubled, v.Processes[0]) {
					t.Fatalf("one of %d verdicts is %s", len(h.Verdicts), describe(v))
				}
				told[v.Processes[0]] = true
			}
			if len(told) != len(troubled) || len(h.Verdicts) > 6*len(troubled) {
				t.Errorf("%d verdicts name %d members", len(h.Verdicts), len(told))
			}
		})
	}
}

func TestAJoinerIsSearchedOnlyWithThoseThatItMayMatch(t *testing.T) {
	h := newHall(t, 500, "w*", "a.ch == b.ch")
	h.beat(1000, 3000)
	h.Send("w-new", 2500, 7)
	h.Send("w-new", 3000, 0)
	h.Expect("clash w-neww6 proven 2500")
}

func TestAJoinerIsJudgedAgainstThoseThatLeftLongBefore(t *testing.T) {
	h := newHall(t, 100, "w*", "a.ch == b.ch")
	h.Close("w6", 500)
	h.names = slices.Delete(h.names, 6, 7)
	h.beat(1000, 30_000)
	h.Send("w-late", 100, 7)
	h.Send("w-late", 1100, 0)
	if got := violations(h.Verdicts); len(got) != 1 || !strings.Contains(got[0], "[w-late w6]") {
		t.Errorf("the violations are %q", got)
	}
}

func TestTimeThatIsForgottenIsNotClear(t *testing.T) {
	s := coretest.NewStory(t, groupOf("w*", "a.ch == b.ch"))
	s.Send("w0", 0, 1)
	s.Send("w1", 0, 2)
	s.Close("w1", 500)
	for at := int64(1100); at < 20_000; at += 1000 {
		s.Send("w0", at, 0)
		s.Pass(time.Second)
		s.Expire(t0 + (at-10_000)*ms)
	}
	if !s.Forget("w1") {
		t.Fatal("a member that left is still held")
	}
	s.Verdicts = nil
	s.Send("w2", 100, 2)
	s.Send("w2", 19_100, 0)
	for _, v := range s.Verdicts {
		if v.Status == verdict.Clear && v.From < t0+9000*ms {
			t.Errorf("%s, though a partner of that time is gone", describe(v))
		}
	}
	if len(s.Verdicts) == 0 {
		t.Error("the time that is kept has no verdict")
	}
}

func TestANewVersionOfAGroupKnowsWhatEndedJustBeforeIt(t *testing.T) {
	s := coretest.NewStory(t, groupOf("w*", "a.ch == b.ch"))
	s.Send("w0", 0, 1)
	s.Send("w1", 0, 2)
	s.SetRules(groupOf("w*", "a.ch == b.ch && a.ch > 0"), t0+8*ms)
	s.Send("w0", 6, 3)
	s.Send("w0", 100, 0)
	s.Send("w1", 7, 0)
	s.Send("w1", 8, 0)
	s.Send("w1", 9, 1)
	s.Send("w1", 100, 0)
	if got := violations(s.Finish()); len(got) != 1 {
		t.Errorf("the violations are %q", got)
	}
}

// No index serves the condition, so every two states have the same key.
func TestIdlePairsAreNotSearchedAgain(t *testing.T) {
	const members = 200
	h := newHall(t, members, "w*", "a.ch > b.ch + 1000")
	h.beat(1000, 2000)
	before := h.Work().Hits
	h.each(h.names, 2100, nil)
	h.each(h.names, 2200, func(i int, ev *event.Event) {
		if i == 0 {
			h.withChannel(ev, 1002)
		}
	})
	h.each(h.names[1:], 2300, nil)
	h.each(h.names[:1], 2300, func(_ int, ev *event.Event) { h.withChannel(ev, 1003) })
	h.each(h.names, 2400, nil)
	if work := h.Work().Hits - before; work > 20*members {
		t.Errorf("two changes among %d members took %d searches and hits", members, work)
	}
	if !slices.ContainsFunc(h.Verdicts, func(v verdict.Verdict) bool { return v.Proven && v.From == t0+2300*ms }) {
		t.Errorf("the change of w0 is not found: %v", h.Verdicts)
	}
}

// In an outage, or at a lone node, bounds can be wider than any search.
func TestWideBoundsAloneTroubleNoMember(t *testing.T) {
	h := newHall(t, 70, "w*", "a.ch == b.ch")
	for at := int64(1000); at <= 4000; at += 1000 {
		h.each(h.names, at, func(_ int, ev *event.Event) {
			ev.Measured.N = 2
			ev.Measured.Bounds[0] = event.Bound{Ref: event.CarriedRef, Range: event.Range{Lo: -ms / 10, Hi: ms / 10}}
			ev.Measured.Bounds[1] = event.Bound{Ref: 1, Range: event.Range{Lo: -2000 * ms, Hi: 2000 * ms}}
		})
		h.Pass(time.Second)
	}
	h.Expect()
}

func TestAQuietPairEndsThoughTheMemberThatStaysClosesInTheSameSecond(t *testing.T) {
	h := &hall{Story: coretest.NewStory(t, groupOf("w0, w1, w*", "a.ch == b.ch")), names: []string{"w0", "w1", "w2"}}
	h.each(h.names, 0, func(i int, ev *event.Event) { h.withChannel(ev, int64(i+1)) })
	h.beat(1100, 2100)
	h.Close("w2", 2700)
	h.Close("w0", 2900)
	h.Close("w1", 2900)
	for range 10 {
		h.Pass(time.Second)
	}
	if !slices.ContainsFunc(h.Verdicts, func(v verdict.Verdict) bool { return v.Ended && v.To == t0+2700*ms && v.Processes[0] == "w0" }) {
		t.Errorf("the pair of w0 and w2 does not end: %v", describe(h.Verdicts[len(h.Verdicts)-1]))
	}
}

func TestALargeGroupsStretchIsPublishedAsSoonAsItIsLong(t *testing.T) {
	for _, when := range []string{"a.ch == b.ch", "a.ch + b.ch == 2"} {
		h := newHall(t, 70, "LISTED", when+"', for: '300ms")
		h.Send("w1", 100, 1)
		for at := int64(150); at <= 450; at += 50 {
			h.each(h.names, at, func(int, *event.Event) {})
			h.Pass(50 * time.Millisecond)
		}
		if !slices.ContainsFunc(h.Verdicts, func(v verdict.Verdict) bool { return v.Proven }) {
			t.Errorf("%s has no verdict yet", when)
		}
	}
}
