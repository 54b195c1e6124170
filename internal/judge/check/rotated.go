package check

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// rotation is a stream that the trace joins midway. Its process was there before, unseen.
type rotation struct {
	event.Stream
	seq   uint64
	label int64
}

// rotations knows when a trace does not show the whole of a pattern's group.
type rotations struct {
	streams []rotation
	// since is where an export by time begins, or 0 for another trace. Before that it has only
	// the states that lasted until then, and so lacks members.
	since int64
	begun bool
	// unsized holds the `all` rules that rely on the trace to show it.
	unsized map[string]*rules.Rule
}

// begin notes a process's first frame.
func (all *rotations) begin(f *frame) {
	if !all.begun || f.Since < all.since {
		all.since, all.begun = f.Since, true
	}
}

// dateRotations must precede Finish, which judges those rules.
func (c *checker) dateRotations(set *rules.Set) (err error) {
	for i := range c.rotations.streams {
		s := &c.rotations.streams[i]
		if s.label, err = c.detector.Label(s.Stream, s.seq); err != nil {
			return err
		}
	}
	c.rotations.unsized = map[string]*rules.Rule{}
	for i := range set.Rules {
		if r := &set.Rules[i]; r.Over == rules.All && len(r.Patterns) > 0 && r.Size == 0 && !r.Counts() {
			c.rotations.unsized[r.Name] = r
		}
	}
	return nil
}

// leaveOut reports whether a violation's group may have had a member that it does not cite.
func (all *rotations) leaveOut(v *verdict.Verdict) bool {
	r := all.unsized[v.Rule]
	return r != nil && (all.since != 0 && v.From < all.since || slices.ContainsFunc(all.streams, func(s rotation) bool {
		return v.From < s.label && r.Includes(s.Process) && !slices.Contains(v.Processes, s.Process)
	}))
}
