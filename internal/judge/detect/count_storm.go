package detect

import (
	"github.com/skewmon/skewmon/internal/judge/storm"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// A count's witnesses are too dear to find 100,000 of in a second. It shows a storm by counting the
// subsets of a choice that is heavier than need be. Within a fold it then looks only for what the fold does not stand for.
//
// Witnesses of ten or more intervals fold once about eight come within 100 ms, and over 10,000 subsets are
// shown to begin then. A fold that is marked unlikely stands only for witnesses of which the estimates part
// some two intervals.

// mostSpare is the most intervals, beyond a witness's, that are looked for to count subsets.
// With so many, a witness of fewer than leastCited still has too few subsets.
const mostSpare, leastCited = 6, 10

// teems notes a violation, and reports whether those of its kind are a storm.
func (k *choice) teems(found *witness) bool {
	w, c := k.wide, found.condition()
	if !w.rule.fold || w.rule.duration.set || c.status != verdict.Violated || len(found.cites) < leastCited {
		return false
	}
	o := storm.Violation{From: w.moment, Unlikely: c.likelihood() == verdict.Unlikely}
	if w.count.subsets.Note(o) {
		k.countSubsets(o, found)
	}
	return w.count.subsets.Exceeded(o)
}

// countSubsets counts violations of o's kind that cite the newest interval among those that a witness was chosen from.
func (k *choice) countSubsets(o storm.Violation, found *witness) {
	items, by := k.items, likely
	if found.inForce {
		items = k.itemsInForce()
	}
	if o.Unlikely {
		by = certain
	}
	opener, rest := items[len(items)-1], items[:len(items)-1]
	heaviest := opener.Weight
	for _, item := range rest {
		heaviest = max(heaviest, item.Weight)
	}
	size, spare := 0, 0
	for spare < mostSpare && !storm.Suffice(size, spare) {
		more := k.find(by, &opener, rest, k.wide.rule.count.Need()+int64(spare+1)*heaviest)
		if more == nil {
			break
		}
		size, spare = len(more)-1, spare+1
	}
	if o.From = k.near[opener.ID].from; spare > 0 {
		k.wide.count.subsets.Add(o, size, spare)
	}
}

// unlikelyToFollow reports whether the estimates put an end no later than a start.
func unlikelyToFollow(end, start track.At) bool {
	last, known := end.Estimate()
	first, alsoKnown := start.Estimate()
	if last.Ref != first.Ref {
		return known && alsoKnown && last.Measured() && first.Measured() && last.OnLabels <= first.OnLabels
	}
	return known && alsoKnown && last.OnRef <= first.OnRef
}
