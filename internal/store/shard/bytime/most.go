package bytime

import "github.com/skewmon/skewmon/internal/model/past"

// The bounds of neighbouring violations overlap, so a predicate remembers the newest time that counts towards its most.
// A pair has room for its own verdicts and for late ones. A group's witnesses overlap in more ways.
const pairsMostPeriods, groupsMostPeriods = 2, 32

// coverMost counts what is new in a period.
func (t *counter) coverMost(p past.Period) {
	first, end := t.most.touching(p)
	rest := p
	for _, old := range t.most[first:end] {
		t.coverAll(past.ViolatedMost, past.Period{From: rest.From, To: old.From})
		rest.From = old.To
	}
	t.coverAll(past.ViolatedMost, rest)
	t.most = t.most.joined(first, end, p)
	if len(t.most) > groupsMostPeriods || len(t.most) > pairsMostPeriods && t.coverage == nil {
		// The oldest goes, unless it is the one that the next is likeliest to touch.
		oldest := 1 - min(first, 1)
		for i := oldest + 1; i < len(t.most); i++ {
			t.most[i-1] = t.most[i]
		}
		t.most = t.most[:len(t.most)-1]
	}
}
