package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/upgrade"
)

// Events take 1 ms at first, and none expires. Later they take 800 ms, and the two clash for 500.
func TestQuickEventsFromBeforeAnUpgradeStillShowThatAClockIsNotSlow(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "least-delay-learnt-anew")
	proves := func(first byte) bool {
		m := newMember(t)
		s := newStory(t, first, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [a, b], when: a.n + b.n == 2}]}", m)
		pass := func(d, delay time.Duration, n uint64) {
			for i := range d / storyBeat {
				s.now += int64(storyBeat)
				for _, process := range []string{"a", "b"} {
					s.seqs[process]++
					ev := event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: s.seqs[process], Time: s.now, HasState: i == 0}
					if ev.HasState {
						ev.State, _ = event.NewState(event.Field{Name: "n", Value: event.Value{Kind: event.Int, Bits: n}})
					}
					var encoder event.Encoder
					encoder.Add(&ev)
					f := encoder.Cut(nil)
					f.Measured.Arrived = s.now + int64(delay)
					s.write(func(b *entry.Builder) { b.Frame(&f, 0, nil) })
				}
				s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat}) })
			}
		}
		pass(time.Second, time.Millisecond, 0)
		pass(12*time.Second, 800*time.Millisecond, 0)
		s.version = entry.Version
		pass(time.Second, 800*time.Millisecond, 0)
		pass(500*time.Millisecond, 800*time.Millisecond, 1)
		pass(7*time.Second, 800*time.Millisecond, 0)
		if found := m.told(violated); len(found) != 1 {
			t.Fatalf("the violations are %q", found)
		}
		return len(m.told(func(v *verdict.Verdict) bool { return v.Proven })) == 1
	}
	if !proves(entry.Version) {
		t.Fatal("it is not proven even with no upgrade")
	}
	if !proves(upgrade.ThirdEntries) {
		bug.Shows("it is only possible after the upgrade")
	}
}
