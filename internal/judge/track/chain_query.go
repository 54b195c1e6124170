package track

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/bounds"
	"github.com/skewmon/skewmon/internal/model/event"
)

// A chain from one process to another's event e is early exactly if e follows the first event of the one
// whose reading exceeds e's by over epsilon. That event's HLC and bounds say where a search can stop.

// farAhead is a lead that arrival times show on any clock whose frames take less.
const farAhead = int64(time.Second)

// Origin is the first event of a process with which a chain that is sought can begin.
type Origin struct {
	// near is that event, or an earlier one, and floor no more than its HLC.
	near  At
	floor event.HLC
	// horizon is a time of the cluster before which it is taken not to have happened, unless its messages show more of a lead.
	horizon int64
}

// OriginNear returns one that rules out no chain from the process of an event.
func OriginNear(e At) Origin { return Origin{near: e, horizon: math.MinInt64} }

// Advance moves o on for a later event of the receiver, and reports whether an early chain may lead to that.
func (o *Origin) Advance(e At, epsilon int64) bool {
	hlc, since := e.Point().HLC, e.Point().Time+epsilon+1
	if !o.floor.Less(hlc) || hlc.L < since || !e.Receives() {
		return false
	}
	near := o.near.firstFrom(since)
	if near.Seq() == 1 {
		// The chain may begin with an event that the run before never saved.
		near = cmp.Or(near.Prev(), near)
	}
	return o.moveTo(near, since, e)
}

// moveTo puts the origin at an event, or after it if its reading is below since. It reports whether e may follow it.
func (o *Origin) moveTo(near At, since int64, e At) bool {
	t, hlc := near.Track(), e.Point().HLC
	o.near, o.floor = near, event.HLC{L: since}
	first, newest := near.Point(), t.At(t.count-1)
	if first.HLC.IsZero() && newest.Point().HLC.IsZero() {
		// A process that gives no HLC exchanges no stamps.
		o.floor.L = math.MaxInt64
	}
	if o.floor.Less(first.HLC) && newest.Chunk.incarnation == near.Chunk.incarnation {
		o.floor = first.HLC
	}
	// Nothing else stops a search for a clock that has no bounds, and whose HLC was not dragged as far.
	if !near.Clock().Measured() && hlc.L-newest.Point().Time > farAhead {
		// The origin's own reading may be much later, and is the one in question.
		o.horizon = since - farAhead
	}
	return o.floor.Less(hlc) && !o.excludes(e)
}

// disputes is Advance for an origin that stands beside e, and only for a chain that could add to what is known.
func (o *Origin) disputes(e At, epsilon int64) bool {
	if Disputable(e, o.near, epsilon) {
		return o.Advance(e, epsilon)
	}
	// Bounds that confirm epsilon say nothing of a later frame whose own do not, or that is yet to come.
	return Confirms(e, o.near, epsilon) && o.Advance(e, epsilon) && (Disputable(e, o.near, epsilon) || o.unsaved(e, epsilon))
}

// unsaved reports whether the origin for e is an event that is yet to come.
func (o *Origin) unsaved(e At, epsilon int64) bool {
	t := o.near.Track()
	return o.near.Pos()+1 == t.count && o.near.Point().Time <= e.Point().Time+epsilon && !t.sealed
}

// passDirect moves the origin past the message of a direct dispute, to which only a chain that began
// later can add. It reports whether e may follow it.
func (o *Origin) passDirect(e At, d Dispute, epsilon int64) bool {
	if !d.Open() || d.relayed {
		return true
	}
	t, sent := o.near.Track(), e.Track().store.saved(d.Sent)
	if !sent.OK() || sent.Pos() < o.near.Pos() || sent.Pos()+1 == t.count || t.At(t.count-1).Chunk.incarnation != o.near.Chunk.incarnation {
		return true
	}
	return o.moveTo(t.At(sent.Pos()+1), e.Point().Time+epsilon+1, e)
}

// Predates reports whether no chain from a process is to be sought at e, or before it.
func (e At) Predates(sender *Track) bool {
	if sender.count == 0 {
		return true
	}
	first := sender.At(sender.floor)
	o := OriginNear(first)
	return !o.moveTo(first, first.Point().Time, e)
}

// FromSDK reports whether e comes from the Go SDK, and is measured.
func (e At) FromSDK() bool { return e.Clock().Measured() && e.Chunk.omitsTimes() }

// firstFrom returns the first event around e whose reading is not below the given one, or else its process's last.
func (e At) firstFrom(time int64) At {
	for e.Point().Time >= time {
		prev := e.Prev()
		if !prev.OK() || prev.Point().Time < time {
			return e
		}
		e = prev
	}
	for {
		points := e.Chunk.Points
		for e.Index < len(points)-1 && points[e.Index].Time < time {
			e.Index++
		}
		if points[e.Index].Time >= time || e.Pos()+1 == e.Track().count {
			return e
		}
		e = e.Track().At(e.Pos() + 1)
	}
}

