package detect

import (
	"cmp"
	"math"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/skew"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Only a predicate follows chains of messages, so a pair at which an early one may end is raised. That takes
// a receipt whose HLC is dragged, and bounds which allow the origin's clock to be over epsilon ahead of the receiver's.

// leewayMemory is how far behind the others a guest may be, and still be compared with their clocks of its time.
const leewayMemory = 2 * int64(roundEvery)

// leeway is where a guest's clock may lately have been, against label time.
type leeway struct {
	// The newer range holds up to the guest's label, and the older one up to label to.
	older, newer event.Range
	to           int64
}

var (
	nowhere  = event.Range{Lo: event.MaxTime / 2, Hi: -event.MaxTime / 2}
	anywhere = event.Range{Lo: nowhere.Hi, Hi: nowhere.Lo}
)

func union(a, b event.Range) event.Range {
	return event.Range{Lo: min(a.Lo, b.Lo), Hi: max(a.Hi, b.Hi)}
}

func (l *leeway) whole() event.Range { return union(l.older, l.newer) }

func (l *leeway) visit(c *serial.Codec) {
	serial.Ints(c, &l.older.Lo, &l.older.Hi, &l.newer.Lo, &l.newer.Hi, &l.to)
}

// noteReceipt takes in a receipt whose HLC is dragged, or the earlier ones that a rule begins with.
// One of the Go SDK's waits for the round, which compares the guests' bounds.
func (g *guest) noteReceipt(d *Detector, e track.At) {
	if !e.FromSDK() && !g.leavesToComb(d, e) {
		g.doubt(e.Label())
		return
	}
	g.draggedTo = max(g.draggedTo, e.Label(), g.mute)
}

// leavesToComb reports whether another sender's receipt waits for the round too. One fast clock drags every member's HLC.
func (g *guest) leavesToComb(d *Detector, e track.At) bool {
	return !g.loose && !g.pending && e.Clock().Measured() && d.swamped(g.rule.join)
}

// noteLeeway records that e's clock counts up to a label.
func (g *guest) noteLeeway(e track.At, to int64) {
	if e.Point().HLC.IsZero() {
		// A process that gives no HLC exchanges no stamps.
		return
	}
	clock, spread := e.Clock(), anywhere
	if clock.Measured() && !clock.Carried {
		spread = clock.Spread
	}
	g.leeway.newer = union(g.leeway.newer, spread)
	if _, sharp := clock.Basis(g.rule.epsilon); !sharp || !clock.Measured() {
		g.rule.join.coarseTo = max(g.rule.join.coarseTo, to)
	}
}

// leavesRoom reports whether a chain between clocks in two ranges can be early.
func (r *rule) leavesRoom(origin, receiver event.Range) bool {
	return origin.Hi-receiver.Lo > r.epsilon-r.labelError()
}

// mayHear reports whether an early chain from another guest may have ended at this one, around a label or later.
func (g *guest) mayHear(origin *guest, label int64) bool {
	j, from := g.rule.join, label-g.rule.reach()
	return min(g.draggedTo, j.coarseTo) >= from && (from < j.recent || g.rule.leavesRoom(origin.leeway.whole(), g.leeway.whole()))
}

// heedDrags doubts one guest of each pair at which an early chain may end in time that is yet to be published.
// It returns the label up to which some guests may be published, if it has yet to comb their later receipts.
func (d *Detector) heedDrags(j *join) (held map[*guest]int64) {
	origins, receivers, last, newest := nowhere, nowhere, int64(math.MinInt64), int64(math.MinInt64/2)
	for _, g := range j.guests {
		if origins, last = union(origins, g.leeway.whole()), max(last, min(g.draggedTo, j.coarseTo)); g.draggedTo >= j.recent {
			receivers = union(receivers, g.leeway.whole())
		}
		if !g.loose {
			newest = max(newest, g.To)
		}
	}
	room := last >= j.recent && j.rule.leavesRoom(origins, receivers)
	for _, g := range j.guests {
		from := g.To - j.rule.reach()
		switch {
		case g.loose:
			g.combed = g.absorbed
		case !g.begun:
		case g.reached() > g.To && from < j.recent && from <= last, room && g.To == g.Since && g.track.Unexaminable(j.rule.followed, j.rule.epsilon):
			g.doubt(min(g.label, last))
		case !room && g.draggedTo >= j.recent-leewayMemory:
			// A frame with wider bounds may yet come for the later ones.
			g.combed = max(g.combed, g.track.LastBy(j.recent))
		}
	}
	if room {
		held = d.combGuests(j, origins)
	}
	for _, to := range held {
		newest = min(newest, to)
	}
	j.ageLeeways(newest)
	return held
}

func (j *join) ageLeeways(published int64) {
	j.recent = max(j.recent, max(published, math.MinInt64/2)-leewayMemory)
	for _, g := range j.guests {
		if l := &g.leeway; l.to < j.recent && g.label >= j.recent {
			*l = leeway{older: l.newer, newer: nowhere, to: g.label}
		}
	}
}

// combGuests combs the quiet guests' receipts, given where their clocks lately were.
func (d *Detector) combGuests(j *join, origins event.Range) (held map[*guest]int64) {
	const roundSteps = 4 << 20
	r, blamed := j.rule, map[*guest]bool{}
	c := combing{epsilon: r.epsilon, ahead: origins.Hi + r.labelError()}
	c.next = func(i int, pos uint64) (e track.At) {
		g := j.guests[i]
		e, g.combed = nextReceipt(g.track, pos, r.epsilon, func(e track.At) bool { return e.Pos() >= g.absorbed }, func(e track.At) bool {
			return e.Pos() < g.absorbed && !g.pending
		})
		return e
	}
	c.snags = func(i int, e track.At, s track.Snag) bool {
		if x := s.Origin; x.OK() {
			origin := d.watchersOf(x.Track()).guestIn(r)
			if origin == nil {
				return false
			}
			skewed := skew.Agree(x.Clock(), e.Clock(), r.epsilon) == skew.Skewed
			if skewed && !origin.loose && !origin.pending && x.Clock().Measured() && e.Clock().Measured() && d.swamped(j) {
				// The chain shows nothing that their bounds do not, and those will get one of them a blanket.
				return false
			}
			// One fast clock reaches many receivers, and one slow clock is reached by many origins.
			if origin.loose || origin.pending || blamed[origin] || skewed {
				origin.doubt(e.Label() + min(x.Point().Time-e.Point().Time, leewayMemory))
				return false
			}
			blamed[origin] = true
		} else if gone := s.Absent.Seq == 0; gone && !s.Uncopied && !e.Unsearched(r.followed, r.epsilon) || !gone && !d.store.Awaits(s.Absent) && !e.Hides(s.Absent) {
			return false
		} else if c.stopped = !gone && d.awaitsStamp(r, e, s.Absent); c.stopped {
			return true
		}
		j.guests[i].doubt(j.guests[i].label)
		return true
	}
	for i, g := range j.guests {
		if !g.loose && g.begun {
			c.add(i, g.combed)
		}
	}
	if slices.ContainsFunc(c.teeth, func(t tooth) bool { return t.Label() < max(j.recent, j.guests[t.member].mute) }) {
		c.ahead = unknownLead
	}
	limit := roundSteps
	if d.store.Finished() {
		limit = math.MaxInt / 2
	}
	c.run(&d.workers[0].comb, limit)
	held = map[*guest]int64{}
	for _, t := range c.teeth {
		// Doubt would begin with the event before.
		g := j.guests[t.member]
		held[g] = max(g.To, min(cmp.Or(t.Prev(), t.At).Label(), t.Label()-1))
	}
	return held
}

// awaitsStamp reports whether a join waits for a missing event that precedes e. Only a pair
// can ask for that of a process which is no guest, and whose home may be elsewhere.
func (d *Detector) awaitsStamp(r *rule, e track.At, missing event.Stamp) bool {
	patience := originPatience
	if t := d.store.Lookup(missing.Process); t != nil && d.watchersOf(t).guestIn(r) != nil {
		patience = relayPatience
	}
	return d.store.Awaits(missing) && d.store.Now() < e.Track().SavedAt(e.Pos())+patience
}

// reviewDrags makes a pair that takes over at a label follow the chains that end just before. The frame that shows
// an origin's bounds to be coarse may have come after their receipt was published.
func (p *pair) reviewDrags(guests [2]*guest, published int64) {
	for s, g := range guests {
		if !g.mayHear(guests[1-s], published) {
			continue
		}
		if p.inquiries == nil {
			p.inquiries = new([2]inquiry)
		}
		p.inquiries[s].review = &review{next: g.track.LastBy(published - p.rule.reach())}
	}
}
