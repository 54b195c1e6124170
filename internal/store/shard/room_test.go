package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const backlogDisk = 1 << 20

// backlogs are senders that are a minute behind, with an event for each millisecond.
type backlogs struct {
	*story
	measured bool
	// spare and ceiling are for the ticks.
	spare, ceiling uint64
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
	s.write(func(b *entry.Builder) {
		b.Tick(entry.Tick{Elapsed: d, Disk: backlogDisk, Spare: s.spare, Ceiling: s.ceiling})
	})
}

// overdraw has a's batches take the shard past its limit while the others are behind.
func overdraw(t *testing.T, rule string, measured bool, others []string, members ...*member) *backlogs {
	s := &backlogs{newStory(t, entry.Version, "epsilon: 5ms\nmax_silence: 1h\nrules:\n  - {name: clash, "+rule+"}\n", members...), measured, 0, backlogDisk * 5 / 4}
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

func TestAnOverdrawnShardSealsAProcessThatStaysSilent(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	s := overdraw(t, bothHold, false, []string{"b"}, m)
	s.tick(time.Second)
	if knocks := m.Knocks(map[string]Next{"b": {1, 101}}); len(knocks) > 0 {
		t.Error("a refused request of its client would keep the shard full")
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
	for kind, test := range backlogKinds {
		for _, measured := range []bool{false, true} {
			t.Run(fmt.Sprint(kind, ", measured: ", measured), func(t *testing.T) {
				t.Parallel()
				m := newMember(t)
				s := overdraw(t, test.rule, measured, test.others, m)
				s.retry(test.others, 500/len(test.others))
				m.checkpoint()
				m.restart()
				for _, process := range append(slices.Clip(test.others), "a") {
					for end := s.seqs["a"] + 2000; s.seqs[process] < end; {
						s.save(s.frame(process, 1))
					}
				}
				for s.tick(time.Second); m.Backlog(); {
					s.tick(time.Millisecond)
				}
				gaps := m.told(func(v *verdict.Verdict) bool { return v.Reason == verdict.Gap })
				if doubts := m.told(inDoubt); len(gaps) == 0 || len(doubts) != len(gaps) {
					t.Errorf("%d of %d doubts are gaps: %q", len(gaps), len(doubts), doubts[:min(len(doubts), 5)])
				}
			})
		}
	}
}

// backlogKinds are rules, with the processes that fall behind a.
var backlogKinds = map[string]struct {
	rule   string
	others []string
}{
	"pair":  {bothHold, []string{"b"}},
	"all":   {`over: all, processes: ["a*", "p*"], size: 3, when: p.x == 1`, numbered("p", 2)},
	"group": {`over: pairs, processes: ["a*", "p*"], when: a.x == 1 && b.x == 1`, numbered("p", 18)},
}

// catchUp has processes send up to a's time, whenever the shard takes them. It returns the most that was kept.
func (s *backlogs) catchUp(processes []string, bytes int) (most uint64) {
	m := s.members[0]
	behind := func(process string) bool { return s.seqs[process] < s.seqs["a"] }
	for waited := time.Duration(0); slices.ContainsFunc(processes, behind) || m.Backlog(); waited += time.Second / 100 {
		if waited > 3*fullSilence {
			m.Fatalf("the backlogs are not saved: %+v", m.Usage())
		}
		for _, process := range processes {
			if f := s.frame(process, bytes); behind(process) && m.Takes(f) {
				s.save(f)
			}
		}
		most = max(most, m.Usage().Bytes)
		s.tick(time.Second / 100)
	}
	return most
}

func TestABacklogLargerThanTheBudgetIsJudged(t *testing.T) {
	for kind, test := range backlogKinds {
		for _, spare := range []uint64{0, 1 << 30} {
			t.Run(fmt.Sprint(kind, ", spare: ", spare), func(t *testing.T) {
				t.Parallel()
				m := newMember(t)
				s := overdraw(t, test.rule, true, test.others, m)
				s.spare, s.ceiling = spare, 0
				t.Log("most kept:", s.catchUp(test.others, 500/len(test.others)))
				s.tick(time.Second)
				if doubts, violations := m.told(inDoubt), m.violationsEver(); len(doubts) > 0 || violations < s.seqs["a"]/1000 {
					t.Errorf("%d violations in %d ms, and in doubt: %q", violations, s.seqs["a"], doubts[:min(len(doubts), 5)])
				}
			})
		}
	}
}

func TestUndecidedHistoryGrowsPastTheBudgetAndThenExpires(t *testing.T) {
	t.Parallel()
	m, twin := newMember(t), newMember(t)
	s := &plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m, twin), limits: entry.Tick{Disk: 128 << 10, Spare: 1 << 30}}
	s.play(time.Second, 0, []string{"a", "b", "c", "d"}, rightClock)
	paused := s.now
	for m.Usage().Bytes < 30*s.limits.Disk {
		if s.play(time.Second, 0, []string{"a", "c", "d"}, nil); s.now > paused+int64(time.Hour) {
			t.Fatalf("it holds only %+v", m.Usage())
		}
	}
	twin.checkpoint()
	twin.restart()
	back, marks := s.now, len(m.retention.marks)
	s.play(time.Duration(back-paused)/8+5*time.Second, 0, []string{"a", "b", "c", "d"}, func(now int64) int64 { return min(now, paused+9*(now-back+1e7)) })
	if doubts, usage := m.told(inDoubt), m.Usage(); len(doubts) > 0 || s.refused > 0 || usage.Bytes > usage.Budget || marks > 2*maxMarks {
		t.Errorf("refused for %v, with %d marks and then %+v, and in doubt: %q", s.refused, marks, usage, doubts)
	}
	if got, want := twin.Usage(), m.Usage(); got != want {
		t.Errorf("a replica that restarted holds %+v, and the other %+v", got, want)
	}
}