// excludes reports whether x cannot follow the origin.
func (o *Origin) excludes(x At) bool {
	p, clock := x.Point(), x.Clock()
	if !p.HLC.IsZero() && p.HLC.Less(o.floor) || x.searchedBy() < o.horizon && x.searchedBy()+x.lag() < o.horizon-o.near.outrunBy() {
		return true
	}
	if !o.near.OK() {
		return false
	}
	// Offsets are left out, since a chain may contradict them.
	theirs, gap := o.near.Clock(), p.Time-o.near.Point().Time
	for i, b := range clock.Measurements() {
		if other, shared := theirs.On(b.Ref, i); shared && gap < b.Lo-other.Hi {
			return true
		}
	}
	return false
}

// ChainQuery is what a ChainSearch looks for: the stamps from a reading on, of chains from any of its origins.
type ChainQuery struct {
	since   int64
	origins []Origin
	// leaps says to read, of the events whose HLCs have one physical part, only the first, which that came with.
	leaps bool
	// vouchedBy, if not 0, is a true time. The search stops at an event that vouches for it.
	vouchedBy int64
	// Unsaved names the next event of a process that has yet to save its origin, if Seq is not 0.
	Unsaved event.Stamp
}

// Reset makes it look for nothing.
func (q *ChainQuery) Reset() {
	clear(q.origins)
	*q = ChainQuery{since: noSearch, origins: q.origins[:0]}
}

// Empty reports whether it looks for nothing.
func (q *ChainQuery) Empty() bool { return len(q.origins) == 0 }

// Begin includes the chains to e from the process of a nearby event that would begin a dispute, or add to
// the one that is known. That is dear to work out, so it is asked for last.
func (q *ChainQuery) Begin(e, beside At, known func() Dispute, epsilon int64) {
	r, measured := measuredBetween(beside, e, epsilon)
	skewed, o := measured && bounds.Beyond(r, epsilon), OriginNear(beside)
	if skewed && r.Hi < 0 || !beside.OK() || !o.disputes(e, epsilon) {
		return
	}
	// Such bounds keep a doubt open as well as another chain would.
	if d := known(); (!skewed || !d.Open()) && o.passDirect(e, d, epsilon) {
		q.since, q.origins = min(q.since, e.Point().Time+epsilon+1), append(q.origins, o)
		if o.unsaved(e, epsilon) {
			q.Unsaved = event.Stamp{Stream: o.near.ID().Stream, Seq: o.near.Seq() + 1}
		}
	}
}

// End includes those that would end d, which a chain began.
func (q *ChainQuery) End(e, beside At, d Dispute) {
	since := d.answersSince(e)
	answer := Origin{e.Track().store.saved(d.Sent), d.Sent.HLC, math.MinInt64}
	if beside.OK() && beside.Chunk.incarnation != d.Sent.Incarnation {
		answer.floor = event.HLC{L: since}
	}
	q.since, q.origins = min(q.since, since), append(q.origins, answer)
}

// setBack reports whether an origin was read on a bad clock that has stepped since. A stamp that
// an earlier search passed over, for a newer one of that process, may then be the early one.
func (q *ChainQuery) setBack() bool {
	return slices.ContainsFunc(q.origins, func(o Origin) bool {
		return o.near.OK() && o.near.Has(Bad) && o.near.Track().stepsAfter(o.near.Pos())
	})
}

// anySince looks for the readings of every process from one on.
func (q *ChainQuery) anySince(since int64) {
	q.leaps, q.vouchedBy = false, 0
	q.since, q.origins = since, append(q.origins[:0], Origin{floor: event.HLC{L: since}, horizon: math.MinInt64})
}

func (q *ChainQuery) excludes(x At) bool {
	if q.vouchedBy != 0 && x.vouches(q.vouchedBy) {
		return true
	}
	for i := range q.origins {
		if !q.origins[i].excludes(x) {
			return false
		}
	}
	return true
}

// excludesSkipped reports whether it excludes an event that was not copied, because it excludes a later one.
func (q *ChainQuery) excludesSkipped(store *Store, s event.Stamp) bool {
	t := store.byName[s.Process]
	if t == nil {
		return false
	}
	next := t.keptAfter(s.Incarnation, s.Seq)
	return next.OK() && q.excludes(next)
}

func (q *ChainQuery) excludesStamp(s event.Stamp) bool {
	return s.Full && !slices.ContainsFunc(q.origins, func(o Origin) bool { return !s.HLC.Less(o.floor) })
}
