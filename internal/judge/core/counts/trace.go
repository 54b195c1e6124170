package counts

import (
	"iter"
	"slices"

	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
)

// trace is what follows from knowing all the events. Until then, its extent is all of time.
type trace struct {
	// extent runs from the first event of any member to the last.
	extent event.Range
	// limit is where the spans stop.
	limit int64
	// measured says that it is final.
	measured bool
}

// measure returns the trace. Its spans stop at the first final event of a member that has not left,
// but a count goes on without one that breaks off well before the rest.
func (r *rule) measure() trace {
	if !r.Finished {
		return trace{event.Range{Lo: column.Dawn, Hi: column.Dusk}, r.Until, false}
	}
	t := trace{event.Range{Lo: column.Dusk, Hi: column.Dawn}, r.Until, true}
	members := slices.DeleteFunc(slices.Collect(r.Everyone), func(m int32) bool { return !r.begun(m) })
	for _, m := range members {
		t.extent = event.Range{Lo: min(t.extent.Lo, r.Marks[m].Begin), Hi: max(t.extent.Hi, r.Marks[m].Limit)}
	}
	for _, m := range members {
		switch final := r.Marks[m].Limit; {
		case r.Members[m].Absent() != nil:
		case !r.Counts() || final >= t.extent.Hi-moment || r.Env.Reader().Closed(r.Members[m].Track):
			t.limit = min(t.limit, final)
		default:
			t.limit = min(t.limit, t.extent.Hi)
		}
	}
	return t
}

// presence yields the stays that make up a group's number. No real trace's members all begin or end at one instant,
// so there a count lacks none that does so within a moment of the first or the last.
func (r *rule) presence(seats []int32) iter.Seq2[int32, event.Range] {
	return func(yield func(int32, event.Range) bool) {
		lenient := r.Counts() && r.Finished
		for _, m := range seats {
			for stay := range r.stays(m) {
				if lenient && stay.Lo == r.Marks[m].Begin && stay.Lo <= r.trace.extent.Lo+moment {
					stay.Lo = column.Dawn
				}
				if lenient && stay.Hi == r.Marks[m].Limit && stay.Hi >= r.trace.extent.Hi-moment {
					stay.Hi = column.Dusk
				}
				if !yield(m, stay) {
					return
				}
			}
		}
	}
}

// CutOff implements timeline.Group.
func (c *court) CutOff(label int64) bool {
	r, v, lacking, cut := c.rule, &c.view, c.rule.need, false
	for _, m := range c.seats {
		track := r.Members[m].Track
		at := min(label, track.Reached())
		if r.Marks[m].Begin > at || !r.belongs(m, label, label) {
			continue
		}
		c.Reader.View(track, r.Members[m].Slot, at, at+1, v)
		spell := v.At(at)
		_, known := v.State(spell)
		stopped := track.Reached() <= label+c.pass.reach
		if !known && spell > 0 && stopped {
			// The gap after its final event is the trace's end.
			spell--
			_, known = v.State(spell)
			known = known && c.Reader.Unfinished(track, v.First+int64(spell))
		}
		if known {
			weight, _ := r.weigh(c.worker, v, spell)
			lacking -= min(weight, lacking)
			cut = cut || weight > 0 && stopped && c.Reader.Unfinished(track, v.First+int64(spell))
		}
	}
	return cut && lacking == 0
}
