package ingest

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
)

func TestAFrameOfABacklogIsAsOldAsItsFirstEvent(t *testing.T) {
	const sent = int64(time.Hour)
	for name, c := range map[string]struct{ first, last, want time.Duration }{
		"a prompt frame":                 {5 * time.Millisecond, time.Millisecond, time.Millisecond},
		"a flush on a crowded network":   {2 * time.Second, time.Millisecond, time.Millisecond},
		"a quiet process's whole outage": {30 * time.Second, time.Millisecond, 30 * time.Second},
		"a part of a busier one's":       {30 * time.Second, 28 * time.Second, 30 * time.Second},
	} {
		evidence := refclock.Evidence{First: sent - int64(c.first), Span: int64(c.first - c.last)}
		if got := ageOf(&evidence, sent); got != c.want {
			t.Errorf("%s is %v old, want %v", name, got, c.want)
		}
	}
}
