package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Holders take their locks on wrong clocks. Much later each hears of its successor before it lets go, yet is dated before that one's start.
func TestAHandoverIsProvenAfterABlanketHasLifted(t *testing.T) {
	t.Parallel()
	const members, holders, handover = 300, 10, 36
	r, name := newRig(t, strings.Replace(anyPairs, "5ms", "10ms", 1)), func(i int64) string { return fmt.Sprint("db-", i) }
	r.config.Swamp()
	r.restore()
	offBy := func(by int64) func(*event.Event) {
		return func(ev *event.Event) {
			ev.Time, ev.HasOffset, ev.Offset = ev.Time+by*ms, true, event.Range{Lo: (by - 2) * ms, Hi: (by + 2) * ms}
		}
	}
	var held []*event.Event
	for tick := range int64(50) {
		now := 250 * tick
		if tick == handover+3 {
			for _, ev := range held {
				r.offer(frameOf(ev))
			}
		}
		for i := range int64(members) {
			parts, holds, succeeds := []func(*event.Event){offBy(0)}, i < holders, i/holders == 1
			switch {
			case tick == 0:
				parts = append(parts, ch(1000+i))
			case holds && tick == 9:
				parts = append(parts, ch(i))
			case holds && tick == handover:
				held = append(held, r.draft(name(holders+i), now+1, ch(i), parts[0]))
				r.offer(frameOf(r.draft(name(i), now-1, heard(held[i]), parts[0])))
				parts = append(parts, ch(1000+i))
			case succeeds && tick == handover:
				continue
			}
			if holds && tick/6 == 1 {
				parts = append(parts, offBy(-40))
			}
			if ev := r.draft(name(i), now, parts...); succeeds && tick/3 == handover/3 {
				held = append(held, ev)
			} else {
				r.offer(frameOf(ev))
			}
		}
		r.Tick(250 * time.Millisecond)
		r.settle()
	}
	if got := r.certainties(); len(got) != holders {
		t.Errorf("%d of %d violations are reported", len(got), holders)
	}
}
