package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// Up to the sixth release, no tick says whom a full shard has sealed early. Its saved verdicts do, wherever that matters:
// a pattern's predicates end where the member left. That date is one nanosecond after its newest event, plus its silence at
// the tick that sealed it. Ticks are timed in nanoseconds, so no other end falls there.

// sixthJudge is the last that records no seals.
const sixthJudge = 7

// departure is the end of a predicate, which may be due to one of its processes.
type departure struct {
	process string
	at      int64
}

// shownSeals is what a rehearsal needs to tell those.
type shownSeals struct {
	ticks      []tickAt
	departures []departure
	// heard says when each process saved an event, before any of its silence was excused. A rehearsal is fuller, and so excuses more.
	heard map[string]hearing
}

// tickAt has the senders' time after an entry.
type tickAt struct {
	index uint64
	now   time.Duration
}

// plannedSeal is for the rehearsal that follows entry from.
type plannedSeal struct {
	from uint64
	entry.Seal
}

type hearing struct {
	newest int64
	at     time.Duration
}

// noteHeard precedes a tick.
func (m *Machine) noteHeard() {
	if r := m.rehearsal; r != nil && r.former <= sixthJudge && m.filled(steps) {
		for _, s := range m.senders.All() {
			r.heard[s.Name] = hearing{s.Newest, m.heardAt(s)}
		}
	}
}

func (m *Machine) heardAt(s *senders.Sender) time.Duration {
	if h, noted := m.rehearsal.heard[s.Name]; noted && h.newest == s.Newest {
		return h.at
	}
	return m.senders.Now() - m.senders.SilenceOf(s)
}

func (s *shownSeals) noteEnd(v *verdict.Verdict) {
	for i := 0; v.Ended && !v.Late() && i < len(v.Processes); i++ {
		s.departures = append(s.departures, departure{v.Processes[i], v.To})
	}
}

func (s *shownSeals) noteEnds(g *verdict.GroupClear) {
	for i := range g.Members {
		if m := &g.Members[i]; m.End <= m.To {
			s.departures = append(s.departures, departure{m.Name, m.End})
		}
	}
}

// planShownSeals follows an entry, once the fence has been shown its verdicts. By then a count has gone past the seal,
// so the rehearsal goes back to its checkpoint, and this time seals the process at the right tick.
func (m *Machine) planShownSeals() {
	r := m.rehearsal
	departures := r.departures
	if r.departures = r.departures[:0]; r.former > sixthJudge || !m.mayGiveUp() || m.judge == nil {
		return
	}
	for _, d := range departures {
		s := m.senders.Find(d.process)
		if s == nil || s.Info().Sealed || m.copies(d.process) {
			continue
		}
		silence := time.Duration(d.at - s.Newest - 1)
		i, atTick := slices.BinarySearchFunc(r.ticks, m.heardAt(s)+silence, func(t tickAt, now time.Duration) int { return cmp.Compare(t.now, now) })
		if !atTick || silence < minSilence {
			continue
		}
		plan := plannedSeal{m.succession.From, entry.Seal{Index: r.ticks[i].index, Process: d.process, Until: d.at}}
		if !slices.Contains(m.plannedSeals, plan) {
			m.plannedSeals, r.overran = append(m.plannedSeals, plan), true
		}
	}
}

// sealsAsPlanned returns those for a rehearsal that begins, by their entries.
func (m *Machine) sealsAsPlanned() map[uint64][]entry.Seal {
	seals := map[uint64][]entry.Seal{}
	for _, plan := range m.plannedSeals {
		if plan.from == m.succession.From && !slices.Contains(m.patientAfter, plan.from) {
			seals[plan.Index] = append(seals[plan.Index], plan.Seal)
		}
	}
	return seals
}
