package node

import "testing"

// A faulty judge had found 409 of the 803 verdicts when its shard split.
func TestAGateNeedsTheWordOfTwoReplicas(t *testing.T) {
	faulty, sound, unready, logOnly := word{after: 409, given: true}, word{after: 803, given: true}, word{}, word{logOnly: true}
	for name, c := range map[string]struct {
		holders int
		running []word
		gate    uint64
	}{
		"the faulty one is asked first": {3, []word{faulty, sound, sound}, 803},
		"or second":                     {3, []word{sound, faulty, sound}, 803},
		"and the third is down":         {3, []word{faulty, sound}, 0},
		"only it has split":             {3, []word{faulty, unready, unready}, 0},
		"only it runs":                  {3, []word{faulty}, 0},
		"a second judge is to come":     {3, []word{faulty, logOnly, unready}, 0},
		"one is down":                   {3, []word{sound, sound}, 803},
		"one of each release runs":      {3, []word{logOnly, sound}, 803},
		"the shard has one replica":     {1, []word{sound}, 803},
	} {
		gate, agreed := seconded(c.holders, len(c.running), func(i int) word { return c.running[i] })
		if gate != c.gate || agreed != (c.gate != 0) {
			t.Errorf("%s: the gate is %d, %v", name, gate, agreed)
		}
	}
}
