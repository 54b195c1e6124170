package host

import (
	"testing"
	"time"
)

// A verdict is decided each tick. A place that is too late would skip some.
func TestAnOutsetIsNeverLateAndNotMuchTooEarly(t *testing.T) {
	t.Parallel()
	const ticks = 6000
	var o outsets
	for tick := range uint64(ticks) {
		o.add(outset{time.Duration(tick) * tickEvery, tick, true})
	}
	for asked := range uint64(ticks - 1) {
		stood, ok := o.after(time.Duration(asked) * tickEvery)
		if got := stood.verdict; !ok || got > asked+1 || asked+1-got > (ticks-asked)/outsetShare {
			t.Fatalf("a reader from tick %d is put at %d", asked, got)
		}
	}
	if len(o.later) > 300 {
		t.Errorf("%d are kept", len(o.later))
	}
}

func TestAnOutsetTellsApartTheEntriesOfOneTick(t *testing.T) {
	t.Parallel()
	var o outsets
	for entry := range uint64(5) {
		o.note(time.Duration(entry)*time.Millisecond, entry, true)
	}
	if got, ok := o.after(2500 * time.Microsecond); !ok || got.verdict != 3 {
		t.Errorf("a reader from just before entry 3 is put at %v, %v", got, ok)
	}
}
