package sim

import (
	"fmt"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// follow notes what an entry has saved and forgotten, on the first replica to apply it.
func (t *Towers) follow(m *shard.Machine, o *shard.Outcome) {
	if t.newest = o.Index; o.ID == (entry.ID{}) {
		t.logTime += tickEvery
	}
	for _, s := range t.senders {
		name := s.events[0].Process
		if _, end := m.Extent(name); end > s.held {
			s.held, s.heldAt = end, t.logTime
		}
		if slices.Contains(o.Forgotten, name) {
			s.forgotten = true
			t.world.Stats["names forgotten"]++
			t.checkForgetting(s)
		}
	}
}

// checkForgetting requires that no rule lists the process, and that all its events were saved and have expired.
func (t *Towers) checkForgetting(s *sender) {
	w, name := t.world, s.events[0].Process
	set, err := rules.Parse(t.execution.Rules(), "")
	switch {
	case err != nil:
		w.Failf("cannot parse the rules: %v", err)
	case slices.ContainsFunc(set.AllEdges(), func(e [2]string) bool { return slices.Contains(e[:], name) }),
		slices.ContainsFunc(set.Rules, func(r rules.Rule) bool { return slices.Contains(r.Processes, name) }):
		w.Failf("P1: %s is forgotten, though the rules list it", name)
	case s.held != uint64(len(s.events)):
		w.Failf("P1: %s is forgotten with %d of its %d events saved", name, s.held, len(s.events))
	case t.retain == 0 || t.logTime-s.heldAt < t.retain:
		w.Failf("P1: %s is forgotten %v after its last event, and retain is %v", name, t.logTime-s.heldAt, t.retain)
	}
}

// auditTombstone checks that a shard has forgotten the sender, and knows where its events stopped.
func (s *sender) auditTombstone(m *shard.Machine) error {
	last := &s.events[len(s.events)-1]
	if info, kept := m.Process(last.Process); kept || !info.Sealed || info.Incarnation != last.Incarnation || info.NextSeq != last.Seq+1 {
		return fmt.Errorf("P1: %s was forgotten after %d/%d, but is described as %+v", last.Process, last.Incarnation, last.Seq, info)
	}
	return nil
}
