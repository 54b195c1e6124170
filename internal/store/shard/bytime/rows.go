package bytime

import (
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Totals are kept by slots of time, in two tiers. Minutes outlive the verdicts. The fine slots expire with
// them, and only spare a report from reading a minute of verdicts at each end.
const (
	minutes = iota
	fine
	tiers
)

const minute = int64(time.Minute)

// grains are the lengths of each tier's slots.
var grains = [tiers]int64{minutes: minute, fine: int64(2 * time.Second)}

func slotOf(time, grain int64) int64 {
	if time < 0 {
		time -= grain - 1
	}
	return time / grain
}

func floor(time, grain int64) int64   { return slotOf(time, grain) * grain }
func ceiling(time, grain int64) int64 { return floor(time+grain-1, grain) }

// row holds a predicate's sums in each slot of a period, so that a long span costs no more than a short one.
type row struct {
	past.Period
	past.Sums
}

// rows is a tally by slots of one length. Several rows may have the same slot.
type rows struct {
	grain int64
	list  []row
}

func (all *rows) add(c past.Column, at, amount int64) {
	// A stretch is counted column by column, so its first slot may be a few rows back.
	const nearby = 8
	if amount == 0 {
		return
	}
	for i := len(all.list) - 1; i >= max(len(all.list)-nearby, 0); i-- {
		if r := &all.list[i]; r.From <= at && at < r.To && r.To-r.From == all.grain {
			r.Sums[c] += amount
			return
		}
	}
	from := floor(at, all.grain)
	all.start(c, past.Period{From: from, To: from + all.grain}, amount)
}

func (all *rows) start(c past.Column, p past.Period, amount int64) {
	r := row{Period: p}
	r.Sums[c] = amount
	all.list = append(all.list, r)
}

func (all *rows) cover(c past.Column, p past.Period) {
	if last := len(all.list) - 1; last >= 0 && p.Within(all.list[last].Period) && all.list[last].Length() == all.grain {
		all.list[last].Sums[c] += p.Length()
		return
	}
	head, whole, tail := cut(p, all.grain)
	all.add(c, head.From, head.Length())
	if whole.Length() > all.grain {
		all.start(c, whole, all.grain)
	} else {
		all.add(c, whole.From, whole.Length())
	}
	all.add(c, tail.From, tail.Length())
}

// cut returns a period's whole slots, and what comes before and after them.
func cut(p past.Period, grain int64) (head, whole, tail past.Period) {
	if p.Empty() {
		return head, whole, tail
	}
	from := min(ceiling(p.From, grain), p.To)
	to := max(floor(p.To, grain), from)
	return past.Period{From: p.From, To: from}, past.Period{From: from, To: to}, past.Period{From: to, To: p.To}
}

// sum adds what lies in a period of whole slots.
func (all *rows) sum(p past.Period, to *past.Sums) {
	for i := range all.list {
		to.Add(&all.list[i].Sums, all.list[i].Clip(p).Length()/all.grain)
	}
}

// A row is stored as a byte with a bit for each column that is not 0, and those. A predicate's only row
// most often has just the base slot. Any other list begins with rowList and its length, and gives each row's slots.
const rowList = 1 << 7

func (all *rows) slots(first, count int64) past.Period {
	return past.Period{From: first * all.grain, To: (first + count) * all.grain}
}

func (all *rows) append(b []byte, base int64) []byte {
	if len(all.list) == 1 && all.list[0].Period == all.slots(base, 1) {
		return appendSums(b, &all.list[0].Sums)
	}
	b = varint.AppendUints(append(b, rowList), uint64(len(all.list)))
	for i := range all.list {
		r := &all.list[i]
		b = appendSums(varint.AppendInts(b, r.From/all.grain-base, r.To/all.grain-r.From/all.grain), &r.Sums)
	}
	return b
}

// read replaces the rows.
func (all *rows) read(r *varint.Reader, base int64) {
	all.list = all.list[:0]
	if head := r.Byte(); head != rowList {
		all.list = append(all.list, row{all.slots(base, 1), readSums(r, head)})
		return
	}
	for range r.Count() {
		all.list = append(all.list, row{all.slots(base+r.Int(), r.Int()), readSums(r, r.Byte())})
	}
}

func appendSums(b []byte, s *past.Sums) []byte {
	head := len(b)
	b = append(b, 0)
	for c, amount := range s {
		if amount != 0 {
			b = varint.AppendUints(b, uint64(amount))
			b[head] |= 1 << c
		}
	}
	return b
}

func readSums(r *varint.Reader, head byte) (s past.Sums) {
	for c := range s {
		if head&(1<<c) != 0 {
			s[c] = int64(r.Uint())
		}
	}
	return s
}
