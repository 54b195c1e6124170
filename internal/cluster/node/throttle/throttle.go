// Package throttle keeps a slow rule's processes from saving more than it can judge in time.
//
// Each gets a sliding window: it may save as many events past those that are judged as the judge has lately got
// through in Horizon. So the events that a verdict waits for are always within it. A process that any other
// rule needs has no window, or the slow rule would delay that one too. See journal/decisions/refusing-a-backlog.md.
//
// It has no goroutines and reads no clock.
package throttle

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/standing"
)

const (
	// Horizon leaves half of a verdict's 10 s for the judge's pace to vary.
	Horizon = 5 * time.Second
	// The pace is known once a process has had a backlog for leastWatch, and is a mean over about paceMemory.
	leastWatch, paceMemory = time.Second, 3 * time.Second
	// A rule counts as slow for so much longer, since senders that were held back come with all that they have.
	probation = 10 * time.Second
	// leastWindow lets a process go on, however slow the pace.
	leastWindow = 4
)

// Gauge works out the windows. The zero value is ready. It is not safe for concurrent use.
type Gauge struct {
	slowAt  map[string]time.Time
	streams map[event.Stream]*pace
	at      time.Time
}

// NoteSlow takes the rules that are slow in any shard.
func (g *Gauge) NoteSlow(rules []string, now time.Time) {
	if g.slowAt == nil {
		g.slowAt = map[string]time.Time{}
	}
	for _, name := range rules {
		g.slowAt[name] = now
	}
	maps.DeleteFunc(g.slowAt, func(_ string, at time.Time) bool { return now.Sub(at) > probation })
}

// Rules returns those to ask for the backlogs of.
func (g *Gauge) Rules() []string { return slices.Sorted(maps.Keys(g.slowAt)) }

// Limits takes the backlogs of all shards.
func (g *Gauge) Limits(backlogs []standing.Backlog, now time.Time) Limits {
	byStream := map[event.Stream][]standing.Backlog{}
	for _, b := range backlogs {
		s := event.Stream{Process: b.Process, Incarnation: b.Incarnation}
		byStream[s] = append(byStream[s], b)
	}
	limits, streams := Limits{}, map[event.Stream]*pace{}
	for s, inShards := range byStream {
		if slices.ContainsFunc(inShards, func(b standing.Backlog) bool { return b.Needed }) {
			continue
		}
		p := g.streams[s]
		if p == nil {
			p = &pace{first: inShards[0], limit: math.MaxUint64}
		}
		p.update(inShards, now.Sub(g.at))
		streams[s], limits[s] = p, p.limit
	}
	g.streams, g.at = streams, now
	return limits
}

// pace follows how fast one stream is judged.
type pace struct {
	// first shows how many events a span of its time has.
	first standing.Backlog
	// judged is a seq, and behind says that more were saved. While it blocks, its window is shut.
	judged         float64
	behind, blocks bool
	// So many events were judged in so many seconds. Both fade.
	events, seconds float64
	// spell is how long it has been behind, and stalled for how much of that nothing more was judged.
	spell, stalled time.Duration
	limit          uint64
}

func (p *pace) update(inShards []standing.Backlog, elapsed time.Duration) {
	judged, behind, saved, due := 0.0, true, uint64(0), uint64(0)
	for _, b := range inShards {
		waiting := p.eventsIn(b)
		judged, behind, saved = max(judged, float64(b.NextSeq)-waiting), behind && waiting > 0, max(saved, b.NextSeq)
		if b.Trails > 0 {
			due = max(due, b.NextSeq+1+uint64(min(p.density(b)*float64(b.Trails), math.MaxUint32)))
		}
	}
	switch {
	case p.behind:
		p.advance(judged-p.judged, elapsed)
	case !behind && p.limit == math.MaxUint64:
		// Brief backlogs do not add up.
		p.events, p.seconds = 0, 0
	}
	if !behind && !p.blocks && saved >= p.limit && p.spell < Horizon/2 {
		// The judge has soon run dry, so only the window has set its pace.
		p.events = 2 * p.window() * p.seconds / Horizon.Seconds()
	}
	if !behind {
		p.spell, p.stalled = 0, 0
	}
	if p.judged, p.behind = judged, behind; p.seconds >= leastWatch.Seconds() {
		// A resend adds no work.
		p.limit = max(saved, due)
		if p.blocks = slices.ContainsFunc(inShards, func(b standing.Backlog) bool { return b.Blocks }); !p.blocks {
			p.limit = max(p.limit, uint64(judged+p.window()))
		}
	}
}

// advance spreads what was judged over the time since the last such news, or a leap would pass for the pace.
func (p *pace) advance(events float64, elapsed time.Duration) {
	left := func(after time.Duration) float64 { return math.Exp(-float64(after) / float64(paceMemory)) }
	weight := func(of time.Duration) float64 { return paceMemory.Seconds() * (1 - left(of)) }
	p.events, p.seconds = p.events*left(elapsed), p.seconds*left(elapsed)+weight(elapsed)
	if p.spell, p.stalled = p.spell+elapsed, p.stalled+elapsed; events != 0 {
		p.events, p.stalled = max(p.events+events/p.stalled.Seconds()*weight(p.stalled), 0), 0
	}
}

func (p *pace) window() float64 { return max(p.events/p.seconds*Horizon.Seconds(), leastWindow) }

func (p *pace) eventsIn(b standing.Backlog) float64 {
	if b.Span == math.MaxInt64 {
		return float64(b.Events)
	}
	return min(float64(b.Events), p.density(b)*float64(b.Span))
}

// density is the stream's events in a nanosecond.
func (p *pace) density(b standing.Backlog) float64 {
	return max(float64(b.NextSeq)-float64(p.first.NextSeq), 0) / float64(max(b.Reached-p.first.Reached, 1))
}

// Limits holds the seq from which frames are refused, for each stream that only slow rules need.
type Limits map[event.Stream]uint64

// Refuses reports whether a frame begins past its stream's window.
func (l Limits) Refuses(f *event.Frame) bool {
	limit, limited := l[f.Stream]
	return limited && f.Seq >= limit
}

// RefusesRequest is Refuses for frames whose sender waits for all to be saved. It
// holds up no stream that another rule needs, and never cuts one short.
func (l Limits) RefusesRequest(frames []event.Frame) (refused bool) {
	begun := map[event.Stream]bool{}
	for i := range frames {
		f := &frames[i]
		if _, limited := l[f.Stream]; !limited {
			return false
		}
		refused, begun[f.Stream] = refused || !begun[f.Stream] && l.Refuses(f), true
	}
	return refused
}
