package column

import (
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// History is let go between steps, on the judge's own goroutine.

// Lookback is how far from a candidate's label its events are searched for a proof, or for a good clock, if they are kept.
const Lookback = int64(5 * time.Second)

// Selector says whether an event is among the oldest few of its process. It must select whole chunks of History.
type Selector func(stream event.Stream, seq uint64) bool

// KeptFrom returns the label after which it has every event, or Dawn.
func (t *Track) KeptFrom() int64 {
	if len(t.labels) == 0 {
		return Dawn
	}
	return t.labels[0]
}

// Needed returns the first event of the page that has a label. The track must have begun.
func (r *Reader) Needed(t *Track, label int64) (event.Stream, uint64) {
	s := t.slots[t.slotAt(label)]
	if s.volume == nil {
		return s.Stream.Stream, s.Seq + s.Stream.shift
	}
	return s.Stream.Stream, s.seqAt(label, r) + s.Stream.shift
}

// after returns the index and the head of the first page that follows all those which begin with a selected event.
// The index is that of no slot if there is no such page.
func (t *Track) after(selected Selector, r *Reader) (int, *Head) {
	n := 0
	for i, s := range t.slots {
		if s.count == 0 && i < len(t.slots)-1 {
			continue
		}
		seq := s.Seq + s.Stream.shift
		if i == len(t.slots)-1 && len(t.page.Records) == 0 || !selected(s.Stream.Stream, seq) {
			break
		}
		n = i + 1
		if s.volume == nil {
			continue
		}
		if taken := sort.Search(s.count, func(k int) bool { return !selected(s.Stream.Stream, seq+uint64(k)) }); taken < s.count {
			return i, r.headOf(s.Stream, s.Seq+uint64(taken))
		}
	}
	if n == len(t.slots) {
		return n, nil
	}
	return n, &t.slots[n].Head
}

// KeptAfter returns what KeptFrom would be without some events, or the watermark if that leaves none.
func (r *Reader) KeptAfter(t *Track, goes Selector) int64 {
	if _, h := t.after(goes, r); h != nil {
		return h.Label
	}
	return t.Watermark()
}

// Expire drops the pages whose events History no longer has. The newest must not be among them.
func (t *Track) Expire(gone Selector, r *Reader) {
	n, h := t.after(gone, r)
	if h == nil {
		return
	}
	t.drop(n)
	if first := t.slots[0]; h != &first.Head {
		first.Head, first.count, first.volume = *h, first.count-int(h.Seq-first.Seq), &volume{}
		t.labels[0], t.spells[0], first.Stream.seqs[0] = h.Label, h.Spell, int64(h.Seq)
	}
	expired := func(r event.Range) bool { return r.Hi < h.Label }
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

// Forget leaves a track that has not begun, with the same rules.
func (t *Track) Forget() {
	newest := t.stream
	t.drop(len(t.slots))
	if newest != nil {
		newest.forgetIfExpired()
	}
	*t = Track{Name: t.Name, rules: t.rules, Begin: Dusk}
}

// Skip is Take for a key frame that Follows, if its process is no longer waited for before a label. The time up to there is a gap.
func (t *Track) Skip(f *event.Frame, until int64, r *Reader) error {
	h := &t.nextSlot(r.store.config.Epsilon).Head
	h.Label, h.Sealed = until, event.Range{Lo: t.page.reached(), Hi: until}
	return t.Join(f, h.Memo(), 0, Anew{}, r)
}
