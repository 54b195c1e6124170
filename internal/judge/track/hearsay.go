package track

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A message's sender may never be saved in the store of its receiver. That store then keeps a sample
// of such messages, for its caller to have checked by the sender's, and is told whose offsets are Belied.

// Message is one whose receiver reports offsets.
type Message struct {
	Sent, Received EventID
	// Time and Offset are the receiver's.
	Time   int64
	Offset event.Range
}

// sample is the message from one sender that has lately come soonest after its sending.
type sample struct {
	Message
	lead  int64
	taken time.Duration
}

// sampleLife gives the caller time to ask. A false offset lasts, so later messages are as good.
const sampleLife = 3 * time.Second

// offer takes in a message that e received, and that cannot be checked yet.
func (s *sample) offer(e At, stamp event.Stamp) {
	own, _ := e.Clock().Reported()
	lead, now := int64(math.MinInt64), e.Track().store.now
	if stamp.Full {
		lead = bounds.Clamp(stamp.Time-e.Point().Time) + bounds.Clamp(own.Lo)
	}
	if !e.Has(Bad) && !e.Clock().Denied() && (s.Sent.Seq == 0 || lead > s.lead || now-s.taken >= sampleLife) {
		*s = sample{Message{EventID{stamp.Stream, stamp.Seq}, e.ID(), e.Point().Time, own}, lead, now}
	}
}

func (s *sample) visit(c *serial.Codec) {
	for _, id := range []*EventID{&s.Sent, &s.Received} {
		c.String(&id.Process)
		serial.Ints(c, &id.Incarnation, &id.Seq)
	}
	serial.Ints(c, &s.Time, &s.Offset.Lo, &s.Offset.Hi, &s.lead)
	serial.Ints(c, &s.taken)
}

// Hearsay is what a store has to tell, and to ask, the stores of other processes.
type Hearsay struct {
	Unchecked []Message
	// Belied has the first such event that is kept of each process, and Trusted names the others that report offsets.
	Belied  []EventID
	Trusted []string
	// Unmeasured names the processes whose clocks the Sightings of other stores may put in doubt.
	Sightings  []Sighting
	Unmeasured []string
}

// Hearsay reads no events.
func (s *Store) Hearsay() (h Hearsay) {
	for _, t := range s.byID {
		if from, belied := t.beliedFrom(); belied {
			h.Belied = append(h.Belied, t.idAt(min(max(from, t.floor), t.count-1)))
		} else if t.hasReported {
			h.Trusted = append(h.Trusted, t.Name)
		}
		h.Sightings = append(h.Sightings, t.sightings...)
		if own := t.accusation.latest; own.Sent.Seq != 0 {
			h.Sightings = append(h.Sightings, own)
		}
		if clock := t.latestClock(); clock != nil && !clock.Measured() {
			h.Unmeasured = append(h.Unmeasured, t.Name)
		}
		for i := range t.unchecked {
			if m := t.unchecked[i].Message; m.Sent.Seq != 0 {
				h.Unchecked = append(h.Unchecked, m)
			}
		}
	}
	return h
}

func (t *Track) idAt(pos uint64) EventID {
	i := len(t.runs) - 1
	for i > 0 && t.runs[i].pos > pos {
		i--
	}
	r := &t.runs[i]
	return EventID{event.Stream{Process: t.Name, Incarnation: r.incarnation}, r.seq + pos - r.pos}
}

// beliedFrom returns the position from which the process is Belied, if it is.
func (t *Track) beliedFrom() (from uint64, belied bool) {
	from = toTheEnd
	for _, m := range t.marks {
		if m.belied {
			from = min(from, m.from)
		}
	}
	return from, from != toTheEnd
}

// Check reports whether both ends' offsets have a message arrive before it left, and whether that can still change.
func (s *Store) Check(m Message) (contradicts, awaited bool) {
	stamp := event.Stamp{Stream: m.Sent.Stream, Seq: m.Sent.Seq}
	sent := s.saved(stamp)
	if !sent.OK() {
		return false, s.Awaits(stamp)
	}
	theirs, reports := sent.Clock().Reported()
	// If other evidence already shows which clock is wrong, the message casts no doubt on the other.
	d := bounds.Difference(theirs, m.Offset)
	return reports && sent.Point().Time-m.Time > d.Hi && !sent.Has(Bad) && !sent.Clock().Denied() && max(d.Hi, -d.Lo) <= sent.Epsilon(), false
}

// Belie distrusts a process's offsets from an event on, unless that has yet to be saved. It calls belied as FollowUp does.
func (s *Store) Belie(id EventID, belied func(from At)) {
	t := s.byName[id.Process]
	if t == nil || t.count == 0 {
		return
	}
	pos, saved := t.Position(id.Incarnation, id.Seq)
	if saved || !t.Awaits(event.Stamp{Stream: id.Stream, Seq: id.Seq}) {
		t.At(max(pos, t.floor)).belie(belied)
	}
}
