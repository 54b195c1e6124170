package track

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Lack sums up the unsaved events that some walks met. It tells, without reading any
// history, when they are worth repeating. The zero value lacks nothing.
type Lack struct {
	// Stamp is of the process that was heard from last. One that is merely late is thus
	// waited for first, while the events around the walks are still in memory.
	Stamp   event.Stamp
	silence time.Duration
	// several says that other processes were lacked too. The walks stopped at floor or above.
	several bool
	floor   event.HLC
}

// Lack returns that of the last walk.
func (w *Walker) Lack() *Lack { return &w.lack }

func (w *Walker) noteLack(t *Track, s event.Stamp) {
	one := Lack{Stamp: s, silence: math.MaxInt64, floor: w.hlc}
	if t != nil && t.count > 0 {
		one.silence = t.Silence()
	}
	w.lack.Add(&one)
}

// Add takes in the lack of another walk.
func (l *Lack) Add(other *Lack) {
	if l.Stamp.Process == "" {
		*l = *other
		return
	}
	l.several = l.several || other.several || other.Stamp.Stream != l.Stamp.Stream
	if other.floor.Less(l.floor) {
		l.floor = other.floor
	}
	if other.silence < l.silence {
		l.Stamp, l.silence = other.Stamp, other.silence
	}
}

// Sole returns the stamp, unless other processes were lacked too.
func (l *Lack) Sole() event.Stamp {
	if l.several {
		return event.Stamp{}
	}
	return event.Stamp{Stream: l.Stamp.Stream, Seq: l.Stamp.Seq}
}

// SilentFor reports whether all who are lacked have saved events before, and none for so long.
func (l *Lack) SilentFor(d time.Duration) bool { return d <= l.silence && l.silence < math.MaxInt64 }

// Unrelieved reports whether it is certain that nothing has been saved which the walks would read.
func (s *Store) Unrelieved(l *Lack) bool {
	t := s.byName[l.Stamp.Process]
	if l.several || t == nil || t.count == 0 {
		return !l.several
	}
	newest := t.At(t.count - 1).Point().HLC
	return !newest.IsZero() && !l.floor.Less(newest)
}

// Visit saves or restores a lack to which nothing more is added.
func (l *Lack) Visit(c *serial.Codec) {
	c.String(&l.Stamp.Process)
	serial.Ints(c, &l.Stamp.Incarnation, &l.Stamp.Seq, &l.floor.C)
	serial.Ints(c, &l.floor.L)
	c.Bools(&l.several)
}
