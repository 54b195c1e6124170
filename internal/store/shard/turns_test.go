package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const backlogDisk = 1 << 20

// backlogs are senders that are a minute behind, with an event for each millisecond.
type backlogs struct {
	*story
	measured bool
}

// frame has a process's next 100 events. Every x is 1 in the first 20 ms of a second. So is a's in the middle
// of a frame, and the others' at its end: those would seem to meet if a state were stretched.
func (s *backlogs) frame(process string, bytes int) *event.Frame {
	var encoder event.Encoder
	for i := range 100 {
		seq, x := s.seqs[process]+uint64(i)+1, uint64(0)
		if phase := seq % 1000; phase < 20 || process == "a" && phase%100/10 == 5 || process != "a" && phase%100 == 0 {
			x = 1
		}
		state, _ := event.NewState(
			event.Field{Name: "note", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", bytes+int(seq%2))}},
			event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: x}})
		encoder.Add(&event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: storyStart + int64(seq)*1e6, HasState: true, State: state})
	}
	f := encoder.Cut(nil)
	if f.Measured.Arrived = s.now; s.measured {
		f.Measured.N, f.Measured.Acked = 1, f.Seq-1
		f.Measured.Bounds[0] = event.Bound{Ref: 1, Range: event.Range{Lo: -entry.Grain, Hi: entry.Grain}}
	}
	return &f
}

func (s *backlogs) save(f *event.Frame) {
	s.seqs[f.Process] += uint64(f.Count)
	s.write(func(b *entry.Builder) { b.Frame(f, 0, nil) })
}

func (s *backlogs) tick(d time.Duration) {
	s.now += int64(d)
	s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: d, Disk: backlogDisk}) })
}

// overdraw has a's batches use up the overdraft while the others are behind.
func overdraw(t *testing.T, rule string, measured bool, others []string, members ...*member) *backlogs {
	s := &backlogs{newStory(t, entry.Version, "epsilon: 5ms\nmax_silence: 1h\nrules:\n  - {name: clash, "+rule+"}\n", members...), measured}
	s.now += int64(time.Minute)
	for _, process := range others {
		s.save(s.frame(process, 1))
	}
	for ; !members[0].filled(steps + 2); s.tick(time.Second / 100) {
		if s.seqs["a"] > backlogDisk/10 {
			t.Fatal("the budget does not fill")
		}
		s.save(s.frame("a", 100))
	}
	return s
}

// retry has processes send whatever the shard takes, until it has room. It returns the most that was kept.
func (s *backlogs) retry(processes []string, bytes int) (most uint64) {
	m := s.members[0]
	for waited := time.Duration(0); m.Usage().Full; waited += time.Second / 10 {
		if waited > 3*fullSilence {
			m.Fatalf("the budget has not cleared: %+v", m.Usage())
		}
		for _, process := range processes {
			for f := s.frame(process, bytes); m.Usage().Full && m.Takes(f); f = s.frame(process, bytes) {
				s.save(f)
			}
		}
		most = max(most, m.Usage().Bytes)
		s.tick(time.Second / 10)
	}
	return most
}

const bothHold = `over: pairs, processes: [a, b], when: a.x == 1 && b.x == 1`

func TestAnOverdrawnShardClearsWithoutSealingThoseThatItRefuses(t *testing.T) {
	for kind, test := range map[string]struct {
		rule   string
		others []string
		bytes  int
	}{
		"small backlog": {bothHold, []string{"b"}, 1},
		"large backlog": {bothHold, []string{"b"}, 500},
		"all":           {`over: all, processes: ["a*", "p*"], size: 13, when: p.x == 1`, numbered("p", 12), 20},
		"group":         {`over: pairs, processes: ["a*", "p*"], when: a.x == 1 && b.x == 1`, numbered("p", 18), 20},
	} {
		for _, measured := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", measured: ", measured), func(t *testing.T) {
				t.Parallel()
				m, twin := newMember(t), newMember(t)
				s := overdraw(t, test.rule, measured, test.others, m, twin)
				twin.checkpoint()
				twin.restart()
				if most := s.retry(test.others, test.bytes); most > backlogDisk*3/2 {
					t.Errorf("%d KiB were kept", most>>10)
				}
				for _, process := range test.others {
					if info, _ := m.Process(process); info.Sealed {
						t.Errorf("%s was sealed, though it sent whenever it was admitted", process)
					}
				}
				for _, line := range m.told(untrue) {
					t.Error("untrue:", line)
				}
				if got, want := twin.told(anyVerdict), m.told(anyVerdict); len(want) == 0 || !slices.Equal(got, want) {
					t.Errorf("a replica that restarted has %d verdicts, and the other %d", len(got), len(want))
				}
			})
		}
	}
}

