package shard

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// These tests run the sixth release's own machine, and hand its shard over to this build's judge.

var (
	storySeeds = flag.Uint64("upgrade-seeds", 8, "how many stories of each kind are upgraded")
	firstStory = flag.Uint64("upgrade-first", 0, "the seed of the first")
	showStory  = flag.Bool("upgrade-show", false, "print their verdicts")
)

// ledBySixth returns what the sixth release would have made of the member's senders, with a checkpoint after one entry.
func (m *member) ledBySixth(saveAt uint64) replay {
	twin := &member{TB: m.TB, Machine: m.Machine, index: m.index, log: &memoryLog{entries: maps.Clone(m.log.entries)}}
	for index, data := range twin.log.entries {
		if isBatch(m, data) {
			twin.log.entries[index] = nil
		}
	}
	return twin.replayOn(released.Sixth, replay{Leads: true, SaveAt: saveAt})
}

func isBatch(m *member, data []byte) bool {
	var d entry.Decoder
	m.must(d.Open(data))
	_, saves := d.Next().(*entry.Verdicts)
	return saves
}

// openKilled starts the member on the folder that another release has left.
func (m *member) openKilled(left replay) {
	m.Close()
	m.disk, m.log, m.saved, m.index = vfs.NewMem(1), &memoryLog{entries: maps.Clone(left.Entries)}, left.Saved, uint64(len(left.Entries))
	for name, content := range left.Files {
		m.must(vfs.WriteFile(m.disk, "d/"+name, content))
	}
	m.restart()
}

// passFromSixth has the sixth release lead the story so far, and be killed.
func (o *office) passFromSixth(uint64) {
	m := o.members[0]
	m.openKilled(m.ledBySixth(max(m.saved.Index, 1)))
	o.take(m.handover())
	if s := m.Succession(); s.Role != Judging {
		m.Fatalf("the judge has not taken over: %+v", s)
	}
}

// asSixth returns the verdicts that the sixth release gives for the member's log.
func (m *member) asSixth() []verdict.Verdict {
	reader := newBatchedMember(m.TB)
	reader.openKilled(m.ledBySixth(m.index))
	return reader.all()
}

func (m *member) all() (all []verdict.Verdict) {
	m.read(func(v *verdict.Verdict) { all = append(all, *v.Clone()) })
	return all
}

func baseRuleOf(v *verdict.Verdict) string {
	rule, _, _ := strings.Cut(v.Rule, verdict.Via)
	return rule
}

// reports counts how often each violation is published, under any name and group.
type reports map[string]struct {
	times, proofs int
	first         verdict.Verdict
}

func reportsIn(all []verdict.Verdict) reports {
	found := reports{}
	for _, v := range all {
		if v.Status != verdict.Violated || v.Extends() {
			continue
		}
		cited := []string{baseRuleOf(&v)}
		for _, in := range v.Intervals {
			cited = append(cited, fmt.Sprint(in.Process, "/", in.Incarnation, "/", in.Seq))
		}
		slices.Sort(cited[1:])
		name := strings.Join(cited, " ")
		n := found[name]
		if n.times == 0 {
			n.first = v
		}
		if n.times++; v.Proven {
			n.proofs++
		}
		found[name] = n
	}
	return found
}

// differences lists what an upgrade has done that neither judge does alone. A violation may come again with a proof.
// One that is covered need not have its own verdict.
func (got reports) differences(old, next reports, covered func(*verdict.Verdict) bool) (faults []string) {
	for name, n := range next {
		switch was, is := old[name], got[name]; {
		case is.times == 0 && covered(&n.first):
		case was.times > 0 && is.times == 0:
			faults = append(faults, "lost: "+name)
		case was.proofs > 0 && n.proofs > 0 && is.proofs == 0:
			faults = append(faults, "unproven: "+name)
		}
	}
	for name, is := range got {
		was, n := old[name], next[name]
		if is.proofs > max(was.proofs, n.proofs, 1) || is.times-is.proofs > max(was.times-was.proofs, n.times-n.proofs, 1) {
			faults = append(faults, "repeated: "+name)
		}
	}
	slices.Sort(faults)
	return faults
}

