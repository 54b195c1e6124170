package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// earlyMessage is a story in which a's clock is fast and b's may be slow. Each reports its steps, and its frames are prompt.
type earlyMessage struct {
	*story
	fast, stepped map[string]int64
	hlc           event.HLC
	retain        time.Duration
}

func (s *earlyMessage) step(process string, by time.Duration) {
	s.fast[process] += int64(by)
	s.stepped[process] += int64(by)
}

// save returns the stamp of the process's next event.
func (s *earlyMessage) save(process string, received ...event.Stamp) event.Stamp {
	s.seqs[process]++
	s.hlc.C++
	ev := event.Event{
		Stream: event.Stream{Process: process, Incarnation: 1}, Seq: s.seqs[process], Time: s.now + s.fast[process], HLC: s.hlc,
		Step: s.stepped[process], Received: received, HasState: true,
	}
	ev.State, _ = event.NewState(event.Field{Name: "down", Value: event.Value{Kind: event.Bool}})
	s.stepped[process] = 0
	var encoder event.Encoder
	encoder.Add(&ev)
	f := encoder.Cut(nil)
	f.Measured.Arrived = s.now + int64(time.Millisecond)
	s.write(func(b *entry.Builder) { b.Frame(&f, 0, nil) })
	return event.Stamp{Stream: ev.Stream, Seq: ev.Seq, Full: true, Time: ev.Time, HLC: ev.HLC}
}

func (s *earlyMessage) pass(d time.Duration) {
	for range d / storyBeat {
		s.now += int64(storyBeat)
		s.save("a")
		s.save("b")
		s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat, Retain: s.retain}) })
	}
}

func TestADisputeThatIsOpenAtAnUpgradeEndsOnlyOnEvidence(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// a begins fast, and leaps before its message. It steps back by both after the upgrade.
		fast, leap, slow time.Duration
		answered         bool
		want             verdict.Status
	}{
		"nothing moves":                  {slow: 40 * ms, want: verdict.Uncertain},
		"a later message is timely":      {slow: 40 * ms, answered: true, want: verdict.Clear},
		"the sender is set right":        {fast: 400 * ms, want: verdict.Clear},
		"and the receiver is still slow": {fast: 400 * ms, slow: 40 * ms, want: verdict.Uncertain},
		"a leap is undone":               {leap: 400 * ms, want: verdict.Clear},
		"and the receiver stays slow":    {leap: 400 * ms, slow: 40 * ms, want: verdict.Uncertain},
	} {
		for kind, rule := range map[string]string{"pair": "over: pairs, when: a.down && b.down", "all": "over: all, when: p.down"} {
			for _, retain := range []time.Duration{time.Hour, time.Second} {
				t.Run(fmt.Sprint(name, "/", kind, "/", retain), func(t *testing.T) {
					t.Parallel()
					m := newMember(t)
					s := &earlyMessage{
						story: newStory(t, thirdEntries, "{epsilon: 5ms, rules: [{name: r, processes: [a, b], "+rule+"}]}", m),
						fast:  map[string]int64{"a": int64(c.fast), "b": -int64(c.slow)}, stepped: map[string]int64{},
						hlc: event.HLC{L: storyStart + int64(time.Hour)}, retain: retain,
					}
					s.pass(time.Second)
					s.step("a", c.leap)
					s.pass(time.Second)
					sent := s.save("a")
					s.save("b", sent)
					s.pass(time.Minute)
					s.version = entry.Version
					s.pass(time.Second)
					if first, _ := m.Extent("b"); first > sent.Seq != (retain == time.Second) {
						t.Fatalf("b's events are kept from position %d", first)
					}
					s.step("a", -c.fast-c.leap)
					if s.pass(time.Second); c.answered {
						s.fast["b"] = 0
						s.save("b", s.save("a"))
					}
					s.pass(4 * time.Second)
					at := s.now - int64(2*time.Second)
					if got := m.told(func(v *verdict.Verdict) bool { return v.From <= at && at < v.To && v.Status == c.want }); len(got) != 1 {
						t.Errorf("want %v at the end of %q", c.want, m.told(func(v *verdict.Verdict) bool { return v.To > at }))
					}
				})
			}
		}
	}
}
