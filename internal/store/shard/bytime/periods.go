package bytime

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
)

// mostPeriods bounds any one set of periods in memory.
const mostPeriods = 1 << 12

// periods is a set of moments. Its periods are in order, and apart.
type periods []past.Period

// touching returns the range of those that meet or adjoin p.
func (all periods) touching(p past.Period) (first, end int) {
	// Most come in order.
	switch last := len(all) - 1; {
	case last < 0 || all[last].To < p.From && all[last].From <= p.To:
		return last + 1, last + 1
	case all[last].From <= min(p.From, p.To):
		return last, last + 1
	}
	return sort.Search(len(all), func(i int) bool { return all[i].To >= p.From }),
		sort.Search(len(all), func(i int) bool { return all[i].From > p.To })
}

// with adds a period, in place as append does.
func (all periods) with(p past.Period) periods {
	if p.Empty() {
		return all
	}
	first, end := all.touching(p)
	return all.joined(first, end, p)
}

// joined is with, given the range that p is touching.
func (all periods) joined(first, end int, p past.Period) periods {
	if first == len(all) {
		return append(all, p)
	}
	if first < end {
		p = p.Join(all[first]).Join(all[end-1])
	}
	if first+1 == end {
		all[first] = p
		return all
	}
	return slices.Replace(all, first, end, p)
}

// gapsAround returns the time before, between and after those that touch p.
func (all periods) gapsAround(p past.Period) []past.Period {
	first, end := all.touching(p)
	gaps := []past.Period{past.Always}
	for _, covered := range all[first:end] {
		gaps[len(gaps)-1].To = covered.From
		gaps = append(gaps, past.Between(covered.To, past.Latest))
	}
	return gaps
}

func (all periods) span() past.Period {
	if len(all) == 0 {
		return past.Period{}
	}
	return all[0].Join(all[len(all)-1])
}

func (all periods) length() (total int64) {
	for _, p := range all {
		total += p.Length()
	}
	return total
}

func (all periods) bytes() int { return 16 * len(all) }

func (all periods) append(b []byte) []byte {
	b = varint.AppendUints(b, uint64(len(all)))
	var last past.Period
	for _, p := range all {
		b, last = varint.AppendInts(b, p.From-last.To, p.To-p.From), p
	}
	return b
}

func readPeriods(r *varint.Reader) (all periods) {
	var p past.Period
	for range r.Count() {
		p.From = p.To + r.Int()
		p.To = p.From + r.Int()
		all = append(all, p)
	}
	return all
}
