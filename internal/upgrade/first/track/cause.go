package track

import (
	"math"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Answer says whether one event happened before another.
type Answer uint8

const (
	// No says that no chain of messages leads from the one to the other.
	No Answer = iota
	// Lost says that it hinges on an event that will never be known.
	Lost
	// Pending says that it hinges on an event that is not yet saved.
	Pending
	// Yes says that such a chain exists.
	Yes
)

// Cause is the result of HappenedBefore.
type Cause struct {
	Answer Answer
	// Via names the event that a Lost or Pending answer hinges on, or with
	// which the chain of a Yes begins.
	Via event.Stamp
}

const (
	// exactWalk is the length up to which a walk trusts only HLCs and bounds to
	// tell it where to stop. A fast clock can drag the HLCs so far that they stop
	// nothing, so a longer walk also trusts that the two ends' clocks agree.
	exactWalk = 128
	// maxWalk is the length at which the answer becomes Lost.
	maxWalk = 100_000
)

// Walker follows received stamps backwards from one event in search of another.
// It serves one store and one goroutine. The zero value is ready.
type Walker struct {
	// serial counts the walks, and covered is indexed by the id of a run.
	serial  uint64
	covered []coverage
	queue   []stretch
	leads   []lead
	// gathered is indexed by the peers of the chunk that is being scanned.
	gathered []seqs

	target At
	hlc    event.HLC
	// The target cannot have happened before floor.Lo on floor.Ref, if its clock is
	// within epsilon of the one at which the walk began.
	floor event.Bound
	// span is the most that a chain from the target can have taken, on any steady clock.
	span int64
	// strange is a clock that cannot be compared with the target's.
	strange *Clock
	found   Cause
	// steps counts the events that the walk has scanned, and followed their stamps.
	steps, followed int
}

// coverage says how far a walk has covered a run, and by which of its stretches.
type coverage struct {
	serial, to uint64
	stretch    int
}

// stretch is a range of positions in one run that the walk has yet to scan.
type stretch struct {
	track    *Track
	from, to uint64
	// open says that events before from are missing, and begun that it is being scanned.
	open, begun bool
}

// MayPrecede reports whether HLCs and clock bounds allow a chain of messages from e to f.
func MayPrecede(e, f At) bool {
	hlc, later := e.Point().HLC, f.Point().HLC
	// A process that gives no HLC exchanges no stamps.
	return !hlc.IsZero() && (later.IsZero() || hlc.Less(later)) && Compare(f, e) != Before
}

// HappenedBefore reports whether a chain of messages leads from e to f, which
// belong to different processes. It also returns about how many events it read.
func (w *Walker) HappenedBefore(e, f At) (Cause, int) {
	if !MayPrecede(e, f) {
		return Cause{}, 0
	}
	t := f.Track()
	w.leads, w.followed = w.leads[:0], 0
	w.serial, w.queue, w.strange, w.found, w.steps = w.serial+1, w.queue[:0], nil, Cause{}, 0
	w.target, w.hlc, w.floor = e, e.Point().HLC, f.Clock().bounds[0]
	if w.floor.Lo = e.Point().Time - t.store.Epsilon - w.floor.Hi; !f.Clock().Sure() || e.Has(Bad) || f.Has(Bad) {
		w.floor.Lo = math.MinInt64
	}
	w.span = f.Point().Time - e.Point().Time + 2*t.store.Epsilon
	if r, _ := t.locate(f.Chunk.incarnation, f.Seq()); r != nil {
		w.push(t, r, f.Pos())
	} else {
		w.lose(f.Track())
	}
	// Near processes go first. Each is then mostly reached at its latest event, once.
	for i := 0; i < len(w.queue) && w.found.Answer != Yes; {
		end := min(i+stretchesAtOnce, len(w.queue))
		for ; i < end && w.found.Answer != Yes; i++ {
			w.queue[i].begun = true
			w.scan(w.queue[i])
		}
		if w.found.Answer != Yes {
			w.followLeads()
		}
	}
	return w.found, w.steps + w.followed/2
}

// push schedules the events of a run up to pos, less those already scheduled.
func (w *Walker) push(t *Track, r *run, pos uint64) {
	for int(r.id) >= len(w.covered) {
		w.covered = append(w.covered, coverage{})
	}
	next, covered := stretch{track: t, from: r.pos, to: pos, open: r.seq > 1}, &w.covered[r.id]
	switch {
	case covered.serial != w.serial:
	case pos <= covered.to:
		return
	case !w.queue[covered.stretch].begun:
		w.queue[covered.stretch].to, covered.to = pos, pos
		return
	default:
		next.from, next.open = covered.to+1, false
	}
	*covered = coverage{w.serial, pos, len(w.queue)}
	w.queue = append(w.queue, next)
}

func (w *Walker) scan(s stretch) {
	var c *Chunk
	entry := s.track.At(s.to)
	for e := entry; w.found.Answer != Yes; e = e.Prev() {
		if w.steps++; !e.OK() || w.steps > maxWalk {
			w.lose(s.track)
			return
		}
		if w.precedes(e, entry) {
			return
		}
		if e.Chunk != c {
			c = e.Chunk
			w.gathered = append(w.gathered[:0], make([]seqs, len(c.table.Peers))...)
		}
		w.gather(e)
		if e.Pos() == s.from {
			if s.open {
				w.lose(s.track)
			}
			return
		}
	}
}

// precedes reports whether e cannot have happened after the target. entry is e,
// or a later event of its process that the walk has reached.
func (w *Walker) precedes(e, entry At) bool {
	if w.tooOld(e) {
		return true
	}
	p, clock := e.Point(), e.Clock()
	if clock != w.strange {
		if order := Compare(e, w.target); order == Incomparable {
			w.strange = clock
		} else if order == Before {
			return true
		}
	}
	if w.steps <= exactWalk || p.Flags&Bad != 0 {
		return false
	}
	if bound, bounded := clock.Primary(); bounded && bound.Ref == w.floor.Ref && p.Time-bound.Lo < w.floor.Lo {
		return true
	}
	epsilon := e.Track().store.Epsilon
	if !p.HLC.IsZero() && p.HLC.L-w.target.Point().Time <= 2*epsilon {
		return false
	}
	// The HLCs were dragged. A label far from the target's may only show that the relay's
	// clock is wrong, but the time that passed on that clock does not depend on its offset.
	// Near the target it may have passed in a step, by a clock that was right until then.
	since := p.Label - w.target.Label()
	if since < -2*epsilon && clock.vouched(epsilon) && w.target.Clock().vouched(epsilon) {
		return true
	}
	return (since < -2*epsilon || since > w.span+2*epsilon) && entry.Point().Time-p.Time > w.span
}

func (w *Walker) follow(e At, l event.Link) {
	c := e.Chunk
	// The SDK copies a stamp from the event itself, so it is believed without
	// reading that event, which may be on disk.
	believed := l.Full > 0 && e.Clock().Measured()
	if believed && c.table.Fulls[l.Full-1].HLC.Less(w.hlc) {
		return
	}
	t, incarnation := c.sender(l), c.table.Peers[l.Peer].Incarnation
	home := t == w.target.Track() && incarnation == w.target.Chunk.incarnation
	if home && l.Seq < w.target.Seq() {
		return
	}
	var r *run
	var end uint64
	if t != nil {
		r, end = t.locate(incarnation, l.Seq)
	}
	if r == nil || l.Seq-r.seq >= end-r.pos {
		if t != nil && !home && w.skippedBefore(t, incarnation, l.Seq) {
			return
		}
		w.followUnsaved(t, c.table.Stamp(l), home)
		if r != nil && !home {
			w.push(t, r, end-1)
		}
		return
	}
	pos := r.pos + l.Seq - r.seq
	switch {
	case l.Full > 0 && !believed && contradicts(c.table.Fulls[l.Full-1], t.At(pos)):
		w.note(Cause{Lost, c.table.Stamp(l)})
	case home:
		w.found = Cause{Yes, c.table.Stamp(l)}
	case l.Full > 0 || !w.tooOld(t.At(pos)):
		w.push(t, r, pos)
	}
}

// skippedBefore reports whether a missing event cannot follow the target, because
// its stream was joined further on, at an event that does not.
func (w *Walker) skippedBefore(t *Track, incarnation, seq uint64) bool {
	var next At
	for i := len(t.runs) - 1; i >= 0 && t.runs[i].incarnation >= incarnation; i-- {
		if r := &t.runs[i]; r.incarnation == incarnation && r.seq <= seq {
			break
		} else if r.incarnation == incarnation {
			next = t.At(r.pos)
		}
	}
	return next.OK() && w.precedes(next, next)
}

func contradicts(stamp event.Reading, e At) bool {
	if !e.OK() {
		return false
	}
	p := e.Point()
	return stamp.Time != p.Time || !p.HLC.IsZero() && stamp.HLC != p.HLC
}

func (w *Walker) followUnsaved(t *Track, s event.Stamp, home bool) {
	awaited := t == nil || t.Awaits(s)
	switch {
	case !home && s.Full && !w.hlc.Less(s.HLC):
	case awaited:
		w.note(Cause{Pending, s})
	default:
		w.note(Cause{Lost, s})
	}
}

func (w *Walker) lose(t *Track) {
	w.note(Cause{Lost, event.Stamp{Stream: event.Stream{Process: t.Name}}})
}

func (w *Walker) note(c Cause) {
	if c.Answer > w.found.Answer {
		w.found = c
	}
}

// Heard reports whether f's process had, shortly before f, received a stamp of e
// or of a later event in e's chunk. It reads no other chunk, and is a quick way to
// the most common Yes of HappenedBefore.
func Heard(e, f At) bool {
	const recent = 8
	c, from := f.Chunk, e.Chunk
	if !e.Point().HLC.Less(f.Point().HLC) || e.Point().HLC.IsZero() {
		return false
	}
	for i := f.Index; i >= max(f.Index-recent, 0); i-- {
		for l := range c.table.LinksOf(i) {
			if c.sender(l) != from.track || c.table.Peers[l.Peer].Incarnation != from.incarnation {
				continue
			}
			index := l.Seq - from.seq
			return l.Seq >= e.Seq() && index < uint64(len(from.Points)) &&
				(l.Full == 0 || !contradicts(c.table.Fulls[l.Full-1], At{from, int(index)}))
		}
	}
	return false
}
