package track

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/model/event"
)

type heldFrame struct {
	from, lastSeq uint64
	shift         int64
	// frozen is how long a freeze its range allows for, beyond epsilon.
	frozen int64
	// late says that it is held only for jitter on a slow network. After a longer stall, replies may have
	// been held up too, and only an acknowledgement, or stallOver, shows that one followed its end.
	late bool
	// blind is Unsure.Blind.
	blind bool
}

const maxHeld = 64

// A stall has ended if the clock has run on for stallOver before a reply left.
const stallOver = int64(250 * time.Millisecond)

// confirm releases the held frames that f's clock bears on, and holds f itself
// if that clock is doubtful. After a step, nothing can show that they were good.
func (t *Track) confirm(clock *skew.Clock, stepped, doubtful bool, frozen int64, f *event.Frame, epsilon int64) {
	if len(t.held) > 0 {
		oldest, cleared := t.held[0], !doubtful && t.writer.Vouches(clock, f, epsilon)
		t.held = slices.DeleteFunc(t.held, func(h heldFrame) bool { return stepped || cleared || h.lastSeq <= f.Measured.Acked })
		t.countBack(clock, stepped, oldest, t.count, epsilon)
	}
	if !doubtful {
		t.delayed = 0
		return
	}
	// A backlog acknowledged all at once needs only one entry.
	late := frozen == 0 && t.writer.OnlyLate(clock, f, epsilon)
	blind := !late && max(clock.Spread.Hi-clock.Shift, clock.Shift-clock.Spread.Lo) > epsilon
	held := heldFrame{t.count, f.Seq + uint64(f.Count) - 1, clock.Shift, frozen, late, blind}
	if clock.Carried {
		// Nothing may be known of it yet, so any offset that is found later is news.
		held.shift = 0
	}
	if n := len(t.held); n >= maxHeld {
		last := &t.held[n-1]
		last.lastSeq, last.frozen, last.late = held.lastSeq, max(last.frozen, frozen), last.late && held.late
		last.blind = last.blind || held.blind
	} else {
		t.held = append(t.held, held)
	}
}

// countBack lets the clock of the frame at pos count for the earlier events that it has just released, from oldest on.
func (t *Track) countBack(clock *skew.Clock, stepped bool, oldest heldFrame, pos uint64, epsilon int64) {
	released := mark{from: oldest.from, to: pos, bad: stepped}
	if len(t.held) > 0 {
		released.to = min(pos, t.held[0].from)
	}
	if !stepped && bounds.Abs(clock.Shift-oldest.shift) > epsilon/10 {
		released.then = new(*clock)
	}
	switch {
	case released.from == released.to:
	case stepped || released.then != nil:
		t.amendHeld(released)
		t.delayed = 0
	default:
		t.delayed = oldest.frozen + min(oldest.frozen, epsilon)
	}
}

// releaseChecked releases the late events that the closing measurement of the newest frame followed.
// Its bounds are as good as a fresh measurement for those.
func (t *Track) releaseChecked(f *event.Frame) {
	if len(t.held) == 0 || f.Measured.Checked == 0 {
		return
	}
	for i := range t.held {
		// In a backlog, the first frame to begin after an acknowledgement is the last to be saved.
		if h := &t.held[i]; !h.late {
			h.late = t.readBy(t.heldUntil(i)-1, f.Measured.Checked-stallOver)
		}
	}
	if !t.held[0].late {
		return
	}
	oldest, to := t.held[0], t.count
	for to > oldest.from && !t.readBy(to-1, f.Measured.Checked) {
		to--
	}
	done := 0
	for done < len(t.held) && t.held[done].late && t.heldUntil(done) <= to {
		done++
	}
	t.held = slices.Delete(t.held, 0, done)
	if len(t.held) > 0 && t.held[0].late {
		t.held[0].from = to
	}
	first := t.At(t.count - uint64(f.Count))
	t.countBack(first.Clock(), false, oldest, first.Pos(), first.Epsilon())
}

func (t *Track) readBy(pos uint64, reading int64) bool {
	e := t.At(pos)
	return e.OK() && e.Point().Time <= reading
}

// heldUntil returns the position at which a held frame ends.
func (t *Track) heldUntil(i int) uint64 {
	if i+1 < len(t.held) {
		return t.held[i+1].from
	}
	return t.count
}

// release gives up on a fresh measurement for the held frames. Nothing can then show that those
// which look like a freeze were only delayed, unless the frames just before them were, by about as much.
func (t *Track) release() {
	if i := slices.IndexFunc(t.held, func(h heldFrame) bool { return h.frozen > t.delayed }); i >= 0 {
		t.amendHeld(mark{from: t.held[i].from, to: t.count, bad: true, unconfirmed: true})
		t.quiet = t.count
	}
	t.held, t.delayed = nil, 0
	t.EndTakeover()
}

// ReleaseSavedBy has the held frames judged that were saved by a time, and reports whether there were any. See Unsure.
// A blind one may cost its time a `clear`, so it waits on while its process is heard from, or cannot be.
// One that looks like a freeze waits without limit, since a stale clock must be caught before any verdict.
func (t *Track) ReleaseSavedBy(at time.Duration) bool {
	before := t.judgedTo()
	for i, h := range t.held {
		from, to := max(h.from, t.judgedTo()), t.heldUntil(i)
		if from >= to {
			continue
		}
		if h.frozen > t.delayed || t.SavedAt(from) > at || h.blind && t.heard > at {
			break
		}
		t.letThrough(from, to, h.blind)
	}
	if t.judgedTo() == before {
		return false
	}
	t.makeReady()
	return true
}

// heldFrom returns the position of the first event that waits for a measurement, or else of the next.
func (t *Track) heldFrom() uint64 {
	if len(t.held) == 0 {
		return t.count
	}
	return max(t.held[0].from, t.judgedTo())
}

// makeReady lets all events be judged that wait for nothing.
func (t *Track) makeReady() {
	t.settleUnsure()
	t.ready = t.heldFrom()
	if from, waits := t.Takeover(); waits {
		t.ready = min(t.ready, from)
	}
}

// Withholds reports whether a stamp names a held event, and names the next, which may change what is known of its clock.
func (t *Track) Withholds(s event.Stamp) (next event.Stamp, ok bool) {
	info, _ := t.Info()
	next = event.Stamp{Stream: event.Stream{Process: t.Name, Incarnation: info.Incarnation}, Seq: info.NextSeq}
	pos, saved := t.Position(s.Incarnation, s.Seq)
	return next, saved && pos >= t.heldFrom() && t.Awaits(next)
}
