package history

import (
	"iter"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	// tailEvents is the most events of one process that expiry moves out of its way.
	tailEvents = 2048
	// fewEvents is the least that fill a chunk, of which a process keeps one whatever is decided.
	fewEvents = event.KeyFrames
	// minFramesMoved takes a few milliseconds to read.
	minFramesMoved = 512
	// An urgent call moves so many times more, which takes about all the time until the next tick.
	urgency = 16
	// A long tail is moved so many times faster, since it keeps everything from expiring meanwhile.
	carryingPace = 4
)

// Progress says how far Expire got.
type Progress uint8

// The kinds of progress.
const (
	// Done says that nothing recorded in the epoch, or before it, is in use.
	Done Progress = iota
	// Partial says that another call will get further.
	Partial
	// Blocked says that undecided or wanted history is in the way, or too much to move, and nothing changed.
	Blocked
)

// Mark ends an epoch and returns its number.
func (x *Index) Mark() uint64 {
	x.epoch++
	return x.epoch - 1
}

// Expiry describes one call to Expire.
type Expiry struct {
	// Epoch is the newest whose chunks are to go.
	Epoch uint64
	// Wanted, if not 0, is the oldest epoch of which nothing may go, even in a chunk that was started earlier.
	Wanted uint64
	// Sparing says that too many bytes have been moved already, so that more than a chunk of undecided events is much.
	Sparing bool
	// Urgent says that events are refused until history expires, so no time need be left for them.
	Urgent bool
	// Stint is how many bytes may be moved before the call ends. Room, if not 0, is how many fit on the disk.
	// Neither applies if all is within Loan. That is moved at once, so that shards which borrow the same room can take turns.
	Stint, Room, Loan uint64
	// Carries, if not 0, is how many undecided events may be moved though they are much, so that the rest can expire.
	Carries uint64
	// Yields is asked when much would have to be moved, because of a process's events
	// before a position. It says whether to change nothing instead.
	Yields func(id uint32, pos uint64) bool
	// Needs gives the oldest position that each process must keep, unless it is past
	// enough. Expired is told each process's new first position.
	Needs   func(enough func(id uint32) uint64) iter.Seq2[uint32, uint64]
	Expired func(id uint32, first uint64)
}

// tail is the part of a process's history that is to be moved.
type tail struct {
	id   uint32
	from uint64
}

// tails lists what is in the way of an expiry, unless that is worth no copying.
// When many processes have each gone on a little since an undecided time, to move
// them would only double the log.
func (x *Index) tails(e Expiry) (tails []tail, ok bool) {
	room, insists := tailEvents+2*uint64(len(x.processes)), x.isWorthCarrying(e)
	// worst has the most undecided events to move.
	var worst tail
	most := uint64(0)
	for id, need := range e.Needs(func(id uint32) uint64 { return x.processes[id].cut(e.Epoch) }) {
		first, end := x.Extent(id)
		if first == end {
			continue
		}
		p := &x.processes[id]
		need, cut := min(max(need, first), end-1), p.cut(e.Epoch)
		if need < cut && !insists && (end-need > tailEvents || end-cut > room) {
			if e.Yields(id, cut) {
				return nil, false
			}
			insists = true
		}
		switch {
		case need < cut:
			tails, room = append(tails, tail{id, need}), room-min(end-cut, room)
			if end-need > most {
				worst, most = tail{id, cut}, end-need
			}
		case e.Wanted > 0 && cut > first && cut == p.cut(e.Wanted-1):
			if end-cut >= tailEvents {
				return nil, false
			}
			tails = append(tails, tail{id, cut - 1})
		}
	}
	if e.Sparing && !insists && most > fewEvents && e.Yields(worst.id, worst.from) {
		return nil, false
	}
	return tails, true
}

// isWorthCarrying reports whether the undecided events that are in the way fit, and are at most twice all the others.
// They are moved again each time that they are the oldest, so that bounds the work for each event that is saved.
func (x *Index) isWorthCarrying(e Expiry) bool {
	if e.Carries == 0 {
		return false
	}
	var undecided uint64
	for id, need := range e.Needs(func(id uint32) uint64 { return x.Cut(id, e.Epoch) }) {
		if p := &x.processes[id]; need < p.cut(e.Epoch) {
			undecided += p.end - max(need, p.first)
		}
	}
	return undecided <= min(e.Carries, 2*(x.Events()-undecided))
}

