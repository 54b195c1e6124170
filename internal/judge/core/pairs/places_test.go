package pairs_test

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Another shard's member is copied only while it relays messages, so its gaps here are none of its pairs'.
func TestTheTroublesOfAMemberWithNoPairHereAreNotTold(t *testing.T) {
	h := newHall(t, 100, "w*", "a.ch == b.ch")
	place := func(process string) int32 { return int32(process[len(process)-1] % 2) }
	h.Config.Ownership = core.Ownership{Places: 2, Place: place, Owns: func(_ string, pair []string) bool { return place(pair[0])+place(pair[1]) == 0 }}
	h.Divide(h.Config.Ownership)
	h.each(h.names[:2], 500, func(_ int, ev *event.Event) { h.withChannel(ev, 1000+int64(place(ev.Process))).Gap = true })
	h.beat(1100, 3100)
	told := func(name string) bool {
		return slices.ContainsFunc(h.Verdicts, func(v verdict.Verdict) bool {
			return v.Reason == verdict.Gap && slices.Equal(v.Processes, []string{name})
		})
	}
	if !told("w0") || told("w1") {
		t.Errorf("the gap of its own member is told: %t, and that of the other: %t", told("w0"), told("w1"))
	}
}