// coveredBy selects the witnesses whose time is violated in some verdicts, and a count's that are only possible.
// A judge that steps at other moments finds other members late, and so cites other witnesses of a count or a stretch.
func (s seededStory) coveredBy(all []verdict.Verdict) func(*verdict.Verdict) bool {
	return func(v *verdict.Verdict) bool {
		middle, stands := v.From+(past.CitedEnd(v)-v.From)/2, false
		for i := range all {
			switch o := &all[i]; {
			case !slices.Equal(o.Processes, v.Processes) || baseRuleOf(o) != baseRuleOf(v):
			case o.Late() && o.Status == verdict.Violated && past.Extent(o).Meets(past.Instant(middle)):
				return true
			case !o.Late() && o.From <= middle:
				stands = o.Status == verdict.Violated
			}
		}
		return stands || s.counts && !v.Proven
	}
}

func neverCovered(*verdict.Verdict) bool { return false }

var storyKinds = []string{"plain", "count", "for", "count for", "troubled"}

// seededStory is an execution under one kind of rule, with the check of its verdicts against true time.
type seededStory struct {
	*oracle.Execution
	seed          uint64
	counts, lasts bool
	source        string
	audit         func([]verdict.Verdict) []oracle.Finding
}

func newSeededStory(kind string, seed uint64) seededStory {
	f := oracle.Features{Processes: 3 + int(seed%3), Actions: 150, Bounds: oracle.Bounds(seed / 4 % 4), Wide: true, Restarts: seed%3 == 1}
	if kind == "troubled" {
		f.Processes, f.Hub, f.Lists, f.Links = 4+int(seed%4)*5, seed%5 == 4, seed%3 == 0, seed%4 == 2
		f.Unsteady, f.Ends, f.Errors, f.BadClock = seed%7 == 3, seed%6 == 1, seed%5 == 0, seed%2 == 1
	}
	x := oracle.Generate(seed, f).Run()
	x.Sealed, x.Doubting = true, true
	s := seededStory{x, seed, strings.HasPrefix(kind, "count"), strings.HasSuffix(kind, "for"), string(x.Rules()), func(all []verdict.Verdict) []oracle.Finding { return x.Audit(all, true) }}
	var count *oracle.Count
	if s.counts {
		count = oracle.DrawCount(seed, x.Processes)
		count.Pattern, count.Sized = false, false
		s.source, s.audit = string(count.RulesOf(x, x.Eras[0])), func(all []verdict.Verdict) []oracle.Finding { return count.Audit(x, all, true) }
	}
	if s.lasts {
		lasting := &oracle.Lasting{For: []int64{0, 1, 3, 6, 9}[seed%5] * 1e6, Count: count}
		s.source, s.audit = string(lasting.Rewrite([]byte(s.source))), func(all []verdict.Verdict) []oracle.Finding { return lasting.Audit(x, all, true) }
	}
	return s
}

func (s seededStory) tell(t *testing.T, upgrade func(*office, uint64)) *member {
	m := newBatchedMember(t)
	newOffice(s.source, s.seed, m).play(s.Execution, upgrade)
	return m
}

func stayPut(*office, uint64) {}

