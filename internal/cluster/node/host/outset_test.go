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
		o.add(outset{time.Duration(tick) * tickEvery, tick})
	}
	for asked := range uint64(ticks - 1) {
		got, ok := o.after(time.Duration(asked) * tickEvery)
		if !ok || got > asked+1 || asked+1-got > (ticks-asked)/outsetShare {
			t.Fatalf("a reader from tick %d is put at %d", asked, got)
		}
	}
	if len(o.later) > 300 {
		t.Errorf("%d are kept", len(o.later))
	}
}
