package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestAShortageWithinTheBudgetOnlyRefuses(t *testing.T) {
	t.Parallel()
	m, everyone := newMember(t), []string{"a", "b", "c", "d"}
	s := &plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m), limits: entry.Tick{Disk: 2 << 20, Spare: 2 << 20}}
	for m.Usage().Bytes < s.limits.Disk/2 {
		s.play(time.Second, 0, everyone, rightClock)
	}
	for s.limits.Ceiling = s.limits.Disk / 2; s.limits.Ceiling > 1000; s.limits.Ceiling /= 4 {
		s.play(3*sweepAfter, 0, everyone, rightClock)
	}
	if first, _ := m.Extent("a"); first > 0 || !m.Usage().Full {
		t.Errorf("%d of a's events have expired, with %+v", first, m.Usage())
	}
	s.limits.Ceiling = 1 << 30
	s.play(time.Second, 0, everyone, rightClock)
	if doubts := m.told(inDoubt); len(doubts) > 0 || m.Usage().Full {
		t.Errorf("with room again it has %+v, and in doubt: %q", m.Usage(), doubts)
	}
}

// A chunk expires with its first event. This one is begun long before the burst that fills it.
func TestABurstAfterAPauseIsKeptForAllOfRetain(t *testing.T) {
	t.Parallel()
	const retain = 16 * time.Second
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 16, m)
	n.limits = entry.Tick{Retain: retain, Disk: 1 << 30}
	var encoder event.Encoder
	seq := uint64(0)
	send := func(events int) {
		for range events {
			seq++
			encoder.Add(&event.Event{Stream: event.Stream{Process: "paused", Incarnation: 1}, Seq: seq, Time: n.now + int64(seq)})
		}
		m.propose(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), 0, nil) })
	}
	n.run(2*retain, m)
	send(1)
	n.run(retain-time.Second, m)
	for range 30 {
		send(100)
	}
	n.run(retain-3*time.Second, m)
	// The shard is full for a while, and no process is in the way.
	n.limits.Ceiling = 1
	n.run(time.Second, m)
	n.limits.Ceiling = 0
	n.run(time.Second, m)
	if first, _ := m.Extent("paused"); first > 1 {
		t.Errorf("its events are gone up to %d", first)
	}
	n.run(5*time.Second, m)
	if first, _ := m.Extent("paused"); first < 2000 {
		t.Errorf("after --retain, its events are kept from %d", first)
	}
}

// clashesAt is the truth of the test below, by the millisecond. The last clash goes on until the present.
func clashesAt(ms int64) bool { return ms%20 < 12 || ms >= 37_000 }

// b pauses in a large state, which each of a's many changes cites. The verdicts would take far more room than is left.
func TestTheVerdictsOfABacklogStayUnderTheCeiling(t *testing.T) {
	const ceiling, end = 24 << 20, 40_000
	for i, rule := range []string{
		bothHold, bothHold, bothHold + ", for: 2ms", `over: all, processes: [a, b], when: p.x == 1`,
		`over: all, processes: [a, b], at_least: 2, when: p.x == 1`, `over: all, processes: [a, b], for: 2ms, when: p.x == 1`,
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			m, twin := newBatchedMember(t), newBatchedMember(t)
			s := newStory(t, entry.Version, "epsilon: 1ms\nrules: [{name: clash, "+rule+"}]", m, twin)
			send := func(process string, from, to int64, note string) {
				var encoder event.Encoder
				for ms := from; ms < to; ms++ {
					s.seqs[process]++
					ev := event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: s.seqs[process], Time: storyStart + ms*1e6, HasState: note != ""}
					ev.State, _ = event.NewState(
						event.Field{Name: "note", Value: event.Value{Kind: event.String, Text: fmt.Sprint(note, ms)}},
						event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: uint64(varint.Bit(clashesAt(ms), 1))}})
					encoder.Add(&ev)
				}
				s.write(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), 0, nil) })
			}
			most, limits := uint64(0), entry.Tick{Elapsed: time.Second / 20, Disk: 1 << 30, Ceiling: ceiling}
			if i == 0 {
				// This is --disk-limit, on a large volume.
				limits.Disk, limits.Ceiling = ceiling/10*9, 1<<30
			}
			tick := func() {
				s.write(func(b *entry.Builder) {
					b.Tick(limits)
					b.Steps(entry.MaxSteps)
				})
				m.saveAll(twin)
				most = max(most, m.Usage().Bytes)
			}
			send("b", 0, 1, strings.Repeat("b", 15_000))
			for ms := int64(0); ms < end; ms += 100 {
				send("a", ms, ms+100, strings.Repeat("a", 200))
				tick()
			}
			send("b", end, end+1, "")
			for i := 0; (i < 200 || m.Backlog()) && most <= ceiling; i++ {
				if tick(); i < 20 {
					twin.checkpoint()
					twin.restart()
				}
			}
			if most > ceiling || most < ceiling/2 {
				t.Fatalf("it kept up to %d KiB", most>>10)
			}
			wantClashesCovered(m, end)
			if got, want := twin.told(anyVerdict), m.told(anyVerdict); !slices.Equal(got, want) || twin.Usage() != m.Usage() {
				t.Errorf("a replica that restarted has %d verdicts, and the other %d", len(got), len(want))
			}
			wantNoStretchInDoubt(t, m, rule)
		})
	}
}

