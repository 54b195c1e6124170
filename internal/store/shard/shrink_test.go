package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// pausedThenHalved halves the budget, as a split does, once b's pause has taken over half of it. The disk has no more room than before.
func pausedThenHalved(t *testing.T) (s *plainSenders, paused int64) {
	t.Parallel()
	m := newMember(t)
	s = &plainSenders{story: newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m), limits: entry.Tick{Disk: 2 << 20}}
	s.play(time.Second, 0, []string{"a", "b", "c", "d"}, rightClock)
	for paused = s.now; !m.filled(9); {
		s.play(time.Second, 0, []string{"a", "c", "d"}, nil)
	}
	s.limits.Disk, s.limits.Spare = s.limits.Disk/2, s.limits.Disk*9/32
	s.play(time.Second, 0, []string{"a", "c", "d"}, nil)
	m.checkpoint()
	m.restart()
	s.play(3*time.Second, 0, []string{"a", "c", "d"}, nil)
	if info, _ := m.Process("b"); info.Sealed {
		t.Fatal("b was sealed as the budget shrank")
	}
	return s, paused
}

func TestAPauseThatFittedSurvivesASmallerBudget(t *testing.T) {
	s, paused := pausedThenHalved(t)
	m, back := s.members[0], s.now
	s.play(20*time.Second, 0, []string{"a", "b", "c", "d"}, func(now int64) int64 { return min(now, paused+9*(now-back+1e7)) })
	if doubts, usage := m.told(inDoubt), m.Usage(); len(doubts) > 0 || s.refused > 0 || usage.Bytes > usage.Budget {
		t.Errorf("refused for %v, with %+v, and in doubt: %q", s.refused, usage, doubts)
	}
}

func TestASmallerBudgetStillSealsADeadProcess(t *testing.T) {
	s, _ := pausedThenHalved(t)
	m := s.members[0]
	for m.Usage().Bytes > s.limits.Disk {
		if s.play(time.Second, 0, []string{"a", "c", "d"}, nil); s.refused > 0 || m.Usage().Bytes > s.limits.Disk*25/16 {
			t.Fatalf("refused for %v, with %+v", s.refused, m.Usage())
		}
	}
}
