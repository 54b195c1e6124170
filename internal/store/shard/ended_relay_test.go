package shard

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// After an upgrade, a judge may have only a relay's second incarnation. A shard that awaited the first would hold up all its later verdicts by that relay.
func TestAHomeAwaitsNoIncarnationBeforeARelaysNewest(t *testing.T) {
	t.Parallel()
	m := newBatchedMember(t)
	s := newStory(t, entry.Version, "epsilon: 50ms\nrules: [{name: clash, "+bothHold+"}]", m)
	s.send("relay", storyStart, `"incarnation":2,"state":{"x":0}`)
	stamp := func(incarnation uint64) event.Stamp {
		return event.Stamp{Stream: event.Stream{Process: "relay", Incarnation: incarnation}, Seq: 35}
	}
	from := event.Stamp{Stream: event.Stream{Process: "a", Incarnation: 1}, Seq: 1, Time: storyStart, HLC: event.HLC{L: storyStart}}
	trails, err := m.Trace([]cause.Leg{{Question: cause.Question{From: from}, Stamps: []event.Stamp{stamp(1), stamp(2), stamp(3)}}})
	m.must(err)
	if got := trails[0]; !slices.Equal(got.Lost, []event.Stamp{stamp(1)}) || !slices.Equal(got.Unsaved, []event.Stamp{stamp(2), stamp(3)}) {
		t.Errorf("it has lost %v, and awaits %v", got.Lost, got.Unsaved)
	}
}
