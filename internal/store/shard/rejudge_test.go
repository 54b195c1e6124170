package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// oldSplit is a story on the second release. The parent stops at its archive, the child takes every pair, and whole never splits.
type oldSplit struct {
	*story
	whole, child, parent *member
}

func newOldSplit(t *testing.T, source string) *oldSplit {
	t.Helper()
	s := &oldSplit{whole: newMember(t), child: newMember(t), parent: newMember(t)}
	s.child.config.Share = func(_ *rules.Set, placement []byte) Share {
		if len(placement) == 0 {
			return Share{Shards: 1}
		}
		return Share{Shard: 1, Shards: 2, Copied: func(string) bool { return false }}
	}
	s.story = newStory(t, secondEntries, source, s.whole, s.child, s.parent)
	return s
}

func (s *oldSplit) archive() { s.members = []*member{s.whole, s.child} }

func (s *oldSplit) split() {
	s.members = []*member{s.child}
	s.write(func(b *entry.Builder) { b.Split(entry.Split{Child: 1, Voters: []uint64{1}, Placement: []byte("two")}) })
	s.archive()
}

// restore has the parent ask twice, as it may.
func (s *oldSplit) restore() {
	s.parent.propose(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat}) })
	for range 2 {
		s.child.propose(func(b *entry.Builder) {
			b.Hold(entry.Hold{Version: s.rulesVersion + 1})
			b.Rejudge(s.parent.Judged())
		})
		s.child.checkpoint()
		s.child.restart()
	}
	s.child.propose(func(b *entry.Builder) { b.Tick(entry.Tick{}) })
	s.child.propose(func(b *entry.Builder) { b.Release(s.child.Holding()) })
}

// violationsOf counts each by its rule and intervals.
func violationsOf(members ...*member) map[string]int {
	counts := map[string]int{}
	for _, m := range members {
		m.read(func(v *verdict.Verdict) {
			if rule, _, _ := strings.Cut(v.Rule, "/via/"); violated(v) {
				a, b := fmt.Sprint(v.Intervals[0].Stream, v.Intervals[0].Seq), fmt.Sprint(v.Intervals[1].Stream, v.Intervals[1].Seq)
				counts[rule+min(a, b)+max(a, b)]++
			}
		})
	}
	return counts
}

func (s *oldSplit) wantsEachViolationOnce(t *testing.T) {
	t.Helper()
	want, got := violationsOf(s.whole), violationsOf(s.parent, s.child)
	for violation, times := range want {
		if got[violation] != times {
			t.Errorf("%s is given %d times, want %d", violation, got[violation], times)
		}
	}
	if len(got) != len(want) || len(want) < 5 {
		t.Errorf("there are %d violations, want %d", len(got), len(want))
	}
	if from, _ := s.child.Undecided(); from < s.now-int64(2*time.Second) {
		t.Errorf("%v is still undecided: %+v", time.Duration(s.now-from), s.child.Report(5).Waits)
	}
}

func TestAnEarlierReleasesChildJudgesAgainWhatARestoredParentLacks(t *testing.T) {
	for name, group := range map[string]struct {
		over    string
		members int
	}{
		"neighbours": {"neighbours", 5}, "listed": {"pairs, processes: [p2, p0, p1, p4]", 5},
		"a pattern": {`pairs, processes: ["p*"]`, 5}, "a large group": {`pairs, processes: ["p*"]`, 20},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				source := func(other string) string {
					return fmt.Sprintf("{epsilon: 5ms, topology: [[p0, p1], [p1, p2], [p2, p4]], rules: [{name: r, over: %s, when: a.c == b.c}, {name: %s, over: %[1]s, when: a.c + b.c == 3}]}", group.over, other)
				}
				s, all, random := newOldSplit(t, source("older")), numbered("p", group.members), rand.New(rand.NewPCG(seed, 0))
				churn := func(processes []string) {
					for range 6 {
						for _, process := range processes {
							if random.IntN(2) == 0 || s.seqs[process] == 0 {
								s.send(process, s.now+1+random.Int64N(int64(storyBeat)), fmt.Sprintf(`"state":{"c":%d}`, random.IntN(group.members)))
							}
						}
						s.beat(storyBeat, processes...)
					}
				}
				// In the lost time p0 begins, the rules change, and p3 ends.
				churn(all[1:])
				s.archive()
				churn(all)
				s.rules(source("newer"), s.now+int64(storyBeat))
				churn(all)
				s.send("p3", s.now, `"last":true`)
				all = slices.Delete(all, 3, 4)
				churn(all)
				s.split()
				churn(all[:len(all)*int(seed%2)])
				s.version = entry.Version
				s.beat(storyBeat)
				if again := s.child.told(func(v *verdict.Verdict) bool { return strings.Contains(v.Rule, "/via/") }); again != nil {
					t.Errorf("the upgrade alone gives %v", again)
				}
				s.restore()
				s.beat(5*time.Second, all...)
				s.wantsEachViolationOnce(t)
			})
		}
	}
}

