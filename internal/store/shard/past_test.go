package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestReadersReadNoHistoryWhileTheyHoldTheLock(t *testing.T) {
	t.Parallel()
	m, n, log := pausedLongAgo(t, 6, 2*time.Second)
	stream, then := n.towers[3].last.Stream, n.now-1e9
	names := []string{stream.Process}
	for name, ask := range map[string]func() (any, error){
		"Lives":    func() (any, error) { return m.Lives(names, unpaced) },
		"StatesAt": func() (any, error) { return m.StatesAt(names, then, unpaced) },
		"Plan": func() (any, error) {
			return m.Plan(past.Selection{Period: past.Instant(then), Processes: names}, unpaced)
		},
		"Place":  func() (any, error) { return m.Place(stream.Process, then) },
		"Ending": func() (any, error) { return m.Ending(stream, 1100) },
		"Marks":  func() (any, error) { return m.Marks(stream.Process, 1100) },
	} {
		reads := 0
		log.before = func() {
			if reads++; !m.mu.TryLock() {
				t.Fatalf("%s reads history under the lock", name)
			}
			m.mu.Unlock()
		}
		if _, err := ask(); err != nil || reads == 0 {
			t.Errorf("%s made %d reads: %v", name, reads, err)
		}
	}
}

func TestAQuestionIsAskedAgainIfItsEventsExpireMeanwhile(t *testing.T) {
	t.Parallel()
	m, n, log := pausedLongAgo(t, 6, 0)
	n.towers[0].paused = false
	n.run(3*time.Second, m)
	name, then := n.towers[3].last.Process, n.now-2e9
	if s := m.stateAt(name, then); s.Doubt != "" {
		t.Fatalf("its state is %+v", s)
	}
	log.before = func() {
		log.before, n.limits = nil, entry.Tick{Retain: time.Second}
		for range 12 {
			n.run(time.Second, m)
			m.checkpoint()
		}
	}
	if s := m.stateAt(name, then); s.Doubt != past.Expired {
		t.Errorf("its state is %+v", s)
	}
}

// marksOf returns what an export of all a process's events shows beside them.
func (m *member) marksOf(process string) (all event.Standing) {
	marks, err := m.Marks(process, 0)
	m.must(err)
	for _, mark := range marks {
		all.Include(mark.Standing)
	}
	return all
}

func TestReadersKnowWhatTheShardDecidedOfAProcessForAsLongAsItsEventsAreKept(t *testing.T) {
	t.Parallel()
	const second = int64(time.Second)
	m := newMember(t)
	s := newStory(t, entry.Version, "epsilon: 5ms\nmax_silence: 10s\nrules: [{name: r, over: pairs, processes: ['?'], when: a.x == b.x}]", m)
	began := s.now
	s.send("a", s.now, holding)
	s.send("b", s.now, idle)
	s.beat(2*time.Second, "a", "b")
	s.write(func(b *entry.Builder) { b.Contest(entry.Contest{Process: "a", For: time.Second}) })
	s.beat(20*time.Second, "a")
	m.checkpoint()
	m.restart()
	var doubts []past.Doubt
	for _, state := range []past.State{m.stateAt("a", began+5*second/2), m.stateAt("a", began+10*second), m.stateAt("b", began+second), m.stateAt("b", began+5*second)} {
		doubts = append(doubts, state.Doubt)
	}
	if want := []past.Doubt{past.Gap, "", "", past.Gap}; !slices.Equal(doubts, want) {
		t.Errorf("the states have the doubts %q, not %q", doubts, want)
	}
	left := m.marksOf("b").Left
	if contested := m.marksOf("a").Contested; contested.Lo > began+2*second || contested.Hi < began+3*second || left < began+11*second || left > began+13*second {
		t.Errorf("a was contested in %v, and b left at %d, from %d", contested, left, began)
	}
	for at, want := range map[int64]uint64{left - 1: 1, left: 0} {
		if plan, err := m.Plan(past.Selection{Period: past.Instant(at), Processes: []string{"b"}}, unpaced); err != nil || plan.Events() != want {
			t.Errorf("an export from %d ns after b left has %d of its events: %v", at-left, plan.Events(), err)
		}
	}

	for range 5000 {
		s.now += 10e6
		s.send("a", s.now, holding)
		s.write(func(b *entry.Builder) {
			b.Tick(entry.Tick{Elapsed: 10 * time.Millisecond, Retain: 5 * time.Second, Time: s.now})
		})
	}
	if kept := m.marksOf("a"); kept.Contested != (event.Range{}) {
		t.Errorf("long after its events have expired, a still has %+v", kept)
	}
}

// wantsThePastOf compares the states and ranges of a few processes with those of a member that saved the same events.
func (m *member) wantsThePastOf(t *testing.T, other *member, p past.Period) {
	t.Helper()
	const instants = 8
	names := m.Processes()[:3]
	for at := p.From + 1; at < p.To; at += p.Length() / instants {
		var answers [2]string
		for i, asked := range []*member{m, other} {
			states, err := asked.StatesAt(names, at, unpaced)
			m.must(err)
			plan, err := asked.Plan(past.Selection{Period: past.Between(at, at+1e9), Processes: names}, unpaced)
			m.must(err)
			answers[i] = fmt.Sprintf("%+v, and a range of %d events", states, plan.Events())
		}
		if answers[0] != answers[1] {
			t.Fatalf("at %d the states are\n%s\nand not\n%s", at, answers[0], answers[1])
		}
	}
}
