package column

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/clock"
	"github.com/skewmon/skewmon/internal/model/event"
)

// History is let go between steps, on the judge's own goroutine.

// Lookback is how far from a candidate's label its events are searched for a proof, or for a good clock.
const Lookback = int64(5 * time.Second)

// A merged page has at most so many events and bytes, and lasts so long, which bounds the cost of reading one.
const (
	mergedEvents = 1 << 14
	mergedBytes  = event.KeyBytes
	mergedTime   = int64(10 * time.Minute)
)

// margin is how far before a window or candidate its pages can lie.
func (h *Head) margin() int64 { return Lookback + 2*clock.MostReach(h.Epsilon) }

// Expire drops the pages that no window or candidate from a label on can read. The newest always stays.
func (t *Track) Expire(label int64) {
	n := 0
	for n+1 < len(t.slots) && t.slots[n].end < label-t.slots[n].margin() {
		n++
	}
	t.drop(n)
	expired := func(r event.Range) bool { return len(t.slots) > 0 && r.Hi < t.slots[0].Label }
	t.contested, t.misdated = slices.DeleteFunc(t.contested, expired), slices.DeleteFunc(t.misdated, expired)
}

// drop removes the oldest slots. Evict takes their pages.
func (t *Track) drop(n int) {
	for _, s := range t.slots[:n] {
		if stream := s.Stream; len(stream.slots) > 0 && stream.slots[0] == s {
			stream.slots[0] = nil
			stream.slots, stream.seqs = stream.slots[1:], stream.seqs[1:]
			if stream != t.stream {
				stream.forgetIfExpired()
			}
		}
	}
	clear(t.slots[:n])
	t.slots, t.labels, t.spells, t.compacted = t.slots[n:], t.labels[n:], t.spells[n:], max(t.compacted-n, 0)
}

// Oldest returns the first event that History must keep, or would be if it had one. Its seq is 0 if the track has not begun.
func (t *Track) Oldest() (event.Stream, uint64) {
	if len(t.slots) == 0 {
		return event.Stream{Process: t.Name}, 0
	}
	return t.slots[0].Stream.Stream, t.slots[0].Seq
}

// Forget leaves a track that has not begun, with the same rules.
func (t *Track) Forget() {
	newest := t.stream
	t.drop(len(t.slots))
	if newest != nil {
		newest.forgetIfExpired()
	}
	*t = Track{Name: t.Name, rules: t.rules, Begin: Dusk}
}

// Compact merges the pages that only windows before a label can read, so that few heads stand for much history.
// A page expires as a whole, so none is made to last longer than the given time.
func (t *Track) Compact(label, longest int64) {
	for i := t.compacted; i+2 < len(t.slots); i = t.compacted {
		first, n := t.slots[i], 1
		merged := &slot{Head: first.Head, track: t, count: first.count, bytes: first.bytes, end: first.end, hull: first.hull}
		full := false
		for _, s := range t.slots[i+1 : len(t.slots)-1] {
			full = !merged.continuedBy(s) || s.end-max(first.Label, t.Begin) > min(longest, mergedTime)
			if full || s.end >= label-s.margin() {
				break
			}
			merged.count, merged.bytes, merged.end, n = merged.count+s.count, merged.bytes+s.bytes, s.end, n+1
			merged.hull.Include(&s.hull)
		}
		if n > 1 {
			t.replace(i, n, merged)
		}
		if !full {
			return
		}
		t.compacted++
	}
}

// continuedBy reports whether the frames of the next slot can go into the same page.
func (s *slot) continuedBy(next *slot) bool {
	return s.count > 0 && next.count > 0 && next.Stream == s.Stream && !next.Cut && next.Epsilon == s.Epsilon &&
		s.count+next.count <= mergedEvents && s.bytes+next.bytes <= mergedBytes
}

// replace puts one slot in the place of some, which are all in their stream's list too.
func (t *Track) replace(i, n int, merged *slot) {
	stream := merged.Stream
	j := Search(stream.seqs, int64(merged.Seq))
	stream.slots, stream.seqs = slices.Replace(stream.slots, j, j+n, merged), slices.Delete(stream.seqs, j+1, j+n)
	t.slots = slices.Replace(t.slots, i, i+n, merged)
	t.labels, t.spells = slices.Delete(t.labels, i+1, i+n), slices.Delete(t.spells, i+1, i+n)
}