// rejudgedAmong returns what a child says of a lost time in which p0 gave the fields for a while.
func rejudgedAmong(t *testing.T, members int, fields string) []string {
	t.Helper()
	s, all := newOldSplit(t, `{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ["p*"], when: a.c == b.c}]}`), numbered("p", members)
	for i, process := range all {
		s.send(process, s.now, fmt.Sprintf(`"state":{"c":%d}`, i))
	}
	s.beat(storyBeat, all...)
	s.archive()
	s.send("p0", s.now+1e6, fields)
	s.send("p0", s.now+9e7, `"state":{"c":0}`)
	s.beat(2*storyBeat, all...)
	s.beat(time.Second)
	s.split()
	s.beat(storyBeat)
	s.version = entry.Version
	s.restore()
	s.beat(4 * time.Second)
	return s.child.told(func(v *verdict.Verdict) bool { return v.Rule != "r" })
}

func TestDoubtInLostTimeIsPublishedAgain(t *testing.T) {
	t.Parallel()
	if got := rejudgedAmong(t, 2, `"gap":true`); !slices.EqualFunc(got, []string{"r/via/p0[p0 p1] uncertain gap"}, strings.HasPrefix) {
		t.Errorf("the verdicts are %q", got)
	}
}

// To judge all its pairs again would stop the shard, for a time that grows with the square of the group.
func TestAHugeGroupsLostTimeIsAGap(t *testing.T) {
	t.Parallel()
	if got := rejudgedAmong(t, 800, `"state":{"c":1}`); len(got) != 1 || !strings.HasPrefix(got[0], "*/via/lost-1-") || !strings.Contains(got[0], "[*] uncertain gap") {
		t.Errorf("the verdicts are %q", got)
	}
}

func TestLostTimeUnderLostRulesIsAGapAndTheUnchangedOnesAreJudged(t *testing.T) {
	t.Parallel()
	source := func(other string) string {
		return fmt.Sprintf("{epsilon: 5ms, topology: [[a, b]], rules: [{name: r, over: neighbours, when: a.c == b.c}, {name: %s, over: neighbours, when: a.c == b.c}]}", other)
	}
	s := newOldSplit(t, source("first"))
	s.send("a", s.now, `"state":{"c":1}`)
	s.send("b", s.now, `"state":{"c":2}`)
	s.archive()
	s.rules(source("second"), s.now+1)
	s.send("b", s.now+1e7, `"state":{"c":1}`)
	s.send("b", s.now+9e7, `"state":{"c":2}`)
	s.beat(time.Second, "a", "b")
	s.rules(source("third"), s.now+1)
	s.beat(time.Second, "a", "b")
	s.split()
	s.beat(storyBeat)
	s.version = entry.Version
	s.restore()
	s.beat(4 * time.Second)
	got := s.child.told(func(v *verdict.Verdict) bool { return v.Status != verdict.Clear })
	slices.Sort(got)
	if !slices.EqualFunc(got, []string{"*/via/lost-1-", "r/via/a[a b] violated"}, strings.HasPrefix) || !strings.Contains(got[0], "[*] uncertain gap") {
		t.Errorf("the verdicts are %q", got)
	}
}

