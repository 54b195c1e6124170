package detect_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// trulyAhead gives a true offset of so many µs, to within 100.
func trulyAhead(by int64) func(*event.Event) {
	return func(ev *event.Event) {
		ev.Time, ev.HasOffset, ev.Offset = ev.Time+by*us, true, event.Range{Lo: (by - 100) * us, Hi: (by + 100) * us}
	}
}

// hubHears has a hub hear from so many workers, a few at each of its events. It returns their events, which are not saved.
func (r *rig) hubHears(at int64, workers, atOnce int) (unsaved []*event.Event) {
	var receipts []*event.Event
	for i := 0; i < workers; i += atOnce {
		parts := []func(*event.Event){trulyAhead(300)}
		for w := i; w < i+atOnce; w++ {
			unsaved = append(unsaved, r.draft(fmt.Sprint("w", w), at, trulyAhead(400)))
			parts = append(parts, heard(unsaved[w]))
		}
		receipts = append(receipts, r.draft("hub", at, parts...))
	}
	r.saveAll(receipts)
	return unsaved
}

func TestAHubWhoseSendersAreSavedLateEndsNoProofsByOffsets(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ workers, atOnce, rounds int }{{66, 1, 1}, {150, 1, 2}, {100, 50, 3}} {
		for _, saved := range []bool{true, false} {
			r := newRig(t, clash)
			r.send("a", 0, ch(1), trulyAhead(-400))
			r.send("b", 0, ch(2), trulyAhead(-300))
			for round := range c.rounds {
				for _, ev := range r.hubHears(int64(100+round), c.workers, c.atOnce) {
					if saved {
						r.save(ev)
					}
				}
			}
			r.send("b", 1000, ch(1), trulyAhead(-300))
			r.send("a", 1003, ch(3), trulyAhead(-400))
			r.send("b", 1100, trulyAhead(-300))
			if r.finish(); !slices.Contains(r.certainties(), true) {
				t.Errorf("%+v, saved: %t\n%s", c, saved, r.transcript())
			}
		}
	}
}

// b is 3 ms slow and denies it. A chain shows that, whose relay is one of many that b waits for.
func TestAChainThroughOneOfManyLateRelaysContradictsOffsets(t *testing.T) {
	t.Parallel()
	for _, nth := range []int{0, 63, 64, 99} {
		r := newRig(t, clash)
		r.send("a", 0, ch(1), offsetWithin(100))
		r.send("b", 0, ch(2), offsetWithin(100))
		var unsaved []*event.Event
		for i := range 100 {
			at, parts := int64(100+10*i), []func(*event.Event){}
			if i == nth {
				parts = append(parts, heard(r.send("a", at-1)))
			}
			unsaved = append(unsaved, r.draft(fmt.Sprint("w", i), at, parts...))
			r.send("b", at-3, heard(unsaved[i]))
		}
		for _, ev := range unsaved {
			r.save(ev)
		}
		r.send("b", 2000, ch(1))
		r.send("a", 2002, ch(3))
		r.beat(2100, "a", "b")
		if r.finish(); slices.Contains(r.certainties(), true) {
			t.Errorf("through relay %d, states that lay 1 ms apart are proven", nth)
		}
	}
}
