package core

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
)

// Position is where a process stands.
type Position struct {
	// Watermark is the label before which all that it will say is saved, or column.Dawn.
	Watermark int64
	// Ended says that its newest incarnation is sealed, and Left that it is no member of any pattern's group.
	Ended, Left bool
	// Listed says that a rule spells out its name, and Awaited that some predicate cannot go beyond its watermark.
	Listed, Awaited bool
	// History says that its newest event was sent as one of a history.
	History bool
	// Holds is the label from which it holds those up. That is after its watermark if it is no member until then.
	Holds int64
	// Floor is the label before which a new incarnation's events would not be judged. They should be refused.
	Floor int64
}

// Position returns that of a process, which need not be known.
func (j *Judge) Position(name string) Position {
	at := Position{Watermark: column.Dawn, Holds: column.Dusk, Floor: j.closedTo(name)}
	id, known := j.ids[name]
	if !known {
		return at
	}
	p := &j.processes[id]
	at.Watermark, at.Ended, at.Left = j.watermarks[id], p.track.Ended(), p.left < column.Dusk
	if c := p.track.Clock(); c != nil {
		at.History = c.Is(clock.History)
	}
	for _, s := range p.seats {
		at.Listed, at.Awaited = at.Listed || s.listedAfter(at.Watermark), at.Awaited || s.awaits(at.Watermark)
		at.Holds = min(at.Holds, s.holds(at.Watermark))
	}
	if at.Left {
		at.Floor = max(at.Floor, p.sealedTo)
	} else if at.Watermark > column.Dawn {
		at.Floor = p.sealedTo
	}
	return at
}

// Progress is how far a judge has come.
type Progress struct {
	// Decided is the label before which every violation of the known processes is published, or column.Dusk if nothing is undecided.
	// History from then on may be needed for any process, as a relay.
	Decided int64
	// Searching is Decided, but for the predicates that wait for a process to begin.
	Searching int64
	// Floor is the earliest label from which SetRules would have a version apply.
	Floor int64
	// Versions lists those of the rules that a restore from a checkpoint of this moment needs.
	Versions  []uint64
	Rules     []RuleProgress
	Processes []ProcessProgress
}

// RuleProgress is that of one rule. While an older version has time to judge, it has its own.
type RuleProgress struct {
	Name    string
	Version uint64
	// Until is the label at which it ends, or column.Dusk.
	Until, Decided int64
	Members        int
}

// ProcessProgress is that of one process.
type ProcessProgress struct {
	Name string
	// These three are as in Position.
	Watermark     int64
	Left, Awaited bool
	// Needed is the label from which this judge has yet to search one of its predicates, or column.Dusk.
	Needed int64
}

// Progress takes time for each process and edge, so it is for about once a second.
func (j *Judge) Progress() Progress {
	needed := slices.Repeat([]int64{column.Dusk}, len(j.processes))
	p := Progress{Decided: column.Dusk, Searching: j.comingFrom(0), Floor: j.judged() + 1, Versions: slices.Sorted(maps.Keys(j.versions()))}
	for _, r := range j.rules {
		own := r.progress(needed)
		p.Searching = min(p.Searching, r.searching())
		p.Rules, p.Decided = append(p.Rules, own), min(p.Decided, own.Decided)
	}
	if len(j.coming) > 0 {
		p.Decided = min(p.Decided, j.coming[0].from)
	}
	p.Processes = make([]ProcessProgress, 0, len(j.processes))
	for id := range j.processes {
		process := &j.processes[id]
		if process.track == nil {
			continue
		}
		watermark := j.watermarks[id]
		awaited := slices.ContainsFunc(process.seats, func(s seat) bool { return s.awaits(watermark) })
		p.Processes = append(p.Processes, ProcessProgress{process.track.Name, watermark, process.left < column.Dusk, awaited, needed[id]})
	}
	return p
}

func (s seat) awaits(watermark int64) bool {
	if s.member == released || watermark >= s.rule.Until {
		return false
	}
	absence := s.rule.Members[s.member].Absent()
	return absence == nil || watermark < absence.Lo
}

// holds returns the first label, from a watermark on, at which the seat has predicates that need more events. It is Dusk if there is none.
func (s seat) holds(watermark int64) int64 {
	if !s.awaits(watermark) {
		return column.Dusk
	}
	member := &s.rule.Members[s.member]
	label := max(watermark, member.Since)
	for _, away := range member.Away {
		if away.Lo <= label && label < away.Hi {
			label = away.Hi
		}
	}
	return label
}

func (r *rule) searching() int64 {
	least := int64(column.Dusk)
	if r.seating != nil {
		least = r.seating.version.from
	}
	r.pending(column.Dusk, func(_ int32, label int64) { least = min(least, label) })
	r.kernel.Lines(func(s timeline.Status) { least = min(least, s.Oldest) })
	return least
}

// progress also lowers the labels from which its members are needed, by process.
func (r *rule) progress(needed []int64) RuleProgress {
	p := RuleProgress{Name: r.Name, Version: r.version.number, Until: r.Until, Decided: column.Dusk}
	if r.seating != nil {
		p.Decided = r.seating.version.from
	}
	r.pending(r.expired, func(m int32, label int64) {
		id := r.Members[m].Process
		p.Decided, needed[id] = min(p.Decided, label), min(needed[id], label)
	})
	r.kernel.Lines(func(s timeline.Status) {
		if s.Holds {
			p.Decided = min(p.Decided, s.Published)
		}
		p.Decided = min(p.Decided, s.Oldest)
	})
	for m := range r.Everyone {
		if r.Members[m].Absent() == nil {
			p.Members++
		}
	}
	return p
}
