package measure

import "sort"

// mask holds some of each edge's time, as sorted spans that do not overlap.
type mask map[int][]span

// newMask covers sorted spans.
func newMask(spans []span) mask {
	m := mask{}
	for _, s := range spans {
		if own := m[s.edge]; len(own) > 0 && s.from <= own[len(own)-1].to {
			own[len(own)-1].to = max(own[len(own)-1].to, s.to)
		} else {
			m[s.edge] = append(own, s)
		}
	}
	return m
}

// over returns the mask's spans that overlap s.
func (m mask) over(s span) []span {
	own := m[s.edge]
	own = own[sort.Search(len(own), func(i int) bool { return own[i].to > s.from }):]
	return own[:sort.Search(len(own), func(i int) bool { return own[i].from >= s.to })]
}

// inside returns the parts of the spans that the mask covers.
func (m mask) inside(spans []span) (parts []span) {
	for _, s := range spans {
		for _, cover := range m.over(s) {
			parts = append(parts, s.between(max(s.from, cover.from), min(s.to, cover.to)))
		}
	}
	return parts
}

// outside returns the other parts, sorted.
func (m mask) outside(spans []span) (parts []span) {
	for _, s := range spans {
		covers := m.over(s)
		for _, cover := range covers {
			if s.from < cover.from {
				parts = append(parts, s.between(s.from, cover.from))
			}
			s.from = cover.to
		}
		if s.from < s.to || len(covers) == 0 {
			parts = append(parts, s)
		}
	}
	sortSpans(parts)
	return parts
}
