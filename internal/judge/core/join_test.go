package core_test

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// ferried is a story in which some events are saved by another judge first.
type ferried struct {
	*coretest.Story
	home *coretest.Rig
}

func newFerried(t *testing.T, source string) ferried {
	return ferried{coretest.NewStory(t, source), coretest.NewRig(t, source, core.Config{PageEvents: 1})}
}

// atHome saves an event only there, and returns the offer with which a copy would go on from it.
func (s ferried) atHome(ev *event.Event) core.Offer {
	f := coretest.FrameOf(ev)
	f.Measured.History = true
	offers := []core.Offer{{Frame: &f}}
	if s.home.Take(offers); offers[0].Err != nil {
		s.Fatal(offers[0].Err)
	}
	return core.Offer{Frame: &f, Memo: offers[0].Head.Memo()}
}

func (s ferried) take(o core.Offer) {
	s.Helper()
	offers := []core.Offer{o}
	if s.Take(offers); offers[0].Err != nil {
		s.Fatal(offers[0].Err)
	}
	s.History[o.Frame.Stream] = append(s.History[o.Frame.Stream], *o.Frame)
	s.Pass(0)
}

func TestACopyBeginsWithTheStateInForce(t *testing.T) {
	for since, want := range map[int64][]string{
		0:                             {"clash ab clear 300-500", "clash ab proven 500", "clash ab clear 600-1000"},
		coretest.T0 + 100*coretest.Ms: {"clash ab uncertain gap 100-305", "clash ab clear 305-500", "clash ab proven 500", "clash ab clear 600-1000"},
	} {
		s := newFerried(t, line)
		s.atHome(s.Draft("a", 0, 7))
		s.atHome(s.Draft("a", 300, 0))
		s.Send("b", 0, 2)
		s.Send("b", 500, 7)
		s.Send("b", 600, 2)
		s.Send("b", 1100, 0)
		o := s.atHome(s.Draft("a", 1100, 0))
		o.Since = since
		s.take(o)
		s.Expect(want...)
	}
}

func TestAHoleInACopyIsAGap(t *testing.T) {
	s := newFerried(t, line)
	s.take(s.atHome(s.Draft("a", 0, 1)))
	s.take(s.atHome(s.Draft("a", 100, 0)))
	s.atHome(s.Draft("a", 200, 2))
	s.atHome(s.Draft("a", 400, 7))
	s.Send("b", 0, 2)
	s.Send("b", 500, 7)
	s.Send("b", 600, 2)
	s.Send("b", 1100, 0)
	s.take(s.atHome(s.Draft("a", 1100, 0)))
	s.Expect("clash ab clear 0-95", "clash ab uncertain gap 95-405", "clash ab clear 405-500", "clash ab proven 500", "clash ab clear 600-1000")
}

func TestAMemberThatReturnedInAHoleHasAGapFromThen(t *testing.T) {
	s := newFerried(t, "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: ['*'], when: a.ch == b.ch}\n")
	s.take(s.atHome(s.Draft("a", 0, 1)))
	last := s.Draft("a", 100, 0)
	last.Last = true
	s.take(s.atHome(last))
	s.Restart("a")
	s.atHome(s.Draft("a", 300, 2))
	s.atHome(s.Draft("a", 400, 3))
	s.Send("b", 0, 2)
	s.Send("b", 1100, 0)
	o := s.atHome(s.Draft("a", 1100, 0))
	o.Since = coretest.T0 + 300*coretest.Ms
	s.take(o)
	s.Expect("clash ab clear 0-100", "clash ab uncertain gap 300-405", "clash ab clear 405-1000")
}

// The relay hears from a just after that has changed, and tells b. So the two states never met.
func TestAWalkIntoAHoleLacksItsRelay(t *testing.T) {
	for name, test := range map[string]struct {
		copied [4]bool
		want   []string
	}{
		"whole":                     {[4]bool{true, true, true, true}, []string{"clash ab clear 0-1000"}},
		"the hole is earlier":       {[4]bool{true, false, true, true}, []string{"clash ab clear 0-1000"}},
		"the chain is in the hole":  {[4]bool{true, true, false, true}, []string{"clash ab clear 0-22", "clash ab uncertain relay 22-22", "clash ab clear 22-1000"}},
		"the copy begins after all": {[4]bool{3: true}, []string{"clash ab clear 0-22", "clash ab uncertain relay 22-22", "clash ab clear 22-1000"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFerried(t, line)
			s.Send("a", 0, 7)
			s.Send("b", 0, 2)
			change := s.Draft("a", 20, 1)
			s.Save(coretest.FrameOf(change))
			relayed := []*event.Event{s.Draft("r", 1, 0), s.Draft("r", 10, 0), s.Draft("r", 21, 0, change), s.Draft("r", 30, 0)}
			for i, ev := range relayed {
				if o := s.atHome(ev); test.copied[i] {
					s.take(o)
				}
			}
			s.Send("b", 22, 7, relayed[2])
			s.Send("b", 40, 2)
			s.Send("a", 1100, 0)
			s.Send("b", 1100, 0)
			s.Pass(5 * time.Second)
			s.Expect(append(test.want, "clash ab clear 1000-1090")...)
		})
	}
}

func TestABadJoinChangesNothing(t *testing.T) {
	s := newFerried(t, line)
	first := s.atHome(s.Draft("a", 0, 1))
	s.take(first)
	skipped := s.atHome(s.Draft("a", 100, 0))
	good := s.atHome(s.Draft("a", 200, 2))
	cut, before := *good.Frame, s.Position("a")
	cut.Body = cut.Body[:len(cut.Body)-1]
	for i, o := range []core.Offer{first, {Frame: good.Frame, Memo: skipped.Memo}, {Frame: good.Frame, Memo: good.Memo[:9]}, {Frame: &cut, Memo: good.Memo}} {
		offers := []core.Offer{o}
		if s.Take(offers); offers[0].Err == nil || s.Position("a") != before {
			t.Errorf("offer %d gives %v", i, offers[0].Err)
		}
	}
}
