package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// The sixth release began most rules anew when their members changed, and this one amends them. In these stories the
// change mostly comes after the last checkpoint, so that both judges take it up, each in its own way.

var amendedRules = map[string]string{
	"pairs":      "over: pairs, when: a.channel > 0 && b.channel > 0",
	"pairs for":  "over: pairs, for: 450ms, when: a.channel > 0 && b.channel > 0",
	"all":        "over: all, when: p.channel > 0",
	"all for":    "over: all, for: 450ms, when: p.channel > 0",
	"count":      "over: all, at_least: 2, when: p.channel > 1",
	"count for":  "over: all, for: 450ms, at_least: 2, when: p.channel > 1",
	"sum":        "over: all, sum: p.channel, above: 4",
	"two groups": "over: pairs, when: a.channel > 0 && b.channel > 0",
}

func drawMembers(random *rand.Rand, kind string) string {
	names := numbered("p", 4)
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	names = names[:3+random.IntN(2)]
	switch form := random.IntN(4); {
	case kind == "two groups":
		return fmt.Sprintf("a: [%s], b: [%s]", names[0], strings.Join(names[1:], ", "))
	case form == 0:
		names = []string{"p*"}
	case form == 1:
		names = append(names, "q*")
	}
	return "processes: [" + strings.Join(names, ", ") + "]"
}

// amendedStory returns one, and the acts at which the old judge saves its checkpoint and is killed.
func amendedStory(t *testing.T, kind string, seed uint64) (s *backlogStory, checkpoint, killed int) {
	random := rand.New(rand.NewPCG(seed, 5))
	draw := func() string { return "{name: r, " + drawMembers(random, kind) + ", " + amendedRules[kind] + "}" }
	s = newBacklogStory(t, "1h", draw())
	calm := []int{4, 15, 200}[seed%3]
	play := func(beats int) {
		for range beats {
			// One changes at a time, so that each moment has a right answer.
			if random.IntN(calm) == 0 {
				s.set(fmt.Sprint("p", random.IntN(4)), min(random.Uint64N(5), 2))
			}
			s.pass(storyBeat)
		}
	}
	for _, process := range numbered("p", 4) {
		s.set(process, 2)
	}
	play(100 + random.IntN(50))
	checkpoint = len(s.acts)
	for version := range 1 + random.Uint64N(2) {
		play(random.IntN(20))
		s.rules(t, version+2, "{epsilon: 1ms, max_silence: 1h, rules: ["+draw()+"]}", s.now+int64(storyBeat)*(2*random.Int64N(10)+1)/2)
		play(10)
	}
	play(random.IntN(150))
	if seed%4 == 3 {
		// The old judge has taken the changes up for good, and left the totals to mend.
		play(20)
		checkpoint = len(s.acts)
	}
	killed = len(s.acts)
	play(100)
	for _, process := range numbered("p", 4) {
		s.set(process, 0)
		s.pass(storyBeat)
	}
	s.pass(8 * time.Second)
	return s, checkpoint, killed
}

func sortedNames(all []verdict.Verdict) []verdict.Verdict {
	for i := range all {
		sorted := *all[i].Predicate
		sorted.Processes, all[i].Predicate = slices.Sorted(slices.Values(sorted.Processes)), &sorted
	}
	return all
}

// disorders lists where a predicate's verdicts overlap, or leave a hole after a span that does not end it.
func disorders(all []verdict.Verdict) (faults []string) {
	followed := newFollowed()
	for _, v := range sortedNames(all) {
		followed.note(&v)
	}
	return followed.holes
}

func TestAChangeOfMembersJustBeforeAnUpgradeLosesAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	for kind := range amendedRules {
		for i := range *storySeeds {
			t.Run(fmt.Sprint(kind, "/", *firstStory+i), func(t *testing.T) {
				t.Parallel()
				upgradeAmended(t, kind, *firstStory+i)
			})
		}
	}
}

func upgradeAmended(t *testing.T, kind string, seed uint64) {
	ignore := func(*verdict.Verdict) {}
	s, checkpoint, killed := amendedStory(t, kind, seed)
	m, next := s.onRelease(t, released.Sixth, checkpoint, killed, ignore), newBatchedMemberOn(t, CoreJudge)
	s.lead(m, killed, ignore)
	s.lead(next, 0, ignore)
	old := s.onRelease(t, released.Sixth, len(s.acts), len(s.acts), ignore)
	covered := neverCovered
	if strings.HasPrefix(kind, "count") || kind == "sum" {
		covered = seededStory{}.coveredBy(sortedNames(m.all()))
	}
	faults := reportsIn(m.all()).differences(reportsIn(old.all()), reportsIn(sortedNames(next.all())), covered)
	if holes := disorders(m.all()); len(holes) > len(disorders(old.all())) {
		faults = append(faults, holes...)
	}
	got, _ := m.totals(past.Always)
	was, _ := old.totals(past.Always)
	want, _ := next.totals(past.Always)
	// A stretch that the old judge cut into a gap is found late, so it may count besides.
	mostTime, mostCount := max(was[past.Violated], want[past.Violated]), max(was[past.Violations], want[past.Violations])
	for _, v := range m.all() {
		if strings.Contains(v.Rule, "handover") && !v.Extends() && strings.HasSuffix(kind, "for") {
			mostTime, mostCount = mostTime+past.Extent(&v).Length(), mostCount+1
		}
	}
	leastTime := want[past.Violated]
	if checkpoint == killed {
		// The old judge's gaps are then final.
		leastTime -= got[past.Uncertain]
	}
	if got[past.Violated] < leastTime || got[past.Violated] > mostTime || got[past.Violations] > mostCount {
		faults = append(faults, fmt.Sprint("the totals are ", got, ", the old judge's ", was, " and the new one's ", want))
	}
	if len(faults) > 0 {
		t.Errorf("%q", faults)
	}
	showVerdicts(t, old.all(), next.all(), m.all())
}

func showVerdicts(t *testing.T, old, next, got []verdict.Verdict) {
	for i, all := range [][]verdict.Verdict{old, next, got} {
		for k := 0; *showStory && k < len(all); k++ {
			v := &all[k]
			var cites []string
			for _, in := range v.Intervals {
				cites = append(cites, fmt.Sprint(in.Process, ".", in.Seq))
			}
			t.Log([]string{"old", "next", "got"}[i], v.Rule, v.Processes, v.Status, v.Reason, time.Duration(v.From-storyStart), time.Duration(max(v.To, v.Until, v.From)-storyStart), "proven", v.Proven, "ended", v.Ended, cites, v.Message)
		}
	}
}
