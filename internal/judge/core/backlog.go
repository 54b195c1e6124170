package core

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/kernel"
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
	// A count could take any other member, once it is refused, for one with a slow clock, or for a silent copy.
	mayTrail := func(p *process) bool { return !q.Copied(p.track.Name) && p.track.Clock().Is(clock.Measured) }
	// relays says, of each process that some candidate waits for, whether another rule's does.
	relays, foremost := map[string]bool{}, map[*rule]int64{}
	spared, blocking := map[int32]bool{}, map[int32]bool{}
	for _, r := range j.rules {
		r.kernel.Needs(func(n timeline.Need) { relays[n.Stream.Process] = relays[n.Stream.Process] || other(r) })
		if r.Counts() && !other(r) {
			foremost[r] = j.foremost(r, shared)
			j.spareQuiet(r, mayTrail, spared, blocking)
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
		if !mayTrail(p) {
			for _, s := range p.seats {
				if label, counts := foremost[s.rule]; counts && s.member != released {
					needed, b.Trails = needed || label == column.Dusk, max(b.Trails, label-b.Reached)
				}
			}
		}
		if b.Needed = needed || shared(p) || spared[int32(id)]; !b.Needed && !relayed {
			b.Events, b.Blocks = p.unjudged(), blocking[int32(id)]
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

// spareQuiet notes the processes that make few of a count's events, if they could violate it by themselves and the others
// may trail them. They are not refused. The count can go on with them once it has gone past all that a busy one has saved,
// and then judges that one late. Until it has, and has gone as far as its patience allows, such a member is blocking.
func (j *Judge) spareQuiet(r *rule, mayTrail func(*process) bool, spared, blocking map[int32]bool) {
	const share, mostLag = 4, int64(2 * time.Second)
	recent := func(id int32) uint64 {
		return j.processes[id].track.EventsAfter(j.watermarks[id] - int64(timeline.Patience))
	}
	var busy, quiet []int32
	var total uint64
	for m := range r.Everyone {
		if p := &j.processes[r.Members[m].Process]; p.track.Newest() != nil && !p.track.Ended() {
			busy, total = append(busy, m), total+recent(r.Members[m].Process)
		}
	}
	members, reached, front := uint64(len(busy)), int64(column.Dawn), int64(column.Dawn)
	busy = slices.DeleteFunc(busy, func(m int32) bool {
		id := r.Members[m].Process
		if share*recent(id)*members >= total {
			return false
		}
		quiet, reached, front = append(quiet, id), max(reached, j.watermarks[id]), max(front, r.Marks[m].Old)
		return true
	})
	mustKeepUp := func(m int32) bool { return !mayTrail(&j.processes[r.Members[m].Process]) }
	if int64(len(quiet)) <= (r.Need()-1)/r.Heaviest() || slices.ContainsFunc(busy, mustKeepUp) {
		return
	}
	for _, id := range quiet {
		spared[id] = true
	}
	for _, m := range busy {
		if id := r.Members[m].Process; front <= min(j.watermarks[id], reached-mostLag) || front < reached-int64(timeline.Patience)-ragged {
			blocking[id] = true
		}
	}
}

// judgedTo returns how far the rule has searched a member's events, and whether it has work left.
func (r *rule) judgedTo(m int32) (label int64, behind bool) {
	if debtor, owes := r.kernel.(kernel.Debtor); owes && debtor.Unpaid(m) < r.Marks[m].Old {
		return debtor.Unpaid(m), true
	}
	return r.Marks[m].Old, r.budget.behind
}

// unjudged is how many events wait for all its rules to get to them. A rule that has ended does not count,
// so an operator who removes a costly one has its senders admitted at once.
func (p *process) unjudged() uint64 {
	judged := int64(column.Dawn)
	running := false
	for _, s := range p.seats {
		if s.member == released || s.rule.next != nil {
			continue
		}
		label, behind := s.rule.judgedTo(s.member)
		if !behind {
			return 0
		}
		judged, running = max(judged, label), true
	}
	if !running {
		return 0
	}
	return p.track.EventsAfter(judged)
}
