package alert

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// world has predicates that come and go, a status that shows the present, and verdicts that can be read only later.
type world struct {
	predicates []*verdict.Predicate
	// since is when each one's violation began, or 0.
	since      []int64
	log        []verdict.Verdict
	violations map[string]uint64
}

func (w *world) flip(i int, at int64) {
	p := w.predicates[i]
	w.log = append(w.log, verdict.Verdict{Predicate: p, Status: verdict.Clear, From: at, To: at})
	if w.since[i] != 0 {
		w.since[i] = 0
		return
	}
	w.since[i], w.log = at, append(w.log, verdict.Verdict{Predicate: p, Status: verdict.Violated, Proven: true, From: at})
	w.violations[p.Rule]++
}

func (w *world) status() *api.Status {
	var list []api.PredicateStatus
	for i, p := range w.predicates {
		if w.since[i] != 0 {
			list = append(list, api.PredicateStatus{Rule: p.Rule, Processes: p.Processes, Certainty: "proven", Since: api.Time(w.since[i])})
		}
	}
	return shown(list)
}

// churn flips some predicates while the world is busy, and then clears them all.
func (w *world) churn(dice *rand.Rand, busy bool, at int64) {
	for i := range w.predicates {
		if busy && i < 40 && dice.IntN(4) == 0 || !busy && w.since[i] != 0 {
			w.flip(i, at)
		}
	}
}

// play returns the last word on each episode, from leaders that take over at random.
func (w *world) play(t *testing.T, dice *rand.Rand, set *rules.Set) map[string]Episode {
	t.Helper()
	// Verdicts may be so late that they are taken for expired.
	config, mostLag := Config{Hold: time.Second, Repeat: 2 * time.Second}, 3*time.Second
	if dice.IntN(2) == 0 {
		config.Hold, mostLag = 20*time.Second, 15*time.Second
	}
	s, read, received := newScene(t), 0, map[string]Episode{}
	for i := range w.predicates {
		w.flip(i, s.now.UnixNano())
	}
	var saved []byte
	for step, savedAt, stalled := 0, 0, s.now.Add(mostLag); step < 110; step++ {
		busy := step < 50
		if s.now = s.now.Add(time.Second); step == 0 || busy && dice.IntN(6) == 0 {
			s.tracker, read = newTracker(&config), savedAt
			if _, err := s.restore(saved, s.now); err != nil {
				t.Fatal(err)
			}
			s.resume(false)
			s.setRules(s.now, set)
		}
		w.churn(dice, busy, s.now.UnixNano())
		if s.now = s.now.Add(time.Millisecond); s.now.After(stalled) {
			s.see(w.log[read:]...)
			read, stalled = len(w.log), s.now.Add(time.Duration(dice.Int64N(int64(mostLag))))
		}
		s.poll(w.status(), false, s.now)
		if due := s.due(s.now); len(due) > 0 {
			for _, e := range due {
				received[e.ID] = e.Episode
			}
			s.delivered(due, s.now)
			saved, _ = s.save("", s.now)
			savedAt = read
		}
	}
	return received
}

func TestAlertsCountEachTrueViolationOnceThroughFailovers(t *testing.T) {
	set := &rules.Set{Rules: []rules.Rule{{Name: "r", Over: rules.Pairs, Patterns: []string{"t*"}}}}
	for i := range 8 {
		set.Rules = append(set.Rules, rules.Rule{Name: fmt.Sprint("all", i), Over: rules.All, Processes: []string{"t0", "t1"}})
	}
	for seed := range uint64(40) {
		dice, w := rand.New(rand.NewPCG(seed, 0)), world{violations: map[string]uint64{}}
		for _, r := range set.Rules[1:] {
			w.predicates = append(w.predicates, pair(r.Name, 0, 0).Predicate)
		}
		for n := range []int{3, 30, 30, savedMembers + 100}[seed%4] {
			w.predicates = append(w.predicates, pair("r", 0, n).Predicate)
		}
		w.since = make([]int64, len(w.predicates))
		counted := map[string]uint64{}
		for _, e := range w.play(t, dice, set) {
			if counted[e.Rule] += e.Proven + e.Possible; e.Status != resolved || e.Cursor == "" {
				t.Errorf("seed %d: the last word was %+v", seed, e)
			}
		}
		if fmt.Sprint(counted) != fmt.Sprint(w.violations) {
			t.Errorf("seed %d: counted %v of %v", seed, counted, w.violations)
		}
	}
}
