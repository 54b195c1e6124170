package slab

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// mixes reports whether some keys are of several families. An index finds only what meets within one.
func (r *Rule) mixes(a, b []track.Key) bool {
	if !r.Distance.HasFamilies() {
		return false
	}
	var seen uint
	for _, keys := range [...][]track.Key{a, b} {
		for _, k := range keys {
			if k.Class() != never {
				seen |= 1 << rules.Class(k.Class()).Family()
			}
		}
	}
	return seen&(seen-1) != 0
}

// passMixed is pass for one such tile, whose filed events are those from first up to end.
func (s *Slab) passMixed(filed *stretch, first, end int, probes *stretch, from, to int) {
	hits := s.hits[:0]
	for j, probe := range probes.keys[from:to] {
		for i, k := range filed.keys[first:end] {
			if rules.Meet(rules.Class(k.Class()), rules.Class(probe.Class()), s.filter.Near) {
				hits = append(hits, link(i*linkStep+j))
			}
		}
	}
	s.siftTile(hits, filed, first, probes, from)
}

// siftTile takes hits that count from the tile's first filed event and its first probe.
func (s *Slab) siftTile(hits []link, filed *stretch, first int, probes *stretch, from int) {
	if near := narrow(hits, filed, probes, -first, from); len(near) > 0 {
		s.siftAll(near, filed, probes, -first, from)
	}
}

// between returns the keys of the states that were in force from one label to another.
func (l *lane) between(from, to int64) []track.Key {
	return l.keys[lastBefore(l.keys, track.KeyAt(from)) : lastBefore(l.keys, track.KeyAt(max(from, to)+1))+1]
}
