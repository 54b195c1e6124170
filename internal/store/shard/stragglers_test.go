package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// plainSenders are processes without bounds, whose frames say when they arrived.
type plainSenders struct {
	*story
	limits entry.Tick
	// refused is for how long the shard has been full.
	refused time.Duration
}

// play has a, c and d save ten states in each beat, b one, and any p one a second. Their x differ, unless it is large.
func (s *plainSenders) play(d time.Duration, x int, processes []string, clockOfB func(now int64) int64) {
	m := s.members[0]
	for range d / storyBeat {
		s.now += int64(storyBeat)
		for i, process := range processes {
			if process[0] == 'p' && s.now%1e9 != 0 {
				continue
			}
			var encoder event.Encoder
			for j := int64(0); j < 10 && m.Admits(process) && (j == 0 || len(process) == 1 && process != "b"); j++ {
				s.seqs[process]++
				ev := event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: s.seqs[process], Time: s.now - 1e7 + j*1e6, HasState: true}
				if process == "b" {
					ev.Time = clockOfB(ev.Time)
				}
				ev.State, _ = event.NewState(
					event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: uint64(max(x, i))}},
					event.Field{Name: "y", Value: event.Value{Kind: event.Int, Bits: ev.Seq * 0x9e3779b97f4a7c15}})
				encoder.Add(&ev)
			}
			if m.Admits(process) {
				f := encoder.Cut(nil)
				f.Measured.Arrived = s.now
				s.write(func(b *entry.Builder) { b.Frame(&f, 0, nil) })
				m.must(m.outcome.Results[0].Err)
			}
		}
		s.limits.Elapsed = storyBeat
		s.write(func(b *entry.Builder) { b.Tick(s.limits) })
		if m.Usage().Full {
			s.refused += storyBeat
		}
	}
}

const aDay = int64(24 * time.Hour)

func rightClock(now int64) int64 { return now }

var wrongClocks = map[string]func(now int64) int64{
	"behind": func(now int64) int64 { return now - aDay },
	"frozen": func(now int64) int64 { return min(now, storyStart+2e9) },
	"slow":   func(now int64) int64 { return storyStart + (now-storyStart)/10 },
	"set back": func(now int64) int64 {
		if now > storyStart+2e9 {
			return now - aDay
		}
		return now
	},
}

func wrongClocksToTry() map[string]func(now int64) int64 {
	if testing.Short() {
		return map[string]func(now int64) int64{"set back": wrongClocks["set back"]}
	}
	return wrongClocks
}

func rulesAround(rule string) string {
	return "epsilon: 5ms\nmax_silence: 1h\nrules:\n  - {name: other, over: pairs, processes: [c, d], when: a.x == b.x}\n  - {name: clash, " + rule + "}\n"
}

func TestALiveProcessOnAWrongClockFillsNoBudget(t *testing.T) {
	for kind, rule := range map[string]string{
		"pair":    `over: pairs, processes: [a, b], when: a.x == b.x`,
		"pattern": `over: pairs, processes: ["a*", "b*"], when: a.x == b.x`,
		"all":     `over: all, processes: ["a*", "b*"], when: p.x == 9`,
		"group":   `over: pairs, processes: [a, b, ` + strings.Join(numbered("p", 18), ", ") + `], when: a.x == b.x`,
	} {
		for name, clock := range wrongClocksToTry() {
			t.Run(kind+", "+name, func(t *testing.T) {
				t.Parallel()
				m, twin := newMember(t), newMember(t)
				s := plainSenders{story: newStory(t, entry.Version, rulesAround(rule), m, twin), limits: entry.Tick{Disk: 1 << 20}}
				processes, spell := []string{"a", "b", "c", "d"}, 100*time.Second
				if kind == "group" {
					processes = append(processes, numbered("p", 18)...)
				}
				for range 4 {
					s.play(spell, 0, processes, clock)
					twin.checkpoint()
					twin.restart()
				}
				if age := m.Usage().Age; s.refused > 0 || age > 3*spell {
					t.Errorf("all were refused for %v, and %v of history is kept", s.refused, age)
				}
				for _, line := range m.told(func(v *verdict.Verdict) bool {
					return v.Status != verdict.Uncertain && v.Rule == "clash" && slices.Contains(v.Processes, "b") && v.To > storyStart+int64(spell)
				}) {
					t.Errorf("it is decided on the wrong clock: %s", line)
				}
				// It is judged again once its clock is right.
				s.play(10*time.Second, 0, processes, rightClock)
				mended := s.now
				s.play(2*time.Second, 9, processes[:2], rightClock)
				s.play(10*time.Second, 0, processes, rightClock)
				if len(m.told(func(v *verdict.Verdict) bool {
					return v.Rule == "clash" && v.From >= mended && v.Status != verdict.Clear
				})) == 0 {
					t.Error("a later violation is neither reported nor in doubt")
				}
				if got, want := twin.told(anyVerdict), m.told(anyVerdict); !slices.Equal(got, want) {
					t.Error("a replica that restarted has other verdicts")
				}
			})
		}
	}
}

// Nobody else is ahead of it, so only its own labels keep its events needed.
func TestALoneProcessOnAFrozenClockFillsNoBudget(t *testing.T) {
	t.Parallel()
	m := newCoreMember(t)
	s := newStory(t, entry.Version, rulesAround(`over: pairs, processes: ["a*"], when: a.x == b.x`), m)
	values := slices.Repeat([]uint64{1 << 40, 1 << 50}, 100)
	for range 3000 {
		s.burst("a", values)
		s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat, Disk: 1 << 20}) })
		if usage := m.Usage(); usage.Full || usage.Bytes > 2*usage.Budget {
			t.Fatalf("it holds %+v", usage)
		}
	}
}

func TestALiveProcessOnAFastClockFillsNoBudget(t *testing.T) {
	m := newMember(t)
	s := plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m), limits: entry.Tick{Disk: 1 << 20}}
	s.play(15*time.Minute, 0, []string{"a", "b", "c", "d"}, func(now int64) int64 { return now + aDay })
	if s.refused > 0 {
		t.Errorf("all were refused for %v", s.refused)
	}
}

func TestAWrongClockOverridesRetentionOnlyUntilMaxSilence(t *testing.T) {
	m := newMember(t)
	source := strings.Replace(rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), "1h", "30s", 1)
	s := plainSenders{story: newStory(t, entry.Version, source, m), limits: entry.Tick{Retain: 10 * time.Second}}
	s.play(3*time.Minute, 0, []string{"a", "b", "c", "d"}, wrongClocks["frozen"])
	if age := m.Usage().Age; age > time.Minute {
		t.Errorf("%v of history is kept", age)
	}
}

// Its events are the cure, so none of them is put in doubt.
func TestAProcessThatIsCatchingUpIsWaitedFor(t *testing.T) {
	m := newMember(t)
	s := plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m), limits: entry.Tick{Disk: 1 << 20}}
	s.play(time.Second, 0, []string{"a", "b", "c", "d"}, rightClock)
	paused := s.now
	for !m.filled(expireAt + 1) {
		s.play(time.Second, 0, []string{"a", "c", "d"}, nil)
	}
	back := s.now
	s.play(3*time.Minute, 0, []string{"a", "b", "c", "d"}, func(now int64) int64 { return min(now, paused+3*(now-back+1e7)) })
	if doubts := m.told(func(v *verdict.Verdict) bool { return v.Status == verdict.Uncertain }); len(doubts) > 0 || s.refused > 0 {
		t.Error("refused for", s.refused, doubts)
	}
}
