package core

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/standing"
)

// ragged is how far a count's members may trail the foremost. Without some slack, each one's last frame would draw the others past it.
const ragged = int64(500 * time.Millisecond)

// backlogs describes the running processes that are judged here, under the rules that a query names.
func (j *Judge) backlogs(q *Query) (all []standing.Backlog) {
	other := func(r *rule) bool { return !slices.Contains(q.Backlogs, r.Name) }
	shared := func(p *process) bool {
		return slices.ContainsFunc(p.seats, func(s seat) bool { return s.member != released && other(s.rule) })
	}
	// relays says, of each process that some candidate waits for, whether another rule's does.
	relays, foremost := map[string]bool{}, map[*rule]int64{}
	for _, r := range j.rules {
		r.kernel.Needs(func(n timeline.Need) { relays[n.Stream.Process] = relays[n.Stream.Process] || other(r) })
		if r.Counts() && !other(r) {
			foremost[r] = j.foremost(r, shared)
		}
	}
	for id := range j.processes {
		p := &j.processes[id]
		if p.track == nil || p.track.Newest() == nil || p.track.Ended() {
			continue
		}
		needed, relayed := relays[p.track.Name]
		if len(p.seats) == 0 && !relayed {
			continue
		}
		stream := p.track.Newest()
		b := standing.Backlog{Process: p.track.Name, Incarnation: stream.Incarnation, NextSeq: stream.Saved + 1, Reached: j.watermarks[id], Span: math.MaxInt64}
		// A count could take such a member, once it is refused, for one with a slow clock, or for a silent copy.
		if q.Copied(b.Process) || !p.track.Clock().Is(clock.Measured) {
			for _, s := range p.seats {
				if label, counts := foremost[s.rule]; counts && s.member != released {
					needed, b.Trails = needed || label == column.Dusk, max(b.Trails, label-b.Reached)
				}
			}
		}
		if b.Needed = needed || shared(p); !b.Needed && !relayed {
			b.Events = p.unjudged()
		}
		all = append(all, b)
	}
	return all
}

// foremost returns the label that a count's members must keep up with. That is Dusk if one is shared, and so never refused.
func (j *Judge) foremost(r *rule, shared func(*process) bool) int64 {
	label := int64(column.Dawn)
	for m := range r.Everyone {
		id := r.Members[m].Process
		if p := &j.processes[id]; p.track.Newest() != nil && !p.track.Ended() && shared(p) {
			return column.Dusk
		}
		label = max(label, j.watermarks[id]-ragged)
	}
	return label
}

// unjudged is how many events wait for all its rules to get to them. A rule that has ended does not count,
// so an operator who removes a costly one has its senders admitted at once.
func (p *process) unjudged() uint64 {
	judged := int64(column.Dawn)
	running := false
	for _, s := range p.seats {
		switch r := s.rule; {
		case s.member == released || r.next != nil:
		case !r.budget.behind:
			return 0
		default:
			judged, running = max(judged, r.Marks[s.member].Old), true
		}
	}
	if !running {
		return 0
	}
	return p.track.EventsAfter(judged)
}
