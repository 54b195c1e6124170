package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// MostTargets is how many events Pasts can look for.
const MostTargets = 128

// farthest is how many events of one process Pasts reads in one go.
const farthest = 256

// Pasts looks for chains of messages from many targets at once. It carries a bit for each along the
// stamps, as a vector clock would, and so reads an event once where every walk would read it again.
// Whatever is not plain counts as following all targets, and is thus left to a Walker.
//
// It holds until the store's next Add, Tick or Release.
type Pasts struct {
	// Steps counts the events that it has read.
	Steps int
	// oldest is the least HLC of a target. Nothing before it matters.
	oldest event.HLC
	// lanes is indexed by track. Those of another serial are empty.
	lanes  []pastLane
	tracks []*Track
	serial uint64
}

// targetSet has a bit for each target.
type targetSet [MostTargets / 64]uint64

var noTargets, allTargets = targetSet{}, targetSet{^uint64(0), ^uint64(0)}

// pastLane has the targets that the events of a process's newest run may follow.
type pastLane struct {
	serial uint64
	// sets begins at position first, before which all are too old. It is empty until that is found.
	first uint64
	sets  []targetSet
	// busy says that it is being extended, or cannot be.
	busy    bool
	targets []pastTarget
	// stamps has those of the next events, from index followed on.
	stamps   []pastStamp
	followed int
}

// pastStamp has the index of a track, or else endOfEvent or unbelieved.
type pastStamp struct {
	track int
	pos   uint64
}

const endOfEvent, unbelieved = -1, -2

type pastTarget struct {
	pos uint64
	bit int
}

// Reset forgets all, and takes up to MostTargets new ones, of which there must be some.
func (p *Pasts) Reset(targets []At) {
	p.serial, p.oldest, p.tracks = p.serial+1, event.HLC{}, targets[0].Track().store.Tracks
	if more := len(p.tracks) - len(p.lanes); more > 0 {
		p.lanes = append(p.lanes, make([]pastLane, more)...)
	}
	for bit, e := range targets {
		hlc, lane := e.Point().HLC, p.lane(e.Track().Index)
		if hlc.IsZero() {
			continue
		}
		if p.oldest.IsZero() || hlc.Less(p.oldest) {
			p.oldest = hlc
		}
		lane.targets = append(lane.targets, pastTarget{e.Pos(), bit})
	}
}

// HappenedBefore reports whether a chain of messages leads from e to f, if e is a target and that is known.
func (p *Pasts) HappenedBefore(e, f At) (before, known bool) {
	targets := p.lane(e.Track().Index).targets
	i := slices.IndexFunc(targets, func(t pastTarget) bool { return t.pos == e.Pos() })
	if i < 0 || f.Pos() < f.Track().RunStart() {
		return false, false
	}
	set, bit := p.of(f.Track().Index, f.Pos()), targets[i].bit
	return set[bit/64]>>(bit%64)&1 == 1, *set != allTargets
}

func (p *Pasts) lane(track int) *pastLane {
	lane := &p.lanes[track]
	if lane.serial != p.serial {
		*lane = pastLane{serial: p.serial, sets: lane.sets[:0], targets: lane.targets[:0], stamps: lane.stamps[:0]}
	}
	return lane
}

// of returns the set of a position in the newest run.
func (p *Pasts) of(track int, pos uint64) *targetSet {
	lane := p.lane(track)
	if pos >= lane.first+uint64(len(lane.sets)) && !p.extend(lane, p.tracks[track], pos) {
		return &allTargets
	}
	if pos < lane.first {
		return &noTargets
	}
	return &lane.sets[pos-lane.first]
}

// extend reports whether it could bring a lane up to a position.
func (p *Pasts) extend(lane *pastLane, t *Track, pos uint64) bool {
	if lane.busy || pos >= t.count {
		return false
	}
	lane.busy = true
	if len(lane.sets) == 0 && !p.begin(lane, t.At(pos)) {
		return false
	}
	next := lane.first + uint64(len(lane.sets))
	if pos > next+farthest {
		return false
	}
	for set := lane.sets[len(lane.sets)-1]; next <= pos; next++ {
		if p.Steps++; lane.followed == len(lane.stamps) {
			lane.read(t.At(next))
		}
		p.receive(&set, lane)
		for _, target := range lane.targets {
			if target.pos == next {
				set[target.bit/64] |= 1 << (target.bit % 64)
			}
		}
		lane.sets = append(lane.sets, set)
	}
	lane.busy = false
	return true
}

// begin starts a lane at its last event that is too old, and reports whether it found that near e.
func (p *Pasts) begin(lane *pastLane, e At) bool {
	for n := 0; n < farthest && e.OK() && e.Pos() >= e.Track().RunStart(); n, e = n+1, e.Prev() {
		if p.tooOld(e) {
			// What later ones that are as old have received must not be followed.
			for next := e.Next(); n < farthest && next.OK() && (p.tooOld(next) || next.Point().HLC.IsZero()); n, next = n+1, next.Next() {
				e = next
			}
			lane.first, lane.sets = e.Pos(), append(lane.sets, noTargets)
			return n < farthest
		}
	}
	return false
}

func (p *Pasts) tooOld(e At) bool {
	hlc := e.Point().HLC
	return !hlc.IsZero() && hlc.Less(p.oldest)
}

// read lists the stamps of some events from e on. They lie together in memory, and the events are needed in no such order.
func (lane *pastLane) read(e At) {
	c, table := e.Chunk, &e.Chunk.table
	stop := min(e.Index+eventsAtOnce, len(c.Points))
	plain := table.PlainFrom(table.Start(e.Index).Links, table.Start(stop).Links)
	// Plain stamps of one peer differ only in their numbers.
	var peers [16]struct {
		peer uint32
		seq  uint64
		pastStamp
	}
	lane.stamps, lane.followed = lane.stamps[:0], 0
	for i := e.Index; i < stop; i++ {
		for n, end := table.Start(i).Links, table.Ends[i].Links; n < end; n++ {
			if n < plain {
				lane.stamps = append(lane.stamps, c.pastStamp(table.Link(n)))
				continue
			}
			l := table.Links[n]
			seq, known := table.Seq(l), &peers[int(l.Peer())%len(peers)]
			if known.peer != l.Peer()+1 || seq < known.seq {
				known.peer, known.seq, known.pastStamp = l.Peer()+1, seq, c.pastStamp(table.Link(n))
			}
			lane.stamps = append(lane.stamps, pastStamp{known.track, known.pos + seq - known.seq})
		}
		lane.stamps = append(lane.stamps, pastStamp{track: endOfEvent})
	}
}

func (c *Chunk) pastStamp(l event.Link) pastStamp {
	if from, believed := c.sourceOf(l); believed {
		return pastStamp{from.Track.Index, from.Pos}
	}
	return pastStamp{track: unbelieved}
}

// receive adds the sets of the events that the stamps of a lane's next event name.
func (p *Pasts) receive(set *targetSet, lane *pastLane) {
	for ; lane.stamps[lane.followed].track != endOfEvent; lane.followed++ {
		sent := &allTargets
		if s := lane.stamps[lane.followed]; s.track != unbelieved {
			sent = p.of(s.track, s.pos)
		}
		for i := range set {
			set[i] |= sent[i]
		}
	}
	lane.followed++
}
