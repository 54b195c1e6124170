package bytime

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
)

const minute = int64(time.Minute)

func minuteOf(time int64) int64 {
	if time < 0 {
		time -= minute - 1
	}
	return time / minute
}

// Floor returns the start of the minute that holds a time.
func Floor(time int64) int64 { return minuteOf(time) * minute }

// Ceiling returns the first start of a minute from a time on.
func Ceiling(time int64) int64 { return Floor(time + minute - 1) }

// row holds a predicate's sums in each of some consecutive minutes, so that a long span costs no more than a short one.
type row struct {
	first, minutes int64
	past.Sums
}

func (r *row) period() past.Period {
	return past.Period{From: r.first * minute, To: (r.first + r.minutes) * minute}
}

// rows is a tally by the minute. Several may have the same minute.
type rows []row

func (all *rows) add(c past.Column, at, amount int64) {
	// A stretch is counted column by column, so its first minute may be a few rows back.
	const nearby = 8
	if amount == 0 {
		return
	}
	first := minuteOf(at)
	for i := len(*all) - 1; i >= max(len(*all)-nearby, 0); i-- {
		if r := &(*all)[i]; r.first == first && r.minutes == 1 {
			r.Sums[c] += amount
			return
		}
	}
	all.start(c, first, 1, amount)
}

func (all *rows) start(c past.Column, first, minutes, amount int64) {
	r := row{first: first, minutes: minutes}
	r.Sums[c] = amount
	*all = append(*all, r)
}

func (all *rows) cover(c past.Column, p past.Period) {
	if p.Empty() {
		return
	}
	next := Floor(p.From) + minute
	all.add(c, p.From, min(next, p.To)-p.From)
	if p.To <= next {
		return
	}
	last := Floor(p.To)
	if last > next {
		all.start(c, minuteOf(next), (last-next)/minute, minute)
	}
	all.add(c, last, p.To-last)
}

// sum adds what lies in a period of whole minutes.
func (all rows) sum(p past.Period, to *past.Sums) {
	for i := range all {
		to.Add(&all[i].Sums, all[i].period().Clip(p).Length()/minute)
	}
}

// A row is stored as a byte with a bit for each column that is not 0, and those. A predicate's only row
// most often has just the base minute. Any other list begins with rowList and its length, and gives each row's minutes.
const rowList = 1 << 7

func (all rows) append(b []byte, base int64) []byte {
	if len(all) == 1 && all[0].first == base && all[0].minutes == 1 {
		return appendSums(b, &all[0].Sums)
	}
	b = varint.AppendUints(append(b, rowList), uint64(len(all)))
	for i := range all {
		b = appendSums(varint.AppendInts(b, all[i].first-base, all[i].minutes), &all[i].Sums)
	}
	return b
}

// readRows uses the memory of room.
func readRows(r *varint.Reader, base int64, room rows) rows {
	if head := r.Byte(); head != rowList {
		return append(room[:0], row{base, 1, readSums(r, head)})
	}
	n := r.Count()
	room = slices.Grow(room[:0], n)
	for range n {
		room = append(room, row{base + r.Int(), r.Int(), readSums(r, r.Byte())})
	}
	return room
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
