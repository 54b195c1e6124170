package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// forms has a rule of each kind over a and b, which both violate by taking channel 7.
var forms = map[string]string{
	"pair":  "over: pairs, processes: [a, b], when: a.ch == b.ch",
	"all":   "over: all, processes: [a, b], when: p.ch == 7",
	"count": "over: all, processes: [a, b], at_least: 2, when: p.ch == 7",
}

func storyOf(t *testing.T, form string, config core.Config) *coretest.Story {
	source := "epsilon: 5ms\nrules: [{name: r, " + form + "}]"
	s := coretest.NewStory(t, source)
	s.Rig = coretest.NewRig(t, source, config)
	put(s, s.Draft("a", 0, 1), s.Draft("b", 0, 2))
	return s
}

func put(s *coretest.Story, events ...*event.Event) {
	for _, ev := range events {
		s.Put(coretest.FrameOf(ev))
	}
}

// takeOver has b take channel 7 at a time, 2 ms after a has left it, and on word from a relay.
func takeOver(s *coretest.Story, at int64, heard *event.Event) {
	put(s, s.Draft("a", at-10, 7), s.Draft("a", at-2, 1), s.Draft("b", at, 7, heard), s.Draft("b", at+4, 2))
}

func passSeconds(s *coretest.Story, n int) {
	for range n {
		s.Pass(time.Second)
	}
}

// violationsOf lists them like "r/via/q 100".
func violationsOf(s *coretest.Story) (told []string) {
	for _, v := range s.Verdicts {
		if v.Status == verdict.Violated {
			told = append(told, fmt.Sprint(v.Rule, " ", (v.From-coretest.T0)/coretest.Ms))
		}
	}
	return told
}

func TestAnyNumberOfCandidatesWaitForARelayInAFewBytesEach(t *testing.T) {
	t.Parallel()
	for name, turns := range map[string]int64{"pair": 70_000, "all": 1000, "count": 1000} {
		s := storyOf(t, forms[name], core.Config{})
		var relayed []*event.Event
		for at := int64(40); at <= 40*turns; at += 40 {
			relayed = append(relayed, s.Draft("q", at-1, 0))
			takeOver(s, at, relayed[len(relayed)-1])
		}
		beat(s, 40*turns+1000, "a", "b")
		passSeconds(s, 8)
		held := len(s.Checkpoint(nil))
		put(s, relayed...)
		passSeconds(s, 2)
		late := violationsOf(s)
		if len(late) != int(turns) || late[len(late)-1] != fmt.Sprint("r/via/q ", 40*turns) {
			t.Errorf("%s: %d of %d violations are reported", name, len(late), turns)
		}
		if each := (held - len(s.Checkpoint(nil))) / int(turns); each > 20 {
			t.Errorf("%s: a candidate takes %d bytes", name, each)
		}
	}
}

func TestACandidateThatIsStuckHoldsUpNoLaterOneOfItsRelay(t *testing.T) {
	t.Parallel()
	for name, form := range forms {
		for _, lasts := range []string{"", ", for: 0s"} {
			// Some of the stuck ones are packed, and so is the first that is ready.
			for _, stuck := range []int64{1, 40} {
				s := storyOf(t, form+lasts, core.Config{})
				for n := range stuck {
					never := &event.Event{Stream: event.Stream{Process: "q", Incarnation: 1}, Seq: 1_000_000, HLC: event.HLC{L: label(100*n + 99)}}
					takeOver(s, 100*n+100, never)
				}
				relayed := s.Draft("q", 4999, 0)
				takeOver(s, 5000, relayed)
				beat(s, 6000, "a", "b")
				passSeconds(s, 8)
				put(s, relayed)
				if passSeconds(s, 3); !slices.Equal(violationsOf(s), []string{"r/via/q 5000"}) {
					t.Errorf("%s%s, behind %d: %q", name, lasts, stuck, violationsOf(s))
				}
			}
		}
	}
}

