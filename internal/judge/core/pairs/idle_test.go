package pairs_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/pairs"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

func withKeys(ev *event.Event, first, count int) {
	var keys event.ListBuilder
	for key := range count {
		_ = keys.Add(event.Value{Kind: event.Int, Bits: uint64(first + key)})
	}
	ev.HasState = true
	ev.State, _ = event.NewState(event.Field{Name: "keys", Value: keys.Value()})
}

// The members hold more keys than the index takes in a generation. What heartbeats allocate stands for the keys that are indexed again.
func TestAHeartbeatCostsNothingForEachKeyOfAnUnchangedList(t *testing.T) {
	const members, keys, beats = 70, 2000, 40
	defer pairs.SetGeneration(members * keys / 3)()
	// A story's own rig is restored at each step, which empties the index.
	source := groupOf("w*", "sets.intersects(a.keys, b.keys)")
	h := &hall{Story: coretest.NewStory(t, source)}
	h.Rig = coretest.NewRig(t, source, core.Config{EmitGroup: func(*verdict.GroupClear) {}})
	h.Alone()
	for i := range members {
		h.names = append(h.names, fmt.Sprint("w", i))
	}
	h.each(h.names, 10, func(i int, ev *event.Event) { withKeys(ev, i*keys, keys) })
	at := int64(10)
	beat := func(times int) {
		for range times {
			at += 10
			for _, name := range h.names {
				h.each([]string{name}, at, nil)
			}
			h.Tick(10 * time.Millisecond)
			h.Settle()
		}
	}
	beat(10)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	beat(beats)
	runtime.ReadMemStats(&after)
	if each := (after.TotalAlloc - before.TotalAlloc) / (beats * members); each > 8*keys {
		t.Errorf("a heartbeat allocates %d bytes", each)
	}

	// One takes a key of another's, whose mark is behind.
	h.Verdicts = nil
	h.each(h.names[:1], at+5, func(_ int, ev *event.Event) { withKeys(ev, 10*keys-1, 1) })
	beat(10)
	h.Tick(6 * time.Second)
	h.Settle()
	var found [][]string
	for _, v := range h.Verdicts {
		if v.Status == verdict.Violated {
			found = append(found, v.Processes)
		}
	}
	if len(found) != 1 || found[0][0] != "w0" || found[0][1] != "w9" {
		t.Errorf("the violations are of %v", found)
	}
}
