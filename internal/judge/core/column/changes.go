package column

import "github.com/skewmon/skewmon/internal/model/event"

// Change is a state that a process took. If Known is false, its state was unknown from then on.
type Change struct {
	Label int64
	State event.State
	Known bool
}

// Changes returns the spell of a track that is in force at a label, and each later one. They share no memory with its pages.
func (r *Reader) Changes(t *Track, from int64) (changes []Change) {
	skipped := 0
	r.pagesOf(t.slots[t.slotAt(from):], reaching(from), func(p *Page) bool {
		// A page's first spell is the last of the page before.
		for i := skipped; i < len(p.opens); i++ {
			if i+1 < len(p.opens) && p.Starts[i+1] <= from {
				continue
			}
			change := Change{Label: p.Starts[i], Known: !p.opens[i].gap()}
			if change.Known {
				change.State = p.state(i).Clone()
			}
			changes = append(changes, change)
		}
		skipped = 1
		return true
	})
	return changes
}

// Began returns the label of the first kept event of one of a track's incarnations, or Dusk if it has none.
func (r *Reader) Began(t *Track, incarnation uint64) int64 {
	stream := r.store.stream(event.Stream{Process: t.Name, Incarnation: incarnation})
	if len(stream.slots) == 0 {
		return Dusk
	}
	return stream.slots[0].holding(r, 0).load(r).Runs[0].First
}
