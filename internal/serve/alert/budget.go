package alert

import (
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"
)

const (
	// stateBudget bounds a receiver's saved state. That is one entry of the log, and a larger one would hold up events.
	stateBudget = 4 << 20
	// noteBudget bounds a deposed leader's note.
	noteBudget = stateBudget / 4
)

// errOverBudget says that the state saved last must stand. A successor then reads the verdicts since again.
var errOverBudget = errors.New("too many episodes are yet to be sent")

// encode leaves out episodes that the receiver has heard of, if not all fit. A successor finds those that still
// hold in the status. Sets of rules get equal shares, so that one team's trouble costs no other its episodes.
func (s savedState) encode(rules scope) ([]byte, error) {
	text, err := json.Marshal(s)
	if err != nil || len(text) <= stateBudget {
		return text, err
	}
	room := stateBudget - len(text)
	bySet := map[string]*claim{}
	for i, e := range s.Episodes {
		if !e.State.Announced {
			continue
		}
		own, err := json.Marshal(e)
		if err != nil {
			return nil, err
		}
		set, size := rules.rule(e.State.Rule).Part(), len(own)+len(",")
		c := cmp.Or(bySet[set], new(claim))
		c.episodes, c.sizes, c.total = append(c.episodes, i), append(c.sizes, size), c.total+size
		bySet[set], room = c, room+size
	}
	if room < 0 {
		return nil, errOverBudget
	}
	kept := slices.Clone(s.Episodes)
	claims := slices.SortedFunc(maps.Values(bySet), func(a, b *claim) int { return a.total - b.total })
	for served, c := range claims {
		share := room / (len(claims) - served)
		for i, size := range c.sizes {
			if size > share {
				kept[c.episodes[i]].State = nil
			} else {
				share, room = share-size, room-size
			}
		}
	}
	s.Episodes, s.Exact, s.Complete = slices.DeleteFunc(kept, func(e savedEpisode) bool { return e.State == nil }), false, false
	return json.Marshal(s)
}

// claim is the room that one set's episodes would take. It has their indexes and sizes, violations first.
type claim struct {
	episodes, sizes []int
	total           int
}

// encodeNote keeps the newest episodes that fit.
func encodeNote(sent []Episode) ([]byte, error) {
	for ; ; sent = sent[len(sent)/2:] {
		if note, err := json.Marshal(sent); err != nil || len(note) <= noteBudget || len(sent) == 1 {
			return note, err
		}
	}
}
