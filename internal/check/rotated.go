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
	label int64
}

// rotations knows when a trace does not show the whole of a pattern's group.
type rotations struct {
	streams []rotation
	// unsized holds the `all` rules that rely on the trace to show it.
	unsized map[string]*rules.Rule
}

// dateRotations must precede Finish, which judges those rules.
func (c *checker) dateRotations(set *rules.Set) (err error) {
	for i := range c.rotations.streams {
		s := &c.rotations.streams[i]
		if s.label, err = c.judge.Began(s.Stream); err != nil {
			return err
		}
	}
	c.rotations.unsized = map[string]*rules.Rule{}
	for i := range set.Rules {
		if r := &set.Rules[i]; needsEveryMember(r) && r.Size == 0 {
			c.rotations.unsized[r.Name] = r
		}
	}
	return nil
}

// leaveOut reports whether a violation's group may have had a member that it does not cite. The trace is whole from since on.
func (all *rotations) leaveOut(v *verdict.Verdict, since int64) bool {
	r := all.unsized[v.Rule]
	return r != nil && (since != 0 && v.From < since || slices.ContainsFunc(all.streams, func(s rotation) bool {
		return v.From < s.label && r.Includes(s.Process) && !slices.Contains(v.Processes, s.Process)
	}))
}
