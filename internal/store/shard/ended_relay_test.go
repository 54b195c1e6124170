package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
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

// The relay's first incarnation died before it saved anything, so its candidate stays in doubt. The second's is saved late.
func TestARelaysUnsavedIncarnationHoldsUpNoLaterVerdict(t *testing.T) {
	t.Parallel()
	m := newBatchedMember(t)
	s := newStory(t, entry.Version, "epsilon: 50ms\nrules: [{name: clash, "+bothHold+"}]", m)
	s.send("a", s.now, `"state":{"x":0}`)
	var relayed int64
	for incarnation := 1; incarnation <= 2; incarnation++ {
		relayed = s.now + 21e6
		s.send("b", s.now+10e6, `"state":{"x":1}`)
		s.send("b", s.now+20e6, fmt.Sprintf(`"hlc":[%d,0],"state":{"x":0}`, s.now+20e6))
		heard := fmt.Sprintf(`"received":[{"process":"relay","incarnation":%d,"seq":1,"time":%d,"hlc":[%[2]d,0]}]`, incarnation, relayed)
		s.send("a", s.now+22e6, fmt.Sprintf(`"hlc":[%d,0],"state":{"x":1},%s`, s.now+22e6, heard))
		s.send("a", s.now+30e6, `"state":{"x":0}`)
		s.beat(8*time.Second, "a", "b")
	}
	s.send("relay", relayed, fmt.Sprintf(`"incarnation":2,"hlc":[%d,0],"state":{"x":0}`, relayed))
	s.beat(time.Second, "a", "b")
	doubts := m.told(func(v *verdict.Verdict) bool { return v.Reason == verdict.Relay })
	if late := m.told(violated); len(doubts) != 2 || len(late) != 1 {
		t.Errorf("the doubts are %q, and the violations %q", doubts, late)
	}
}