// untrue selects a's violations outside the first 20 ms of a second, and its clear spans within them.
func untrue(v *verdict.Verdict) bool {
	from, to := (v.From-storyStart)/1e6, (v.To-storyStart)/1e6
	if len(v.Processes) == 2 && v.Processes[0][0] != 'a' {
		return false
	}
	return v.Status == verdict.Violated && (from+5)%1000 > 30 || v.Status == verdict.Clear && (from+990)/1000 != (to+990)/1000
}

func TestAnOverdrawnShardSealsAProcessThatTakesNoTurn(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	s := overdraw(t, bothHold, false, []string{"b"}, m)
	if next, skips := m.Knocks(map[string]Next{"b": {1, 101}}), m.Knocks(map[string]Next{"b": {1, 102}}); len(next) != 1 || len(skips) != 0 {
		t.Errorf("its next frame knocks for %q, and one that can never be saved for %q", next, skips)
	}
	s.retry(nil, 0)
	if info, _ := m.Process("b"); !info.Sealed {
		t.Errorf("b is %+v", info)
	}
}

// holdUp passes time in which a process saves nothing, but is not silent.
func (s *backlogs) holdUp(process entry.Knock, d time.Duration) {
	for range d / hurriedRest {
		s.write(func(b *entry.Builder) { b.Knock(process) })
		s.tick(hurriedRest)
	}
}

func inDoubt(v *verdict.Verdict) bool { return v.Status == verdict.Uncertain }

// A copy pauses like this while its shard changes its leader, and a sender while it backs off.
func TestABacklogThatFitsIsJudgedInAnOverdrawnShard(t *testing.T) {
	for _, pause := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint("after a pause of ", pause), func(t *testing.T) {
			t.Parallel()
			m := newMember(t)
			s := overdraw(t, bothHold, true, []string{"b"}, m)
			s.holdUp("b", 20*time.Second)
			s.save(s.frame("b", 1))
			s.holdUp("b", pause)
			m.checkpoint()
			m.restart()
			s.retry([]string{"b"}, 1)
			for s.seqs["b"] < s.seqs["a"] {
				s.save(s.frame("b", 1))
			}
			s.tick(time.Second)
			violated := m.told(func(v *verdict.Verdict) bool { return v.Status == verdict.Violated })
			if doubts := m.told(inDoubt); len(doubts) > 0 || uint64(len(violated)) < s.seqs["a"]/1000 {
				t.Errorf("%d violations in %d ms, and in doubt: %q", len(violated), s.seqs["a"], doubts)
			}
		})
	}
}

func TestABacklogThatIsPassedOverIsAGapAndNoSkew(t *testing.T) {
	for kind, test := range map[string]struct {
		rule   string
		others []string
	}{
		"pair":  {bothHold, []string{"b"}},
		"all":   {`over: all, processes: ["a*", "p*"], size: 3, when: p.x == 1`, numbered("p", 2)},
		"group": {`over: pairs, processes: ["a*", "p*"], when: a.x == 1 && b.x == 1`, numbered("p", 18)},
	} {
		for _, measured := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", measured: ", measured), func(t *testing.T) {
				t.Parallel()
				m := newMember(t)
				s := overdraw(t, test.rule, measured, test.others, m)
				s.retry(test.others, 500)
				m.checkpoint()
				m.restart()
				for _, process := range append(test.others, "a") {
					for end := s.seqs["a"] + 2000; s.seqs[process] < end; {
						s.save(s.frame(process, 1))
					}
				}
				for s.tick(time.Second); m.Backlog(); {
					s.tick(time.Millisecond)
				}
				gaps := m.told(func(v *verdict.Verdict) bool {
					return v.Reason == verdict.Gap && strings.Contains(v.Message, "backlog")
				})
				if doubts := m.told(inDoubt); len(gaps) == 0 || len(doubts) != len(gaps) {
					t.Errorf("%d of %d doubts are gaps: %q", len(gaps), len(doubts), doubts[:min(len(doubts), 5)])
				}
			})
		}
	}
}

func TestABacklogLargerThanTheBudgetIsJudged(t *testing.T) {
	t.Parallel()
	bug, m := knownbug.Open(t, "backlog-outgrows-budget"), newMember(t)
	overdraw(t, bothHold, true, []string{"b"}, m).retry([]string{"b"}, 500)
	if len(m.told(inDoubt)) > 0 {
		bug.Shows("events that were saved from a good clock are in doubt")
	}
}
