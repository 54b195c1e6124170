// Package clockworld plays two minutes of a pair of processes whose clocks and networks misbehave, and scores a judge's
// verdicts against true time. The measurements are those of the real refclock.Gauge. It shares no code with a judge.
//
// Family.Draw makes a Story from a seed, Story.Play gives its frames, and Score.Add takes the verdicts.
package clockworld

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

const (
	us, ms, second = 1000, 1000_000, 1000_000_000
	never          = 1 << 60

	// Epsilon is that of all stories.
	Epsilon = 5 * ms
	// T0 is the reading of a right clock as they begin.
	T0 = 1_790_000_000 * second
)

// move shifts a wall clock by so much, from a true time on. With no length it is a step.
type move struct{ at, length, by int64 }

// span is a half-open stretch of time.
type span struct{ from, to int64 }

func (s span) has(t int64) bool { return s.from <= t && t < s.to }

// lasted returns how long some spans have by a time.
func lasted(spans []span, t int64) (sum int64) {
	for _, s := range spans {
		sum += min(max(t, s.from), s.to) - s.from
	}
	return sum
}

// wake returns when something that is due at a time happens, if nothing does within the spans. It keeps order.
func wake(spans []span, t int64) int64 {
	for _, s := range spans {
		if s.has(t) {
			t = s.to + (t-s.from)/1000
		}
	}
	return t
}

// slowing adds to a path's two directions for a time.
type slowing struct {
	span
	up, down int64
}

// process is a sender, with its machine and its path.
type process struct {
	// claims says that it gives offsets, lies that those are always zero, and mute that it reports no steps.
	measured, claims, lies, mute bool
	// err is that of its wall clock at the start, and ppm that of its steady clock's rate.
	err, ppm int64
	moves    []move
	// In a freeze, the machine and both its clocks stand still.
	freezes, cuts []span
	// every is the time between its batches.
	up, down, jitter, every int64
	slowings                []slowing
	// At each of these times it goes to a node that knows nothing of its path.
	reconnects []int64

	events []*happening
	frames []*frame
}

// wrong returns its wall clock less true time, and the part of that which is steps.
func (p *process) wrong(t int64) (by, steps int64) {
	for _, m := range p.moves {
		if m.length > 0 {
			by += int64(float64(m.by) * float64(min(max(t-m.at, 0), m.length)) / float64(m.length))
		} else if t >= m.at {
			steps += m.by
		}
	}
	return p.err + by + steps - lasted(p.freezes, t), steps
}

func (p *process) steady(t int64) int64 {
	t -= lasted(p.freezes, t)
	return T0 - 1000*second + t + t*p.ppm/1e6
}

// happening is an event, with what no judge may read.
type happening struct {
	event.Event
	// at is its true time, and steady the reading of its steady clock.
	at, steady int64
	process    int
	// key is the state that it opens, or 0. States with one positive key match.
	key     int
	from    *happening
	flushes bool
}

// episode has the opening and closing events of two matching states.
type episode [2][2]*happening

// start returns when the later began, and overlap how long they truly coexisted, or the gap between them if negative.
func (e *episode) start() int64   { return max(e[0][0].at, e[1][0].at) }
func (e *episode) overlap() int64 { return min(e[0][1].at, e[1][1].at) - e.start() }

// Story has a judged pair, a and b, and a third process that only passes messages. Their states have one field, k.
// Four times a second, a and b hand over a state whose k is positive and the same, with an overlap or a gap of 0.1 to 40 ms.
type Story struct {
	// Name is that of its fault.
	Name   string
	seed   uint64
	length int64
	p      [3]process
	// history says that the events come from a file.
	history bool
	// The node's clock is out by nodeError. It stands still in nodePauses, which nothing shows.
	nodeError  int64
	nodePauses []span
	// talk lists who sends to whom, one message in each gossip. They take at least hop.
	talk        [][2]int
	gossip, hop int64
	// mended is when the clocks are all right again after a fault, or 0.
	mended   int64
	episodes []episode
}

var names = [...]string{"a", "b", "c"}

// clusterTime is the node's clock.
func (s *Story) clusterTime(t int64) int64 { return T0 + t + s.nodeError - lasted(s.nodePauses, t) }

// skew is the true difference of the pair's clocks.
func (s *Story) skew(t int64) int64 {
	a, _ := s.p[0].wrong(t)
	b, _ := s.p[1].wrong(t)
	return a - b
}

// plan returns all events in true order, with nothing that a clock gives them.
func (s *Story) plan(r *rand.Rand) (all []*happening) {
	add := func(i int, t int64, key int) *happening {
		e := &happening{at: wake(s.p[i].freezes, t), process: i, key: key}
		all = append(all, e)
		return e
	}
	for i := range s.p {
		p := &s.p[i]
		add(i, int64(i), -1-i)
		for t := 1 + r.Int64N(p.every); t < s.length+3*second; t += p.every {
			if wake(p.freezes, t) == t {
				add(i, t, 0).flushes = true
			}
		}
	}
	for t := int64(second); t < s.length; t += 250 * ms {
		key, i, overlap := len(s.episodes)+1, r.IntN(2), spread(r, 100*us, 40*ms)*sign(r)
		var e episode
		at := t + r.Int64N(20*ms)
		e[i] = [2]*happening{add(i, at, key), add(i, at+50*ms, -1-i)}
		e[1-i] = [2]*happening{add(1-i, at+50*ms-overlap, key), add(1-i, at+100*ms-overlap, i-2)}
		s.episodes = append(s.episodes, e)
	}
	// Messages go between the episodes, so that only clocks can order those.
	for t := int64(second + 170*ms); s.talk != nil && t < s.length; t += s.gossip {
		at := t
		for _, way := range s.talk {
			sent := add(way[0], at, 0)
			at = sent.at + s.hop + int64(r.ExpFloat64()*float64(s.hop))
			add(way[1], at, 0).from = sent
			at += 100 * us
		}
	}
	slices.SortStableFunc(all, func(a, b *happening) int { return cmp.Compare(a.at, b.at) })
	return all
}

// record fills in a process's next event, as a client would.
func (p *process) record(e *happening) {
	last, stepsBefore := &happening{}, int64(0)
	if len(p.events) > 0 {
		last = p.events[len(p.events)-1]
		_, stepsBefore = p.wrong(last.at)
	}
	wrong, steps := p.wrong(e.at)
	e.Stream, e.Seq = event.Stream{Process: names[e.process], Incarnation: 1}, last.Seq+1
	e.Time, e.steady = T0+e.at+wrong, p.steady(e.at)
	if !p.mute {
		e.Step = steps - stepsBefore
	}
	if p.lies {
		wrong = 0
	}
	if p.claims {
		e.HasOffset, e.Offset = true, event.Range{Lo: wrong - 250*us, Hi: wrong + 250*us}
	}
	if e.key != 0 {
		e.HasState = true
		e.State, _ = event.NewState(event.Field{Name: "k", Value: event.Value{Kind: event.Int, Bits: uint64(e.key)}}) // One small field cannot fail.
	}
	e.HLC.L = e.Time
	for _, cause := range []*happening{last, e.from} {
		if cause != nil && !cause.HLC.Less(e.HLC) {
			e.HLC = event.HLC{L: cause.HLC.L, C: cause.HLC.C + 1}
		}
	}
	if sent := e.from; sent != nil {
		e.Received = []event.Stamp{{Stream: sent.Stream, Seq: sent.Seq, Full: true, Time: sent.Time, HLC: sent.HLC}}
	}
	p.events = append(p.events, e)
}

func abs(x int64) int64 { return max(x, -x) }