// Events counts those that are kept.
func (x *Index) Events() (events uint64) {
	for i := range x.processes {
		events += x.processes[i].end - x.processes[i].first
	}
	return events
}

// leastBytes returns a lower bound of what it takes to move some tails.
func (x *Index) leastBytes(tails []tail) (bytes uint64) {
	for _, t := range tails {
		bytes += x.NewestBytes(t.id)
	}
	return bytes
}

// Expire drops the chunks that were started in an epoch or before it.
//
// A process that is not forgotten always needs its last few events. They are copied to
// the spool, so that they do not hold everyone's history in the log. It
// returns how many frames it moved.
func (x *Index) Expire(e Expiry) (_ Progress, moved int, _ error) {
	tails, ok := x.tails(e)
	if !ok {
		return Blocked, 0, nil
	}
	if e.Room > 0 {
		if bytes := x.leastBytes(tails); bytes <= e.Loan {
			e.Stint = math.MaxUint64
		} else if bytes > e.Room {
			return Blocked, 0, nil
		}
	}
	// Each call asks every process for its needs, which takes about as long as to read a frame for every fourth.
	began, most := x.source.Spool.End(), max(minFramesMoved, len(x.processes)/4)
	if e.Urgent {
		most = max(most, urgency*minFramesMoved)
	}
	enough := func(frames int) bool { return moved+frames >= most || x.source.Spool.End()-began >= e.Stint }
	if m := x.moving; m != nil {
		// Another move would undo it.
		if i := slices.IndexFunc(tails, func(t tail) bool { return t.id == m.id }); i > 0 {
			tails[0], tails[i] = tails[i], tails[0]
		}
	}
	for _, t := range tails {
		if enough(0) {
			return Partial, moved, nil
		}
		frames, done, err := x.move(t, func(frames int) bool { return e.Carries > 0 && enough(frames/carryingPace) })
		if moved += frames; !done {
			return Partial, moved, err
		}
		e.Expired(t.id, x.processes[t.id].first)
	}
	for id := range x.processes {
		p := &x.processes[id]
		if cut := p.cut(e.Epoch); cut > p.first {
			p.first, p.births = cut, slices.DeleteFunc(p.births, func(b birth) bool { return b.epoch <= e.Epoch })
			e.Expired(uint32(id), cut)
		}
	}
	x.moving = nil
	return Done, moved, nil
}

// Forget drops processes, given in rising order. The later ones' IDs close the holes.
func (x *Index) Forget(ids []uint32) {
	if len(ids) == 0 {
		return
	}
	if m := x.moving; m != nil {
		earlier, goes := slices.BinarySearch(ids, m.id)
		if m.id -= uint32(earlier); goes {
			x.moving = nil
		}
	}
	kept := make([]process, 0, len(x.processes)-len(ids))
	for id := range x.processes {
		if len(ids) > 0 && ids[0] == uint32(id) {
			ids = ids[1:]
		} else {
			kept = append(kept, x.processes[id])
		}
	}
	x.processes = kept
}

// Cut returns the position before which a process's events go with an epoch.
func (x *Index) Cut(id uint32, epoch uint64) uint64 { return x.processes[id].cut(epoch) }

// Obstructs reports whether the events that a process needs from a position on are too many to be moved out of an epoch's way.
func (x *Index) Obstructs(id uint32, need, epoch uint64) bool {
	p := &x.processes[id]
	return need < p.cut(epoch) && p.end-max(need, p.first) > tailEvents
}

// cut is the position of the first chunk started after the epoch.
func (p *process) cut(epoch uint64) uint64 {
	for _, b := range p.births {
		if b.epoch > epoch {
			return b.pos
		}
	}
	return p.end
}

// Processes counts those that are not forgotten.
func (x *Index) Processes() int { return len(x.processes) }
