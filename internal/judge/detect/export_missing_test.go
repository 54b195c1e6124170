package detect

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// missingPair is two processes of a rule whose coming events nothing would judge.
type missingPair struct {
	rule      *rule
	tenure    *tenure
	processes []string
}

// pairKey names a pair under one version of a rule.
type pairKey struct {
	rule *rule
	a, b int
}

func keyOf(r *rule, two [2]*track.Track) pairKey {
	return pairKey{r, min(two[0].Index, two[1].Index), max(two[0].Index, two[1].Index)}
}

// missingPairs lists them, of which there should be none. It takes time only for the pairs that are not quiet.
func (d *Detector) missingPairs() (missing []missingPair) {
	judgedTo := map[pairKey]int64{}
	for p := range d.live {
		if body, two := p.body.(*pair); two {
			judgedTo[keyOf(p.rule, body.track)] = max(judgedTo[keyOf(p.rule, body.track)], p.term)
		}
	}
	search := func(r *rule, g *tenure) {
		d.eachLoudPair(r, g, func(x, y *track.Track) {
			two := [2]*track.Track{x, y}
			if judgedTo[keyOf(r, two)] >= g.until || !d.owns("", names(two[:])) || d.finished(r, two, g.until) {
				return
			}
			if a, b := d.seatIn(r, g, x), d.seatIn(r, g, y); a == nil || b == nil || !quiet(a, b) {
				missing, judgedTo[keyOf(r, two)] = append(missing, missingPair{r, g, names(two[:])}), g.until
			}
		})
	}
	for i := range d.tenures {
		search(d.tenures[i].rule, &d.tenures[i].tenure)
	}
	for _, r := range d.rules {
		search(r, &r.tenure)
	}
	return missing
}

// eachLoudPair passes on the pairs of a tenure that may not be quiet, some of them twice.
func (d *Detector) eachLoudPair(r *rule, g *tenure, look func(x, y *track.Track)) {
	if r.over == rules.Neighbours {
		for _, edge := range r.pairing.graph.Edges {
			if d.owns("", edge[:]) {
				look(d.store.Track(edge[0]), d.store.Track(edge[1]))
			}
		}
	}
	if r.over != rules.Pairs {
		return
	}
	present := map[*track.Track]bool{}
	for _, t := range g.members {
		present[t] = true
	}
	for _, t := range g.members {
		for _, other := range d.loudPartners(r, g, t) {
			if other != t && present[other] && r.pairing.groups.Pairs(t.Name, other.Name) {
				two := r.inOrder(t.Name, other.Name)
				look(d.store.Track(two[0]), d.store.Track(two[1]))
			}
		}
	}
}

// seatIn returns a member's guest, if its group has a join.
func (d *Detector) seatIn(r *rule, g *tenure, t *track.Track) *guest {
	if !d.joinOf(r, g) {
		return nil
	}
	return d.watchersOf(t).guestIn(r)
}

// loudPartners lists those with which a member has no quiet pair, as far as its own guest knows.
func (d *Detector) loudPartners(r *rule, g *tenure, t *track.Track) (partners []*track.Track) {
	seat := d.seatIn(r, g, t)
	if seat == nil || seat.loose {
		return g.members
	}
	for other := range seat.pairs {
		partners = append(partners, other.track)
	}
	slices.SortFunc(partners, func(a, b *track.Track) int { return cmp.Compare(a.Index, b.Index) })
	return partners
}

// finished reports whether a pair may be done with the time up to a label, or can have none of it.
func (d *Detector) finished(r *rule, two [2]*track.Track, label int64) bool {
	if label == forever {
		return false
	}
	away := func(t *track.Track) bool {
		return absent(t) || t.Silenced() || max(d.watchersOf(t).since, keptFrom(t)) >= label
	}
	gap := func(a owedTime) bool {
		return a.rule == r && a.until >= label && slices.Contains(a.tracks, two[0]) && slices.Contains(a.tracks, two[1])
	}
	return slices.ContainsFunc(two[:], away) || min(newestLabel(two[0]), newestLabel(two[1]))+r.reach() >= label || slices.ContainsFunc(d.owedTimes, gap)
}
