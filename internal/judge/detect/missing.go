package detect

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// missingPair is two members of a group whose coming events nothing would judge.
type missingPair struct {
	rule   *rule
	tenure *tenure
	tracks [2]*track.Track
}

// missingPairs lists them, of which there should be none. It looks at every pair that is not quiet.
func (d *Detector) missingPairs() (missing []missingPair) {
	look := func(r *rule, g *tenure) {
		owed := slices.DeleteFunc(slices.Clone(g.members), func(t *track.Track) bool { return absent(t) || t.Silenced() || d.watchersOf(t).since >= g.until })
		seats := make([]*guest, len(owed))
		var irregular []int
		for i, t := range owed {
			if d.joinOf(r, g) {
				seats[i] = d.watchersOf(t).guestIn(r)
			}
			if seat := seats[i]; seat == nil || seat.loose || len(seat.pairs) > 0 {
				irregular = append(irregular, i)
			}
		}
		for _, i := range irregular {
			judged := d.partnersThrough(owed[i], r, g)
			for k, other := range owed {
				_, also := slices.BinarySearch(irregular, k)
				if also && k <= i || judged[other] || seats[i] != nil && seats[k] != nil && quiet(seats[i], seats[k]) {
					continue
				}
				two := [2]*track.Track{owed[i], other}
				if d.owns("", names(two[:])) && !d.finished(r, two, g.until) {
					missing = append(missing, missingPair{r, g, two})
				}
			}
		}
	}
	for i := range d.tenures {
		if g := &d.tenures[i]; g.rule.over == rules.Pairs {
			look(g.rule, &g.tenure)
		}
	}
	for _, r := range d.rules {
		if r.over == rules.Pairs {
			look(r, &r.tenure)
		}
	}
	return missing
}

// partnersThrough returns those with which a process has a predicate that lasts to a tenure's end.
func (d *Detector) partnersThrough(t *track.Track, r *rule, g *tenure) map[*track.Track]bool {
	partners := map[*track.Track]bool{}
	for _, p := range d.running(t) {
		for ; p != nil; p = p.successor {
			if body, two := p.body.(*pair); two && p.rule == r && p.term >= g.until {
				partners[body.track[1-slices.Index(body.track[:], t)]] = true
			}
		}
	}
	return partners
}

// finished reports whether a pair may have come to a label, by its events or with a gap.
func (d *Detector) finished(r *rule, two [2]*track.Track, label int64) bool {
	gap := func(a arrear) bool {
		return a.rule == r && a.until >= label && slices.Contains(a.tracks, two[0]) && slices.Contains(a.tracks, two[1])
	}
	return label != forever && (min(newestLabel(two[0]), newestLabel(two[1]))+r.reach() >= label || slices.ContainsFunc(d.arrears, gap))
}

// newestLabel returns that of the last event of a process that has any.
func newestLabel(t *track.Track) int64 { return t.At(t.After(0) - 1).Label() }
