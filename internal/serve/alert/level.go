package alert

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// level brings some saved states to one cursor. Otherwise an heir would take an episode's counts from
// one, and read on from another's. If that fails, as while a shard is out of reach, it returns them as they were.
func (c *courier) level(states [][]byte) [][]byte {
	if len(states) < 2 {
		return states
	}
	inForce, _ := c.cluster.RulesInForce()
	newest, _ := c.cluster.Rules()
	readers := make([]*term, len(states))
	for i, state := range states {
		t := &term{courier: c, tracker: newTracker(&c.config)}
		cursor, err := t.tracker.restore(state, time.Now())
		if err == nil {
			t.verdicts, err = c.cluster.Subscribe(cursor, api.Filter{}.WithoutQuiet())
		}
		if err != nil {
			return states
		}
		defer t.verdicts.Close()
		t.tracker.resume(false)
		t.tracker.setRules(time.Now(), inForce, newest)
		readers[i] = t
	}
	apart := func(t *term) bool { return t.verdicts.Cursor() != readers[0].verdicts.Cursor() }
	for began := time.Now(); slices.ContainsFunc(readers, apart); time.Sleep(time.Millisecond) {
		for _, t := range readers {
			if _, err := t.read(time.Now()); err != nil || time.Since(began) > clusterTimeout {
				return states
			}
		}
	}
	levelled := make([][]byte, len(states))
	for i, t := range readers {
		var err error
		if levelled[i], err = t.tracker.save(t.verdicts.Cursor(), time.Now()); err != nil {
			return states
		}
	}
	return levelled
}
