// Package throttle keeps a slow rule's processes from saving more than it can judge in time.
//
// Each gets a sliding window: it may save as many events past those that are judged as the judge has lately got
// through in Horizon. So the events that a verdict waits for are always within it. A process that any other
// rule needs has no window, or the slow rule would delay that one too. See journal/refusing-a-backlog.md.
//
// It has no goroutines and reads no clock.
package throttle

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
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
func (g *Gauge) Limits(backlogs []detect.Backlog, now time.Time) Limits {
	byStream := map[event.Stream][]detect.Backlog{}
	for _, b := range backlogs {
		s := event.Stream{Process: b.Process, Incarnation: b.Incarnation}
		byStream[s] = append(byStream[s], b)
	}
	limits, streams := Limits{}, map[event.Stream]*pace{}
	for s, inShards := range byStream {
		if slices.ContainsFunc(inShards, func(b detect.Backlog) bool { return b.Needed }) {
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
	first detect.Backlog
	// judged is a seq, and behind says that more were saved.
	judged float64
	behind bool
	// So many events were judged in so many seconds. Both fade.
	events, seconds float64
	limit           uint64
}

func (p *pace) update(inShards []detect.Backlog, elapsed time.Duration) {
	judged, behind, saved := 0.0, true, uint64(0)
	for _, b := range inShards {
		waiting := p.eventsIn(b)
		judged, behind, saved = max(judged, float64(b.NextSeq)-waiting), behind && waiting > 0, max(saved, b.NextSeq)
	}
	switch {
	case p.behind:
		fading := math.Exp(-float64(elapsed) / float64(paceMemory))
		p.events, p.seconds = max(p.events*fading+judged-p.judged, 0), p.seconds*fading+elapsed.Seconds()
	case !behind && p.limit == math.MaxUint64:
		// Brief backlogs do not add up.
		p.events, p.seconds = 0, 0
	}
	if !behind && saved >= p.limit {
		// The judge has run dry, so only the window has set its pace.
		p.events = 2 * p.window() * p.seconds / Horizon.Seconds()
	}
	if p.judged, p.behind = judged, behind; p.seconds >= leastWatch.Seconds() {
		// A resend adds no work.
		p.limit = max(uint64(judged+p.window()), saved)
	}
}

func (p *pace) window() float64 { return max(p.events/p.seconds*Horizon.Seconds(), leastWindow) }

func (p *pace) eventsIn(b detect.Backlog) float64 {
	if b.Span == math.MaxInt64 {
		return float64(b.Events)
	}
	perSpan := max(float64(b.NextSeq)-float64(p.first.NextSeq), 0) / float64(max(b.Reached-p.first.Reached, 1))
	return min(float64(b.Events), perSpan*float64(b.Span))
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
