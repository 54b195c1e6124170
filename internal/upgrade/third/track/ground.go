package track

import (
	"cmp"
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Ground holds what one predicate's long walks have ruled out, so that the next reads only what is new.
// An event that does not follow a target follows no later event of the target's stream either.
type Ground struct{ plots []plot }

// plot holds, for some streams, the newest event that is known not to follow a target.
type plot struct {
	target EventID
	label  int64
	fences map[event.Stream]fence
}

// fence names an event of a stream. The reading tells it from that of a later holder of a forgotten name.
type fence struct {
	seq  uint64
	time int64
	hlc  event.HLC
}

// stale reports whether a walk would stop short of the fence anyway. Its event may have long left memory.
func (f fence) stale(target event.HLC) bool { return !f.hlc.IsZero() && !target.Less(f.hlc) }

// plotFor returns the newest plot that holds for a target, or nil. The ground may be nil.
func (g *Ground) plotFor(target At) *plot {
	if g == nil {
		return nil
	}
	id := target.ID()
	for i := len(g.plots) - 1; i >= 0; i-- {
		if p := &g.plots[i]; p.target.Stream == id.Stream && p.target.Seq <= id.Seq {
			return p
		}
	}
	return nil
}

// end returns the position after the events of a run that are ruled out, unless the target's HLC
// rules out as much. The plot may be nil.
func (p *plot) end(t *Track, r *run, target event.HLC) uint64 {
	if p == nil {
		return 0
	}
	stream := event.Stream{Process: t.Name, Incarnation: r.incarnation}
	if f, ok := p.fences[stream]; ok && !f.stale(target) {
		if e := t.store.saved(event.Stamp{Stream: stream, Seq: f.seq}); e.OK() && e.Point().Time == f.time {
			return e.Pos() + 1
		}
	}
	return 0
}

// Targets come only roughly in order, so each process keeps two plots that lie epsilonsApart.
const epsilonsApart = 8

// soonStale reports whether the target of the next plot will rule out by its HLC all that led to an event.
// A walk from that is long only if messages are dense, and nothing of it is worth keeping.
func (w *Walker) soonStale(from At) bool {
	hlc, e := from.Point().HLC, w.target
	t, apart := e.Track(), epsilonsApart*e.Epsilon()
	return !hlc.IsZero() && (hlc.L-e.Point().Time < apart || !t.At(t.LastBy(e.Label()+apart)).Point().HLC.Less(hlc))
}

// survey keeps what a walk from an event has covered, having found nothing.
func (w *Walker) survey(from At) {
	if w.soonStale(from) {
		return
	}
	e, store := w.target, w.target.Track().store
	next := plot{e.ID(), e.Label(), map[event.Stream]fence{}}
	var before []plot
	if known := w.known; known != nil {
		if known.target != next.target && next.label-known.label < epsilonsApart*e.Epsilon() {
			return
		}
		maps.Copy(next.fences, known.fences)
		maps.DeleteFunc(next.fences, func(s event.Stream, f fence) bool { return f.stale(w.hlc) || !store.Keeps(s) })
		if known.target != next.target {
			before = []plot{*known}
		}
	}
	for _, s := range w.queue {
		if x := s.track.At(s.to); x.OK() && x.Seq() > next.fences[x.ID().Stream].seq {
			next.fences[x.ID().Stream] = fence{x.Seq(), x.Point().Time, x.Point().HLC}
		}
	}
	g := cmp.Or(*w.Ground, new(Ground))
	g.plots = slices.DeleteFunc(g.plots, func(p plot) bool {
		return p.target.Process == next.target.Process || !store.Keeps(p.target.Stream)
	})
	g.plots, *w.Ground, w.known = append(append(g.plots, before...), next), g, nil
}

// Visit saves or restores the ground.
func (g *Ground) Visit(c *serial.Codec) {
	serial.Slice(c, &g.plots, func(p *plot) {
		visitStream(c, &p.target.Stream)
		serial.Ints(c, &p.target.Seq)
		serial.Ints(c, &p.label)
		streams := slices.SortedFunc(maps.Keys(p.fences), compareStreams)
		if c.Reading() {
			p.fences = map[event.Stream]fence{}
		}
		serial.Slice(c, &streams, func(stream *event.Stream) {
			f := p.fences[*stream]
			visitStream(c, stream)
			serial.Ints(c, &f.seq, &f.hlc.C)
			if serial.Ints(c, &f.time, &f.hlc.L); c.Reading() {
				p.fences[*stream] = f
			}
		})
	})
}

func visitStream(c *serial.Codec, s *event.Stream) {
	c.String(&s.Process)
	serial.Ints(c, &s.Incarnation)
}

func compareStreams(a, b event.Stream) int {
	return cmp.Or(cmp.Compare(a.Process, b.Process), cmp.Compare(a.Incarnation, b.Incarnation))
}
