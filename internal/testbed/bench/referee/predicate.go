package referee

import (
	"slices"
	"sort"
)

// violation is one that truly happened.
type violation struct {
	// begin is its true start, and due the moment for which that was scheduled.
	begin, due int64
	// seqs name a pair's two intervals.
	seqs [2]uint64
	// settled says that a verdict accounts for it. Excused says that a span ends
	// so near that the error of its label may be all that parts them.
	settled, excused bool
	// likely says that its first verdict was marked so.
	likely bool
}

// predicate follows one rule on one set of towers.
type predicate struct {
	// towers are a pair's. They are unused for the rule over all towers.
	towers [2]int32
	// reach is how far apart their channels may be and still collide.
	reach int32
	// next is the first change of each that the sweep has not passed.
	next [2]int
	// awaited holds the true violations not yet dealt with, oldest first.
	awaited []violation
	// violated is set if its clear spans are read.
	violated *periods
	// pending is the stretch that has begun and has yet to last long enough, if its begin is set.
	pending violation
	// from is the newest verdict's, and cited holds the newest pairs reported.
	from   int64
	cited  [][2]uint64
	alarms int64
	// clipped is the first verdict that cited less than a whole interval, which
	// only a predicate that was skewed at some time may do.
	clipped string
	skewed  bool
	// resumes is where its newest skew span ends, until a verdict is dated there. A violation that outlasts it is cited again.
	resumes instant
	// firstDoubt describes its first uncertain span, for whoever traces a miss.
	firstDoubt string
	// pause is set if one of its towers is ever paused.
	pause *pause
	// caughtUp says that a verdict has come on a time after that pause.
	caughtUp bool
}

// sweep merges a pair's changes up to a true time, and notes each moment at
// which one tower took a channel within reach of the other's.
func (p *predicate) sweep(histories []history, through int64) {
	a, b := histories[p.towers[0]].changes, histories[p.towers[1]].changes
	i, j := p.next[0], p.next[1]
	heldA, heldB := held(&a, i), held(&b, j)
	for nextA, nextB := coming(&a, i), coming(&b, j); min(nextA, nextB) < through; {
		var later *change
		if nextA <= nextB {
			later = a.at(i)
			i++
			heldA, nextA = later.channel, coming(&a, i)
		} else {
			later = b.at(j)
			j++
			heldB, nextB = later.channel, coming(&b, j)
		}
		collides := conflict(heldA, heldB, p.reach)
		p.violated.note(later.at, collides)
		if collides {
			p.awaited = append(p.awaited, violation{begin: later.at, due: later.due(), seqs: [2]uint64{a.at(i - 1).seq, b.at(j - 1).seq}})
		}
	}
	p.next = [2]int{i, j}
}

func conflict(a, b, reach int32) bool { return uint32(a-b+reach) <= uint32(2*reach) && a != unsaved }

// held is the channel that a tower holds before its change next.
func held(changes *ring[change], next int) int32 {
	if next == 0 {
		return unsaved
	}
	return changes.at(next - 1).channel
}

// coming is the true time of a tower's change next, if it has happened.
func coming(changes *ring[change], next int) int64 {
	if next == changes.end {
		return forever
	}
	return changes.at(next).at
}

// between returns the awaited violations that began from one time to another.
func (p *predicate) between(from, to int64) []violation {
	first := sort.Search(len(p.awaited), func(i int) bool { return p.awaited[i].begin >= from })
	rest := p.awaited[first:]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].begin > to })]
}

// remembered is how many reported pairs are kept to catch a repeat. An older
// repeat is caught by its order.
const remembered = 16

// cite notes a reported pair, and reports whether it is new.
func (p *predicate) cite(seqs [2]uint64) bool {
	if slices.Contains(p.cited, seqs) {
		return false
	}
	p.cited = append(p.cited[max(0, len(p.cited)+1-remembered):], seqs)
	return true
}
