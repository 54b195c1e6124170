package core

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// Once a rule that has ended is dropped, here or by another judge, the first events of its members are refused if they are from its time.
// Those of other processes are not: nothing that they need is gone.

// closure is the time that dropped rules have closed.
type closure struct {
	// label is the latest end of such a rule.
	label int64
	// changes lists those that end some rule, until that time is closed.
	changes []change
	// names and patterns have the labels up to which it is closed for the members.
	names, patterns map[string]int64
	// unlisted is the date of the last change that the sixth release took, or Dawn. It listed none, so their time closes for every name.
	unlisted int64
}

// change is two versions in a row.
type change struct{ was, next *version }

// mostClosed bounds the names, and mostClosedPatterns the patterns. Past either, their time is closed for every process.
const mostClosed, mostClosedPatterns = 1 << 16, 1 << 10

func newClosure() closure {
	return closure{label: column.Dawn, unlisted: column.Dawn, names: map[string]int64{}, patterns: map[string]int64{}}
}

// ended lists the rules that it ends.
func (c change) ended() (ended []*rules.Rule) {
	for i := range c.was.set.Rules {
		if r := &c.was.set.Rules[i]; !c.was.agrees(c.next, r.Name) {
			ended = append(ended, r)
		}
	}
	return ended
}

// noteChange takes a version that is to come, after those that it replaces have gone. An idle judge may never take it up.
func (j *Judge) noteChange(next *version) {
	c := change{j.current, next}
	if n := len(j.coming); n > 0 {
		c.was = j.coming[n-1]
	}
	j.closed.changes = slices.DeleteFunc(j.closed.changes, func(o change) bool { return o.next.from >= next.from })
	if len(c.ended()) > 0 {
		j.closed.changes = append(j.closed.changes, c)
		j.Close(j.closed.label)
	}
}

// Close says that some judge has dropped the rules which ended at a label. Its date for that change may differ a little from this one's.
func (j *Judge) Close(label int64) {
	closed := &j.closed
	closed.label = max(closed.label, label)
	if until := min(label, closed.unlisted); until > column.Dawn {
		closeTo(closed.patterns, "*", until)
	}
	closed.changes = slices.DeleteFunc(closed.changes, func(c change) bool {
		if label <= c.was.from {
			return false
		}
		until := min(label, c.next.from)
		if c.next.from >= j.current.from && j.comingFrom(0) > label {
			// No later change can be meant.
			until = label
		}
		for _, r := range c.ended() {
			j.closeRule(c.was.set, r, until)
		}
		return label >= c.next.from
	})
	j.limitClosed()
}

// closeDropped closes the time of one of this judge's own rules, with the patterns that it had before its last version.
func (j *Judge) closeDropped(r *rule) {
	j.closeRule(r.version.set, r.Rule, r.Until)
	for _, p := range r.patterns {
		closeTo(j.closed.patterns, p.pattern, min(p.Hi, r.Until))
	}
	j.Close(r.Until)
}

func (j *Judge) closeRule(set *rules.Set, r *rules.Rule, until int64) {
	for _, pattern := range r.Patterns {
		closeTo(j.closed.patterns, pattern, until)
	}
	names := slices.Clone(r.Processes)
	for _, edge := range set.GraphOf(r).Edges {
		names = append(names, edge[:]...)
	}
	for _, name := range names {
		// Only a process's home refuses events.
		if j.watermarkOf(name) < until && (j.config.Copied == nil || !j.config.Copied(name)) {
			closeTo(j.closed.names, name, until)
		}
	}
}

func closeTo(labels map[string]int64, key string, until int64) {
	if known, is := labels[key]; !is || known < until {
		labels[key] = until
	}
}

func (j *Judge) watermarkOf(name string) int64 {
	if id, known := j.ids[name]; known {
		return j.watermarks[id]
	}
	return column.Dawn
}

// limitClosed forgets the names that have gone past their time, and keeps the rest within bounds.
func (j *Judge) limitClosed() {
	closed := &j.closed
	maps.DeleteFunc(closed.names, func(name string, until int64) bool { return j.watermarkOf(name) >= until })
	if len(closed.names) <= mostClosed && len(closed.patterns) <= mostClosedPatterns {
		return
	}
	for _, labels := range []map[string]int64{closed.names, closed.patterns} {
		for _, until := range labels {
			j.floor = max(j.floor, until)
		}
		clear(labels)
	}
}

// to returns the label up to which time is closed for a process, or Dawn.
func (c *closure) to(name string) int64 {
	label, is := c.names[name]
	if !is {
		label = column.Dawn
	}
	for pattern, until := range c.patterns {
		if until > label && rules.Matches(pattern, name) {
			label = until
		}
	}
	return label
}

func (j *Judge) visitClosed(c *serial.Codec) {
	closed := &j.closed
	serial.Ints(c, &closed.label, &closed.unlisted)
	serial.Slice(c, &closed.changes, func(each *change) {
		j.visitVersion(c, &each.was)
		j.visitVersion(c, &each.next)
	})
	for _, labels := range []map[string]int64{closed.names, closed.patterns} {
		keys := slices.Sorted(maps.Keys(labels))
		serial.Slice(c, &keys, func(key *string) {
			c.String(key)
			until := labels[*key]
			serial.Ints(c, &until)
			labels[*key] = until
		})
	}
}
