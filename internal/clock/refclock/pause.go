package refclock

import "slices"

// A node's pause contradicts no probe unless it is longer than a round trip. A shorter one makes the node's probes
// seem slower on their way out, and other nodes' probes of it quicker, as a change in the network would.
// Nothing tells the two apart, so ceilings are raised until events are in their true order in either case.

// unseenPause returns how long this node may have stood still before its clock read now: by as much as
// the promptest later probe was late. It may have been longer by that path's quickest trip, but
// nodes' bounds on each other already have that much to spare.
//
// The node's own ceiling is raised by it too, since others' floors take its clock to have run on.
//
// The promptest reference may have paused with this node, so a later one counts too. That is only up to
// two of its round trips: a longer pause contradicts its answer, and one congested link must not blur every frame.
func (v *View) unseenPause(now int64) int64 {
	least, most, heard := int64(0), int64(0), false
	for i := range v.refs {
		r := &v.refs[i]
		if !r.apart || now-r.heardAt >= peerLife {
			continue
		}
		most = max(most, min(r.late, 2*r.roundTrip))
		if r.heardAt >= min(now, v.confirmedAt) && (!heard || r.late < least) {
			least, heard = r.late, true
		}
	}
	return max(least, most)
}

// keptHighs limits the length of pastHighs.
const keptHighs = 16

// pastHighs are the high ends that an offset had before quicker probes lowered it, from the oldest and highest.
// The peer may have paused instead, so they still apply to events from before those probes, and for as long
// afterwards as its own clients keep floors that take it to have run on. Views share them.
type pastHighs []pastHigh

// pastHigh held until a probe that left when the node's clock read until.
type pastHigh struct{ hi, until int64 }

func (p pastHighs) with(newest pastHigh) pastHighs {
	for len(p) > 0 && p[len(p)-1].hi <= newest.hi {
		p = p[:len(p)-1]
	}
	p = append(slices.Clip(p), newest)
	if len(p) <= keptHighs {
		return p
	}
	// Of the two that are most alike, the higher stands for both.
	alike := 0
	for i := range len(p) - 1 {
		if p[i].hi-p[i+1].hi < p[alike].hi-p[alike+1].hi {
			alike = i
		}
	}
	p[alike+1].hi = p[alike].hi
	return slices.Delete(p, alike, alike+1)
}

// above returns how far over hi the offset may have been at any event by which the peer had reached floor.
func (p pastHighs) above(hi, floor int64, drift Drift) (most int64) {
	for _, past := range p {
		// A client's floor gives up the drift as it ages.
		if since := max(floor-past.hi-past.until, 0); since < floorLife {
			most = max(most, past.hi-drift.gain(since)-hi)
		}
	}
	return most
}
