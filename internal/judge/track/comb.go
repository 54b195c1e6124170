package track

import "github.com/skewmon/skewmon/internal/model/event"

// Comb rules out early chains for a whole group at once. What precedes one receipt and begins no early chain to it
// begins none to a receipt with a later reading. So if receipts come in order of reading, it reads each event once.
// It is used within one turn. The zero value is ready.
type Comb struct {
	// serial counts the resets, and covered is indexed by the id of a run.
	serial  uint64
	covered []coverage
	queue   []stretch
	// since is the least reading with which an early chain can begin, and horizon the earliest time of the cluster.
	since, horizon int64
}

// Snag is why a chain to a receipt cannot be ruled out: an event that it may begin with, or else one that is not
// saved. With neither, events that it may have passed through are not kept, and Uncopied says that they never were.
type Snag struct {
	Origin   At
	Absent   event.Stamp
	Uncopied bool
}

// Reset forgets what it has read.
func (c *Comb) Reset() { c.serial++ }

// Pass reads back from the receipt e, as far as a time of the cluster. It asks snags about each event whose reading
// is over epsilon later, and each that is missing. It reports whether none was one, and how much it read.
func (c *Comb) Pass(e At, epsilon, horizon int64, snags func(Snag) bool) (clean bool, steps int) {
	since := e.Point().Time + epsilon + 1
	if since < c.since || horizon < c.horizon || c.serial == 0 {
		c.Reset()
	}
	c.since, c.horizon, c.queue, clean = since, horizon, c.queue[:0], true
	c.push(e.Track(), e.runOf(), e.Pos())
	for i := 0; i < len(c.queue) && clean; i++ {
		s := c.queue[i]
		x := s.track.At(s.to)
		for ; clean && x.OK() && !c.excludes(x); x = x.Prev() {
			steps++
			clean = x.Point().Time < since || x.Has(Bad) && measuredWell(x, e, epsilon) || !snags(Snag{Origin: x})
			for l := range x.Chunk.table.LinksOf(x.Index) {
				steps++
				clean = clean && c.follow(x.Chunk, l, snags)
			}
			if x.Pos() == s.from {
				clean = clean && (x.Index > 0 || !x.followsUncopied() || !snags(Snag{Uncopied: true}))
				break
			}
		}
		clean = clean && (x.OK() || !snags(Snag{}))
	}
	if !clean {
		c.Reset()
	}
	return clean, steps
}

func (c *Comb) excludes(x At) bool {
	p, clock := x.Point(), x.Clock()
	if !p.HLC.IsZero() && p.HLC.L < c.since {
		return true
	}
	if clock.Measured() {
		return x.latest() < c.horizon
	}
	return x.searchedBy() < c.horizon && x.searchedBy()+x.lag() < c.horizon
}

func (c *Comb) follow(in *Chunk, l event.Link, snags func(Snag) bool) (clean bool) {
	if l.Full > 0 && in.table.Fulls[l.Full-1].HLC.L < c.since {
		return true
	}
	if t := in.sender(l); t != nil {
		if r, end := t.locate(in.table.Peers[l.Peer].Incarnation, l.Seq); r != nil {
			pos := r.pos + l.Seq - r.seq
			if c.push(t, r, min(pos, end-1)); pos < end {
				return true
			}
		}
	}
	s, store := in.table.Stamp(l), in.track.store
	if store.Awaits(s) || store.lost(s) {
		return !snags(Snag{Absent: s})
	}
	return !snags(Snag{Uncopied: store.precedesCopy(s)})
}

// push schedules the events of a run up to pos, less those already scheduled.
func (c *Comb) push(t *Track, r *run, pos uint64) {
	for int(r.id) >= len(c.covered) {
		c.covered = append(c.covered, coverage{})
	}
	from, covered := r.pos, &c.covered[r.id]
	if covered.serial == c.serial {
		from = covered.to + 1
	}
	if from <= pos {
		*covered, c.queue = coverage{serial: c.serial, to: pos}, append(c.queue, stretch{track: t, from: from, to: pos})
	}
}