// wantNoStretchInDoubt demands that a rule with `for` loses no violation to a gap.
func wantNoStretchInDoubt(t *testing.T, m *member, rule string) {
	if !strings.Contains(rule, "for:") {
		return
	}
	if gaps := m.told(inDoubt); len(gaps) > 0 {
		t.Errorf("saved stretches lie in %q", gaps[0])
	}
}

// wantClashesCovered demands that no clash lies in clear time or a hole, and that the last is reported.
func wantClashesCovered(m *member, end int64) {
	var told []verdict.Verdict
	reported := false
	m.read(func(v *verdict.Verdict) {
		// A count has gone on without b, and reports that time late, under another name.
		if reported = reported || v.Status == verdict.Violated && v.From >= storyStart+36_990e6; v.Rule == "clash" {
			told = append(told, verdict.Verdict{Status: v.Status, Folded: v.Folded, From: v.From, To: v.To})
		}
	})
	if !reported {
		m.Error("the last clash is not reported")
	}
	for ms := int64(6); ms < end-1000; ms += 20 {
		at := storyStart + ms*1e6
		for len(told) > 1 && told[1].From <= at {
			told = told[1:]
		}
		v := told[0]
		stands := v.Status == verdict.Violated && !v.Folded
		if !stands && (v.Status == verdict.Clear || v.To <= at) {
			m.Fatalf("the clash at %d ms follows %v from %d to %d", ms, v.Status, v.From-storyStart, v.To-storyStart)
		}
	}
}

// A shard may have its node's whole budget while the others are empty, and a sixteenth once they have grown too.
func TestABudgetThatShrinksAsTheHistoryGrowsExpiresLittleOfIt(t *testing.T) {
	t.Parallel()
	const share = 4 << 20
	m, everyone := newMember(t), []string{"a", "b", "c", "d"}
	s := &plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m)}
	for m.Footprint().Expired == 0 {
		s.limits.Disk = 16*share - 15*min(BudgetFor(m.Usage().Bytes), share)
		s.play(storyBeat, 0, everyone, rightClock)
	}
	if f := m.Footprint(); f.Expired > share/8 {
		t.Errorf("the first expiry leaves %+v", f)
	}
}

// Its processes' last events are most of its room. They must all be copied forward before the rest can expire.
func TestAShardBorrowsItsNeighboursRoomToExpire(t *testing.T) {
	t.Parallel()
	const ceiling = 4 << 20
	m := newMember(t)
	s := &backlogs{story: newStory(t, entry.Version, "epsilon: 5ms\nrules: [{name: clash, "+bothHold+"}]", m)}
	tick := func(loan uint64) {
		s.write(func(b *entry.Builder) {
			b.Tick(entry.Tick{Elapsed: time.Second, Disk: ceiling / 10 * 9, Ceiling: ceiling, Loan: loan})
		})
	}
	for _, process := range numbered("p", 20) {
		s.save(s.frame(process, 1000))
	}
	for tick(0); !m.Usage().Full; {
		s.save(s.frame("busy", 100))
	}
	if tick(0); m.Usage().Bytes > ceiling || m.Footprint().Expired > 0 {
		t.Errorf("with no room for the copies, it has %+v", m.Footprint())
	}
	if tick(ceiling); m.Footprint().Expired == 0 {
		t.Errorf("with a loan, it has %+v", m.Footprint())
	}
}