// a goes from one matching state to another, and tells b through the relay. Only its second state meets b's, for 4 ms.
func TestAStretchKeepsEveryWitnessForItsRelay(t *testing.T) {
	t.Parallel()
	const form = "over: pairs, processes: [a, b], when: a.ch >= 7 && b.ch >= 7, for: "
	for length, want := range map[string][]string{"3ms": {"r/via/q 125"}, "40ms": nil} {
		s := storyOf(t, form+length, core.Config{})
		put(s, s.Draft("a", 100, 7))
		// The relay is an hour fast, so HLCs settle nothing.
		relayed := []*event.Event{s.Draft("q", 3_600_000, 0)}
		second := s.Draft("a", 122, 8)
		relayed = append(relayed, s.Draft("q", 3_600_024, 0, second))
		put(s, second, s.Draft("b", 125, 7, relayed[1]), s.Draft("a", 129, 1), s.Draft("b", 180, 2))
		beat(s, 1000, "a", "b")
		passSeconds(s, 8)
		put(s, relayed...)
		if passSeconds(s, 1); !slices.Equal(violationsOf(s), want) {
			t.Errorf("for %s: %q, want %q", length, violationsOf(s), want)
		}
	}
}

// The members fall silent within two epsilons of the first stretch's end.
func TestAStretchIsPublishedThoughTheOneBeforeItMayGoOn(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"pair", "all"} {
		source := "epsilon: 500ms\nrules: [{name: r, for: 30ms, " + forms[name] + "}]"
		s := coretest.NewStory(t, source)
		for _, ev := range []*event.Event{
			s.Draft("a", 0, 1), s.Draft("b", 0, 7), s.Draft("a", 2000, 7), s.Draft("a", 3500, 1), s.Draft("a", 3550, 7), s.Draft("a", 3670, 0), s.Draft("b", 3670, 0),
		} {
			ev.Measured.N, ev.Measured.Bounds[0] = 1, event.Bound{Ref: 1, Range: event.Range{Lo: -100_000, Hi: 100_000}}
			s.Save(coretest.FrameOf(ev))
		}
		if passSeconds(s, 9); !slices.Equal(violationsOf(s), []string{"r 2000", "r 3550"}) {
			t.Errorf("%s: %q", name, violationsOf(s))
		}
	}
}

func yesUnlessDead(leg cause.Leg) cause.Answer {
	if dead := leg.Stamps[0]; dead.Process == "dead" {
		return cause.Answer{Question: leg.Question, Missing: dead, Awaited: true}
	}
	return cause.Answer{Question: leg.Question, Yes: true}
}

// Each handover is clean, and the relay's home takes 20 ms to say so. The first goes through a relay that has died.
func TestEveryKindOfRuleAsksItsQuestionsInBatches(t *testing.T) {
	t.Parallel()
	const turns = 2000
	for name, form := range forms {
		for _, lasts := range []string{"", ", for: 1ms"} {
			var asked []cause.Leg
			config := core.Config{Ask: func(legs []cause.Leg) { asked = append(asked, legs...) }}
			config.Elsewhere = func(process string) bool { return process == "q" || process == "dead" }
			s := storyOf(t, form+lasts, config)
			takeOver(s, 20, s.Draft("dead", 19, 0))
			for at := int64(40); at <= 20*turns; at += 20 {
				takeOver(s, at, s.Draft("q", at-1, 0))
			}
			beat(s, 20*turns+1000, "a", "b")
			for range 500 {
				for _, leg := range asked {
					s.Answer([]cause.Answer{yesUnlessDead(leg)})
				}
				asked = nil
				s.Tick(20 * time.Millisecond)
				s.Settle()
			}
			var blamed []string
			for _, v := range s.Verdicts {
				if v.Status != verdict.Clear && v.Message != "dead" {
					blamed = append(blamed, coretest.Tell(v))
				}
			}
			if last := s.Verdicts[len(s.Verdicts)-1]; len(blamed) > 0 || last.To < coretest.T0+20*turns*coretest.Ms {
				t.Errorf("%s%s has come to %s, with %d handovers in doubt: %.80s", name, lasts, coretest.Tell(last), len(blamed), strings.Join(blamed, ", "))
			}
		}
	}
}