func TestASilentProcessIsSealedOnlyNearTheLimit(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	s := &plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m), limits: entry.Tick{Disk: 256 << 10, Spare: 2 << 20}}
	s.play(time.Second, 0, []string{"a", "b", "c", "d"}, rightClock)
	most := uint64(0)
	for info, _ := m.Process("b"); !info.Sealed && s.refused == 0; info, _ = m.Process("b") {
		most = max(most, m.Usage().Bytes)
		s.play(storyBeat, 0, []string{"a", "c", "d"}, nil)
	}
	s.play(5*time.Second, 0, []string{"a", "c", "d"}, nil)
	if usage := m.Usage(); s.refused > 0 || most < usage.Limit/8*7 || most > usage.Limit || usage.Bytes > usage.Budget {
		t.Errorf("refused for %v, sealed at %d bytes, and then it holds %+v", s.refused, most, usage)
	}
}

// Each page lasts minutes, and the dead process's gap does not lengthen by itself, since its clock is far behind.
func TestADeadProcessOfAHistoryFillsNoBudget(t *testing.T) {
	for _, rule := range []string{bothHold, "over: all, processes: [a, b], at_least: 2, for: 20m, when: p.x == 1"} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			m := newMember(t)
			s := newStory(t, entry.Version, "epsilon: 5ms\nrules: [{name: clash, "+rule+"}]", m)
			s.send("a", s.now, `"state":{"x":0}`)
			for range 600 {
				for i := 0; i < 100 && m.Admits("b"); i++ {
					s.now += 1e9
					s.send("b", s.now, fmt.Sprintf(`"state":{"x":0,"n":%d}`, s.now))
				}
				s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat, Disk: 1 << 20}) })
				if usage := m.Usage(); usage.Full {
					t.Fatalf("it holds %+v", usage)
				}
			}
		})
	}
}

func TestWhatIsUncopiedOrUndeliveredIsKeptUpToTheLimit(t *testing.T) {
	for name, limits := range map[string]entry.Tick{"uncopied": {Uncopied: time.Hour}, "undelivered": {Undelivered: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMember(t)
			s := &plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m)}
			// The first step must have a verdict to wait for.
			s.play(2*time.Second, 0, []string{"a", "b", "c", "d"}, rightClock)
			limits.Retain, limits.Disk, limits.Spare = time.Second, 256<<10, 2<<20
			s.limits = limits
			most := uint64(0)
			for first := uint64(0); first == 0 && s.refused == 0; first, _ = m.Extent("a") {
				most = m.Usage().Bytes
				s.play(storyBeat, 0, []string{"a", "b", "c", "d"}, rightClock)
			}
			s.limits.Uncopied, s.limits.Undelivered = 0, 0
			s.play(5*time.Second, 0, []string{"a", "b", "c", "d"}, rightClock)
			if usage := m.Usage(); s.refused > 0 || most < usage.Limit/4*3 || usage.Bytes > usage.Budget {
				t.Errorf("refused for %v, expired at %d bytes, and then it holds %+v", s.refused, most, usage)
			}
		})
	}
}

// A chunk expires with its first event. This one is begun before the other shard goes away, and filled afterwards.
func TestAChunkThatEndsInUncopiedTimeIsKept(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 16, m)
	n.limits = entry.Tick{Disk: 256 << 10, Spare: 1 << 30, Uncopied: time.Hour}
	var encoder event.Encoder
	seq := uint64(0)
	send := func(events int) {
		for range events {
			seq++
			encoder.Add(&event.Event{Stream: event.Stream{Process: "paused", Incarnation: 1}, Seq: seq, Time: n.now + int64(seq)})
		}
		m.propose(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), 0, nil) })
	}
	send(1)
	n.run(3*time.Second, m)
	for range 30 {
		send(100)
	}
	for n.limits.Uncopied = round; n.limits.Uncopied < 10*time.Second; n.limits.Uncopied += round {
		n.run(round, m)
	}
	if first, _ := m.Extent("paused"); first > 1 {
		t.Errorf("its events are gone up to %d", first)
	}
}
