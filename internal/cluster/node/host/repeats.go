package host

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// Each repeated line of a request begins a run, and each run takes a commit. So runs are
// joined where they only repeat what is saved, or what is about to be, and then go on.

// joinRepeats joins to the first run, which is new, as many of the next as it can. Any
// that may be refused is left to its own turn, and it fails if the events cannot share a run.
func (g *Group) joinRepeats(runs [][]event.Frame) (_ [][]event.Frame, ok bool) {
	if len(runs) < 2 || len(runs[0]) == 0 || runs[1][0].Stream != runs[0][0].Stream {
		return runs, true
	}
	events, ok := eventsOf(runs[0])
	joined := 0
	for ok && joined+1 < len(runs) {
		if events, ok = g.extend(events, runs[joined+1]); ok {
			joined++
		}
	}
	if joined == 0 {
		return runs, true
	}
	var framer jsonl.Framer
	for i := range events {
		if framer.Add(&events[i], 0) != nil {
			return runs, false
		}
	}
	runs[joined] = nil
	for _, f := range framer.Flush() {
		runs[joined] = append(runs[joined], f.Frame)
	}
	return runs[joined:], true
}

// extend adds a run's new events to some consecutive ones, if all its others are identical repeats.
func (g *Group) extend(events []event.Event, run []event.Frame) ([]event.Event, bool) {
	first := events[0].Seq
	if run[0].Stream != events[0].Stream {
		return events, false
	}
	if run[0].Seq < first {
		rest, expired, err := g.trim(run)
		if err != nil || expired > 0 || len(rest) == 0 {
			return events, err == nil && expired == 0
		}
		run = rest
	}
	next, ok := eventsOf(run)
	if !ok || run[0].Seq < first || run[0].Seq-first > uint64(len(events)) {
		return events, false
	}
	earlier := events[run[0].Seq-first:]
	repeats := min(len(earlier), len(next))
	if !slices.EqualFunc(earlier[:repeats], next[:repeats], sameEvent) {
		return events, false
	}
	return append(events, next[repeats:]...), true
}

func eventsOf(run []event.Frame) (events []event.Event, ok bool) {
	u := unroll{frames: run}
	for u.next() {
		ev := u.Event()
		ev.Received, ev.State.Values = slices.Clone(ev.Received), slices.Clone(ev.State.Values)
		events = append(events, ev)
	}
	return events, u.Err() == nil
}