// expectJoined holds an upgrade's verdicts to true time, and to those of each judge alone.
func (s seededStory) expectJoined(t *testing.T, got, old, next []verdict.Verdict) {
	t.Helper()
	covered := neverCovered
	if s.counts || s.lasts {
		covered = s.coveredBy(got)
	}
	faults, alone := reportsIn(got).differences(reportsIn(old), reportsIn(next), covered), slices.Concat(s.audit(old), s.audit(next))
	for _, f := range s.audit(got) {
		if !slices.ContainsFunc(alone, func(a oracle.Finding) bool { return a.Kind == f.Kind && a.Predicate == f.Predicate }) {
			faults = append(faults, f.String())
		}
	}
	if len(faults) > 0 {
		t.Errorf("seed %d has %d faults, first %s", s.seed, len(faults), faults[0])
	}
	for i, all := range [][]verdict.Verdict{old, next, got} {
		for k := 0; *showStory && k < len(all); k++ {
			t.Log([]string{"old", "next", "got"}[i], oracle.Describe(all[k]), all[k].Message)
		}
	}
}

func eachStory(t *testing.T, test func(*testing.T, seededStory)) {
	t.Parallel()
	for _, kind := range storyKinds {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			for i := range *storySeeds {
				test(t, newSeededStory(kind, *firstStory+i))
			}
		})
	}
}

func TestTheSixthReleaseIsUpgradedWithNothingLostOrRepeated(t *testing.T) {
	eachStory(t, func(t *testing.T, s seededStory) {
		chances := uint64(0)
		steady := s.tell(t, func(*office, uint64) { chances++ })
		wait := s.seed % cmp.Or(chances, 1)
		m := s.tell(t, func(o *office, every uint64) {
			if wait--; wait+1 == 0 {
				o.passFromSixth(every)
			}
		})
		s.expectJoined(t, m.all(), steady.asSixth(), steady.all())
	})
}

func TestEveryKindOfRuleSurvivesManyHandovers(t *testing.T) {
	eachStory(t, func(t *testing.T, s seededStory) {
		steady := s.tell(t, stayPut).all()
		s.expectJoined(t, s.tell(t, (*office).passToNextJudge).all(), steady, steady)
	})
}

// The old judge gives up on p3 after its last checkpoint.
func TestAMemberThatIsGivenUpOnBeforeAHandoverChangesNoViolation(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]string{
		"pairs":        "processes: [p*], over: pairs, when: a.channel == b.channel",
		"all":          "processes: [p*], over: all, when: p.channel > 0",
		"count":        "processes: [p*], over: all, at_least: 2, when: p.channel > 1",
		"sum":          "processes: [p*], over: all, sum: p.channel, above: 4",
		"listed count": "processes: [p0, p1, p2, p3], over: all, at_least: 2, when: p.channel > 1",
	} {
		for from, upgrade := range map[string]func(*office, uint64){"the Sixth": (*office).passFromSixth, "this release": (*office).passToNextJudge} {
			for _, returns := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " from ", from, ", returns ", returns), func(t *testing.T) {
					t.Parallel()
					source := "{epsilon: 1ms, max_silence: 2s, rules: [{name: r, " + rule + "}]}"
					steady := tellOfSilence(t, source, returns, stayPut)
					got, next := reportsIn(tellOfSilence(t, source, returns, upgrade).all()), reportsIn(steady.all())
					old := next
					if from != "this release" {
						old = reportsIn(steady.asSixth())
					}
					if faults := got.differences(old, next, neverCovered); len(faults) > 0 || len(next) < 50 {
						t.Errorf("%d violations have these faults: %q", len(next), faults)
					}
				})
			}
		}
	}
}

func tellOfSilence(t *testing.T, source string, returns bool, upgrade func(*office, uint64)) *member {
	m, live := newBatchedMember(t), numbered("p", 3)
	o := newOffice(source, 1, m)
	o.run(80, 3, numbered("p", 4)...)
	m.checkpoint()
	o.run(120, 3, live...)
	if returns {
		o.senders["p3"], live = &event.Event{Stream: event.Stream{Process: "p3", Incarnation: 2}, HasState: true}, numbered("p", 4)
		o.run(30, 3, live...)
	}
	o.save()
	upgrade(o, 1)
	o.run(150, 3, live...)
	o.run(100, 1)
	return m
}
