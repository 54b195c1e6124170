package detect

import (
	"github.com/skewmon/skewmon/internal/judge/budget"
	"github.com/skewmon/skewmon/internal/judge/sieve"
	"github.com/skewmon/skewmon/internal/judge/skyline"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// member is one process of a wide predicate.
type member struct {
	wide  *wide
	track *track.Track
	// absorbed is the position up to which events are summed up in the skylines,
	// and label that of the last of them. began is the label where it began.
	absorbed     uint64
	label, began int64
	begun        bool
	// hint is at or before the first event after the predicate's moment. Events
	// before floor are on the far side of a skew window, and oldFloor is for the window before.
	hint, floor, oldFloor uint64
	// A priced rule has paid for the states before position evaluated, and about eventWork for each of the last.
	evaluated uint64
	eventWork int
	// sought is the label for which hint was found.
	sought int64
	lapse  sieve.Lapse
	ear    ear
	// conviction is set while its clock is in doubt on the evidence of a member that has left.
	conviction *conviction
	// ended is the position of the next incarnation, if the search may pass this
	// one's end, or else 0.
	ended uint64
	// waived is like ended, for a member that was given up on. The search then never goes back.
	waived uint64
	// In a count, passed says that the search goes on without it, and disputed when messages put its clock in doubt.
	passed   bool
	disputed skyline.Skyline
	// cutOff says that a trace stops with its end, or soon after. It holds for one turn.
	cutOff bool
	// An optional one is only named by a pattern, and is a member for one stint.
	optional bool
	stint
}

// absorb sums up the member's new events as soon as they are saved. The search
// for witnesses can then pass over most events without reading them again.
func (m *member) absorb() {
	if m.wide.retrial == nil && m.evaluate(m.stop, budget.Spare) {
		m.absorbUpTo(m.stop)
	}
}

// absorbUpTo may go past the position, but not past its chunk.
func (m *member) absorbUpTo(stop uint64) {
	w := m.wide
	if m.optional && !m.begun && m.first < m.track.Oldest() {
		w.doubts.Raise(m.since, min(keptFrom(m.track), m.until), doubtGap)
	}
	if m.stop <= max(m.track.Oldest(), m.absorbed) {
		m.begun = true
		return
	}
	prev, e := m.track.At(m.absorbed-1), m.track.Ready(m.absorbed)
	if !m.begun {
		if !prev.OK() || m.optional && m.absorbed == m.first {
			prev = e
		}
		if !prev.OK() {
			return
		}
		m.begun, m.began = true, prev.Label()
	}
	if m.began = min(m.began, prev.Label()); prev.Label() < m.label && m.absorbed > 0 {
		// The clock had leapt ahead, and so had the end of any bar that was read on it.
		w.sieve, m.since = nil, min(m.since, m.began)
	}
	for ; e.OK() && e.Pos() < min(stop, m.stop); e = prev.Next() {
		// Take the run of events that share a clock.
		from, clock := prev.Label(), e.Clock()
		w.noteClock(prev, from, e.Label())
		keys, plain := e.Chunk.Keys(&w.rule.matcher)
		lag, start, ready := int64(0), e.Index, e.Chunk.Ready()
		for ; e.Index < ready && e.Clock() == clock; e.Index++ {
			if e.Index <= plain {
				w.noteDoubts(prev, e)
			}
			if p := e.Point(); keys[e.Index].Class() >= holds {
				lag = max(lag, p.Label-p.Time+clock.Shift)
			}
			prev = e
		}
		if start < plain || !w.sifts() {
			// Its end may be among the events that are passed over.
			m.lapse = sieve.Lapse{}
		}
		if start = max(start, plain); start < e.Index && w.sifts() {
			m.lapse.Follow(&w.sieve, e.Chunk, keys, holds, start, e.Index)
		}
		// A run that takes no label time can still cut an interval, and its last event may be the process's.
		w.noteClock(prev, from, max(prev.Label(), from)+1)
		w.clocks.AddSlack(from, prev.Label()+1, w.slackOf(clock)+min(lag, w.rule.reach()))
	}
	if m.absorbed, m.label = prev.Pos()+1, prev.Label(); m.label < w.mute {
		// The rule may not apply for days yet.
		w.forget(w.mute)
	}
}

// A seek that passes over longJump events is likely to read a chunk from History.
const longJump, jumpWork = event.KeyEvents / 2, 64

// seek returns the member's last event at or before label t.
func (m *member) seek(h *worker, t int64) track.At {
	next := m.hint
	if guess := m.guess(t); guess > next+longJump {
		next = m.track.SeekNear(next, t, guess)
	} else if e := m.track.Ready(next); !e.OK() || e.Label() <= t {
		next = m.track.Seek(next, t)
	}
	if h.work += 1 + m.rereadWork(next); next-m.hint > longJump {
		h.work += jumpWork
	}
	m.hint, m.sought = next, t
	return m.track.At(next - 1)
}

// guess returns where label t would be if the member's events came at a steady rate.
func (m *member) guess(t int64) uint64 {
	if t <= m.sought || t >= m.label || m.absorbed <= m.hint {
		return m.hint
	}
	from := max(m.sought, m.began)
	return m.hint + uint64(float64(m.absorbed-m.hint)*float64(max(t-from, 0))/float64(max(m.label-from, 1)))
}

// wanted says which openings to look for: those that satisfy the rule, or any, and
// if near is an event only those that may overlap an interval which it closes.
type wanted struct {
	satisfying bool
	// failing asks only for what ends a stretch, which a gap does too.
	failing bool
	near    track.At
}

func (w *wanted) accepts(e track.At, class uint16, r *rule) bool {
	if w.failing {
		return e.Has(track.Break) || e.Has(track.Opens) && class != holds
	}
	if !e.Has(track.Opens) || w.satisfying && class != holds {
		return false
	}
	if !w.near.OK() {
		return true
	}
	horizon := track.HorizonOf(e, r.epsilon, r.refute)
	return !horizon.Past(w.near)
}

// nextOpening returns the label of the member's first wanted opening from label t
// on. It returns limit, or some earlier label, if there is none before that.
func (m *member) nextOpening(h *worker, t, limit int64, want wanted) int64 {
	m.seek(h, t-1)
	e := m.track.Ready(m.hint)
	if !e.OK() {
		return limit
	}
	keys, _ := e.Chunk.Keys(&m.wide.rule.matcher)
	points := e.Chunk.Points[:e.Chunk.Ready()]
	for i := e.Index; i < len(points); i++ {
		if p := &points[i]; p.Label >= limit || want.accepts(track.At{Chunk: e.Chunk, Index: i}, keys[i].Class(), m.wide.rule) {
			return min(p.Label, limit)
		}
	}
	// Go on from the next chunk, in another call.
	h.work += jumpWork
	if e = (track.At{Chunk: e.Chunk, Index: len(points) - 1}).Next(); !e.OK() {
		return limit
	}
	if e.Label() > t {
		return min(e.Label(), limit)
	}
	m.hint = e.Pos()
	return m.nextOpening(h, t, limit, want)
}
