//go:build unix

package main

import (
	"fmt"
	"iter"
	"math"
	"sort"
)

// moment is a span of true time in which none of a predicate's towers changed.
type moment struct {
	span
	// at has the index of each tower's opening event, until the next moment is asked for.
	at       []int
	violated bool
}

// moments goes from when all of a predicate's towers have begun until one has made its final event.
func (f *fleet) moments(p predicate) iter.Seq[moment] {
	return func(yield func(moment) bool) {
		at := make([]int, len(p.group))
		for {
			m, first := moment{span: span{0, math.MaxInt64}, at: at}, 0
			var known []int64
			for k, name := range p.group {
				t := f.byName[name]
				if at[k] >= len(t.events)-1 {
					return
				}
				m.from = max(m.from, t.events[at[k]].truth)
				if end := t.events[t.closing(at[k])].truth; end < m.to {
					m.to, first = end, k
				}
				if channel := t.events[at[k]].channel; channel != noState {
					known = append(known, channel)
				}
			}
			m.violated = (p.partial || len(known) == len(p.group)) && p.holds(known)
			if m.from < m.to && !yield(m) {
				return
			}
			at[first] = f.byName[p.group[first]].closing(at[first])
		}
	}
}

// overlaps calls found for each true violation of a predicate.
func (f *fleet) overlaps(p predicate, found func(cites string, during span)) {
	for m := range f.moments(p) {
		if m.violated {
			seqs := map[string]int{}
			for k, name := range p.group {
				seqs[name] = m.at[k] + 1
			}
			found(fmt.Sprint(p.name, seqs), m.span)
		}
	}
}

// stretches returns the times in which a predicate's condition truly held without a break.
func (f *fleet) stretches(p predicate) (list []span) {
	for m := range f.moments(p) {
		switch n := len(list); {
		case !m.violated:
		case n > 0 && list[n-1].to == m.from:
			list[n-1].to = m.to
		default:
			list = append(list, m.span)
		}
	}
	return list
}

// common returns the time from when all of a group have begun until one has made its final event.
func (f *fleet) common(group []string) span {
	s := span{0, math.MaxInt64}
	for _, name := range group {
		events := f.byName[name].events
		s = s.within(span{events[0].truth, events[len(events)-1].truth})
	}
	return s
}

// during returns when the interval that an event opens truly lasted.
func (t *tower) during(seq int) span {
	return span{t.events[seq-1].truth, t.events[t.closing(seq-1)].truth}
}

// before returns how many events the tower had made by a true time.
func (t *tower) before(at int64) int {
	return sort.Search(len(t.events), func(i int) bool { return t.events[i].truth > at })
}

// inForce returns the number of the event that opened the state at a true time, or 0 if there was no state.
func (t *tower) inForce(at int64) int {
	for seq := t.before(at); seq > 0 && !t.events[seq-1].last; seq-- {
		if t.events[seq-1].channel != noState {
			return seq
		}
	}
	return 0
}

func (s span) length() int64          { return max(s.to-s.from, 0) }
func (s span) within(other span) span { return span{max(s.from, other.from), min(s.to, other.to)} }
func (s span) widened(by int64) span  { return span{s.from - by, s.to + by} }
func (s span) has(at int64) bool      { return s.from <= at && at < s.to }
func (s span) meets(other span) bool  { return s.within(other).length() > 0 }
