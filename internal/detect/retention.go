package detect

import (
	"iter"
	"math"

	"github.com/skewmon/skewmon/internal/track"
)

// needs collects how far back each track may still be read.
type needs []need

// need asks for the events from a position on, those up to reach before it, and
// those from a label on.
type need struct {
	position     uint64
	reach, label int64
}

func (n *needs) position(t *track.Track, pos uint64, reach int64) {
	at := &(*n)[t.Index]
	at.position, at.reach = min(at.position, pos), max(at.reach, reach)
}

func (n *needs) label(t *track.Track, label int64) {
	(*n)[t.Index].label = min((*n)[t.Index].label, label)
}

// Needs yields, for each process that has saved events, the oldest position that
// a predicate may still read. That is never later than its last event. A causal
// walk may also read other processes' events of the same time.
func (d *Detector) Needs() iter.Seq2[uint32, uint64] {
	n := make(needs, len(d.store.Tracks))
	for i := range n {
		n[i] = need{position: math.MaxUint64, label: math.MaxInt64}
	}
	for p := range d.live {
		p.body.needs(&n)
	}
	return func(yield func(uint32, uint64) bool) {
		for id, t := range d.store.Saving() {
			// If History fails, all is needed, and Step reports the failure.
			pos := t.Oldest()
			_ = d.store.Guard(func() { pos = n[t.Index].oldest(t) })
			if d.store.Release(); !yield(uint32(id), pos) {
				return
			}
		}
	}
}

func (n need) oldest(t *track.Track) uint64 {
	info, _ := t.Info()
	pos := max(min(n.position, info.Events-1), t.Oldest())
	if n.label != math.MaxInt64 {
		pos = min(pos, max(t.Seek(0, n.label), t.Oldest()+1)-1)
	}
	e := t.At(pos)
	for label := e.Label() - n.reach; e.Label() > label && e.Pos() > t.Oldest(); {
		e = e.Prev()
	}
	return e.Pos()
}

// Expire says that a process's events before a position are gone. The position
// must not be beyond what Needs gave.
func (d *Detector) Expire(process uint32, before uint64) {
	d.store.Saving()[process].Expire(before)
}

// Laggards lists the processes that are waited for by a predicate which holds
// back more than backlog events of one of its processes.
func (d *Detector) Laggards(backlog uint64) []string {
	var laggards []string
	listed := map[*track.Track]bool{}
	for p := range d.live {
		if p.body.backlog() <= backlog {
			continue
		}
		for t := range p.awaited {
			if !listed[t] && !t.Silenced() {
				listed[t], laggards = true, append(laggards, t.Name)
			}
		}
	}
	return laggards
}
