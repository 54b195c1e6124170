package explain

import (
	"context"
	"errors"
	"sort"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	// maxEvents is shared among a predicate's processes, each of which gets at
	// least minEvents.
	maxEvents, minEvents = 20_000, 32
	maxRelays            = 32
	// maxBytes of states and stamps are shared likewise, and each relay gets relayBytes. A list that
	// is stored once is spelt out in every event here, so the size on disk says little.
	maxBytes, relayBytes = 16 << 20, 1 << 20
)

// scope says how much history to read around a verdict.
type scope struct {
	// margin is added on both sides, in epsilons.
	margin int64
	// hops is how far to follow stamps to other processes.
	hops int
	// tight keeps nothing of a cited process but its cited interval.
	tight bool
	// before and after are added to the margin, in nanoseconds.
	before, after int64
}

// excerpt is some of a process's saved events, in order. It may leave out the
// middle of a long interval.
type excerpt struct {
	process string
	events  []event.Event
	bytes   int
	// cut says that it stopped at its limit, and restated that its first event
	// was given the state of one that has expired.
	cut, restated bool
}

// gathering is one reading of history around a verdict.
type gathering struct {
	source   Source
	from, to int64
	// limit and room are the most events and bytes of an excerpt.
	limit, room int
}

// gather returns the excerpts of the verdict's processes, and then of relays.
func gather(ctx context.Context, source Source, v *verdict.Verdict, s scope) ([]excerpt, error) {
	margin := s.margin * int64(v.Epsilon)
	g := gathering{source, v.From - margin - s.before, max(v.From, v.To) + margin + s.after, max(maxEvents/len(v.Processes), minEvents), maxBytes / len(v.Processes)}
	var excerpts []excerpt
	seen := map[string]bool{}
	for i, process := range v.Processes {
		var cited *verdict.Interval
		if i < len(v.Intervals) {
			cited = &v.Intervals[i]
		}
		x, err := g.read(ctx, process, cited, s.tight)
		if err != nil {
			return nil, err
		}
		excerpts, seen[process] = append(excerpts, x), true
	}
	if v.Reason == verdict.Relay {
		seen[v.Message] = true // The verdict was reached without its events.
	}
	g.room = relayBytes
	for range s.hops {
		for _, process := range senders(excerpts, seen) {
			if len(excerpts) >= len(v.Processes)+maxRelays {
				break
			}
			x, err := g.read(ctx, process, nil, false)
			if err != nil {
				return nil, err
			}
			if len(x.events) > 0 {
				excerpts = append(excerpts, x)
			}
		}
	}
	return excerpts, nil
}

// senders lists the processes that the excerpts have stamps of, and adds them to seen.
func senders(excerpts []excerpt, seen map[string]bool) (names []string) {
	for _, x := range excerpts {
		for i := range x.events {
			for _, s := range x.events[i].Received {
				if !seen[s.Process] {
					names, seen[s.Process] = append(names, s.Process), true
				}
			}
		}
	}
	return names
}

func before(incarnation, seq uint64, ev *event.Event) bool {
	return incarnation < ev.Incarnation || incarnation == ev.Incarnation && seq < ev.Seq
}

// read takes the window and the event after it, preceded by the event that gave
// the state in which the window begins. It takes a cited interval's opening too.
func (g *gathering) read(ctx context.Context, process string, cited *verdict.Interval, tight bool) (excerpt, error) {
	x := excerpt{process: process}
	first, firstErr := g.source.Place(ctx, process, g.from)
	last, lastErr := g.source.Place(ctx, process, g.to)
	if err := errors.Join(firstErr, lastErr); err != nil || first.Seq == 0 {
		return x, err
	}
	within := cited != nil && first.Stream == cited.Stream && first.Opening == cited.Seq
	if cited != nil && !within && (tight || before(cited.Incarnation, cited.Seq, &event.Event{Stream: first.Stream, Seq: first.Seq})) {
		first.Stream, first.Seq, first.Opening = cited.Stream, cited.Seq, 0
	}
	if first.Opening != 0 && first.Opening < first.Seq {
		if err := g.take(ctx, &x, first, first.Opening, func(*event.Event) bool { return true }); err != nil {
			return x, err
		}
	}
	err := g.take(ctx, &x, first, first.Seq, func(ev *event.Event) bool {
		if cited != nil && !before(cited.Incarnation, cited.Seq, ev) {
			return false
		}
		return before(last.Incarnation, last.Seq, ev) || tight && cited != nil && ev.HasState
	})
	if within && len(x.events) > 0 && !x.events[0].HasState {
		x.events[0].HasState, x.events[0].State, x.restated = true, cited.State, true
	}
	return x, err
}

var errEnough = errors.New("enough events")

// take appends events from a seq up to the one that final accepts, unless they
// have expired. The first has what the cluster knew of its clock, or from an earlier release the offset in force at the place.
func (g *gathering) take(ctx context.Context, x *excerpt, at past.Place, seq uint64, final func(*event.Event) bool) error {
	err := g.source.Events(ctx, api.EventQuery{Process: x.process, Incarnation: at.Incarnation, Seq: seq}, func(saved *event.Event) error {
		ev := saved.Clone()
		if ev.Seq == seq && !ev.HasOffset && ev.Doubt == nil {
			ev.HasOffset, ev.Offset = at.HasOffset, at.Offset
		}
		x.events = append(x.events, ev)
		x.bytes += len(ev.State.Shape) + len(ev.State.Values) + event.BytesOf(ev.Received)
		if x.cut = len(x.events) >= g.limit || x.bytes >= g.room; x.cut || final(&ev) {
			return errEnough
		}
		return nil
	})
	if refusal, ok := errors.AsType[*api.Error](err); errors.Is(err, errEnough) || ok && refusal.Code == api.CodeExpired {
		return nil
	}
	return err
}

// find returns the index of the last event of an incarnation that is not after
// seq, and false if there is none.
func (x *excerpt) find(incarnation, seq uint64) (int, bool) {
	i := sort.Search(len(x.events), func(i int) bool { return before(incarnation, seq, &x.events[i]) }) - 1
	return max(i, 0), i >= 0 && x.events[i].Incarnation == incarnation
}

// start returns the index of an incarnation's first event.
func (x *excerpt) start(incarnation uint64) int {
	return sort.Search(len(x.events), func(i int) bool { return x.events[i].Incarnation >= incarnation })
}

// closing returns the index of the last event of the interval that opens at i,
// and whether the interval is known to end there.
func (x *excerpt) closing(i int) (end int, closed bool) {
	for end = i; end+1 < len(x.events); end++ {
		switch next := &x.events[end+1]; {
		case next.Gap || next.Incarnation != x.events[i].Incarnation:
			return end, true
		case next.HasState:
			return end + 1, true
		}
	}
	return end, x.events[end].Last
}