// A quiet pair is judged only as far as its slower member.
func TestALaggingMembersLostTimeIsJudgedAgain(t *testing.T) {
	t.Parallel()
	s, all := newOldSplit(t, `{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ["p*"], when: a.c == b.c}]}`), numbered("p", 40)
	for i, process := range all {
		s.send(process, s.now, fmt.Sprintf(`"state":{"c":%d}`, i))
	}
	s.beat(3*time.Second, all...)
	lagged := s.now
	s.beat(3*time.Second, all[:39]...)
	s.archive()
	for i := range int64(6) {
		s.send("p39", lagged+(1+i)*1e8, fmt.Sprintf(`"state":{"c":%d}`, 34+i))
	}
	s.beat(2*time.Second, all...)
	s.split()
	s.beat(storyBeat, all...)
	s.version = entry.Version
	s.restore()
	s.beat(5*time.Second, all...)
	s.wantsEachViolationOnce(t)
}

func TestAReturnFromSilenceInLostTimeIsJudgedAgain(t *testing.T) {
	t.Parallel()
	s := newOldSplit(t, "{epsilon: 5ms, max_silence: 1s, topology: [[a, b]], rules: [{name: r, over: neighbours, when: a.c == b.c}]}")
	s.send("a", s.now, `"state":{"c":1}`)
	s.send("b", s.now, `"state":{"c":0}`)
	s.beat(5*time.Second, "a")
	s.archive()
	s.seqs["b"] = 0
	for i := range int64(11) {
		s.send("b", storyStart+(1+i)*1e8, fmt.Sprintf(`"incarnation":2,"state":{"c":%d}`, i%2))
	}
	s.send("b", s.now+20e9, `"incarnation":2`)
	s.beat(2*time.Second, "a")
	s.split()
	s.beat(storyBeat, "a")
	s.version = entry.Version
	s.restore()
	s.beat(5*time.Second, "a")
	s.wantsEachViolationOnce(t)
}

// tiedAtArchive ends the parent's events with a change of both members at one label. It has swept only a's.
func tiedAtArchive(t *testing.T) *oldSplit {
	t.Helper()
	s := newOldSplit(t, "{epsilon: 5ms, topology: [[a, b]], rules: [{name: r, over: neighbours, when: a.c == b.c}]}")
	for i, c := range [][2]int{{1, 2}, {3, 2}, {2, 2}, {4, 5}, {6, 6}, {7, 7}, {8, 8}, {1, 2}} {
		s.beat(storyBeat)
		s.send("a", s.now, fmt.Sprintf(`"state":{"c":%d}`, c[0]))
		s.send("b", s.now, fmt.Sprintf(`"state":{"c":%d}`, c[1]))
		if i == 2 {
			s.beat(time.Second)
			s.archive()
		}
	}
	s.beat(time.Second, "a", "b")
	s.split()
	s.beat(storyBeat, "a", "b")
	s.version = entry.Version
	return s
}

func (s *oldSplit) wantsEachViolation(t *testing.T) {
	t.Helper()
	want, got := violationsOf(s.whole), violationsOf(s.parent, s.child)
	if !maps.EqualFunc(got, want, func(int, int) bool { return true }) || len(want) < 5 {
		t.Errorf("the violations are %v, want %v", got, want)
	}
}

func TestAViolationThatBeginsAtTheParentsLastLabelIsJudgedAgain(t *testing.T) {
	t.Parallel()
	s := tiedAtArchive(t)
	s.restore()
	s.beat(5*time.Second, "a", "b")
	s.wantsEachViolation(t)
}

func TestLostTimeIsJudgedAgainThoughTheChildSplitsMeanwhile(t *testing.T) {
	t.Parallel()
	s := tiedAtArchive(t)
	before := s.child.config.Share
	s.child.config.Share = func(set *rules.Set, placement []byte) Share {
		share := before(set, placement)
		if string(placement) == "three" {
			share.Shards, share.Owns = 3, func(string, []string) bool { return false }
		}
		return share
	}
	s.restore()
	s.child.propose(func(b *entry.Builder) {
		b.Split(entry.Split{Child: 2, Voters: []uint64{1}, Placement: []byte("three")})
	})
	s.beat(5*time.Second, "a", "b")
	s.wantsEachViolation(t)
}
