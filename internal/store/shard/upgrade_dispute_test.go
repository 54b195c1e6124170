package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// earlyMessage is a story in which a's clock may be fast and b's slow. Each reports its steps, and its frames are prompt.
type earlyMessage struct {
	*story
	fast, stepped map[string]int64
	hlcs          map[string]event.HLC
	incarnation   uint64
	retain        time.Duration
}

func (s *earlyMessage) step(process string, by time.Duration) {
	s.fast[process] += int64(by)
	s.stepped[process] += int64(by)
}

// save returns the stamp of the process's next event.
func (s *earlyMessage) save(process string, received ...event.Stamp) event.Stamp {
	s.seqs[process]++
	reading, hlc := s.now+s.fast[process], s.hlcs[process]
	for _, stamp := range append(received, event.Stamp{HLC: event.HLC{L: reading}}) {
		if hlc.Less(stamp.HLC) {
			hlc = stamp.HLC
		}
	}
	hlc.C++
	ev := event.Event{
		Stream: event.Stream{Process: process, Incarnation: s.incarnation}, Seq: s.seqs[process], Time: reading, HLC: hlc,
		Step: s.stepped[process], Received: received, HasState: true,
	}
	ev.State, _ = event.NewState(event.Field{Name: "down", Value: event.Value{Kind: event.Bool}})
	s.stepped[process], s.hlcs[process] = 0, hlc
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

// expect lets some seconds pass, and checks the status of all but the first.
func (s *earlyMessage) expect(want verdict.Status, when string) {
	m, from := s.members[0], s.now+int64(time.Second)
	s.pass(3 * time.Second)
	got := m.told(func(v *verdict.Verdict) bool { return v.From >= from && slices.Equal(v.Processes, []string{"a", "b"}) })
	if len(got) == 0 || slices.ContainsFunc(got, func(v string) bool { return !strings.Contains(v, want.String()) }) {
		m.Errorf("%s, the verdicts are %q", when, got)
	}
}

// The evidence is a minute old, so the new judge never reads it.
func TestAClockThatIsInDoubtAtAnUpgradeStaysSoUntilItRestarts(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		// a begins fast, and leaps before its message. It may then step back.
		fast, leap, slow, back time.Duration
		want                   verdict.Status
	}{
		"both are right":              {want: verdict.Clear},
		"the receiver is slow":        {slow: 40 * ms, want: verdict.Uncertain},
		"the sender is fast":          {fast: 400 * ms, want: verdict.Uncertain},
		"the sender has leapt":        {leap: 400 * ms, want: verdict.Uncertain},
		"only the sender is put back": {fast: 2 * time.Second, slow: 40 * ms, back: 2 * time.Second, want: verdict.Uncertain},
	} {
		for kind, rule := range map[string]string{
			"a pair":       "over: pairs, processes: [a, b], when: a.down && b.down",
			"a quiet pair": "over: pairs, processes: [a, b, " + strings.Join(numbered("p", 30), ", ") + "], when: a.down && b.down",
			"all":          "over: all, processes: [a, b], when: p.down",
		} {
			for version, retain := range map[byte]time.Duration{thirdEntries: time.Hour, bridgeEntries: time.Second} {
				t.Run(fmt.Sprint(name, "/", kind, "/", version), func(t *testing.T) {
					t.Parallel()
					m := newMember(t)
					m.forBridge = version == bridgeEntries
					s := &earlyMessage{
						story: newStory(t, version, "{epsilon: 5ms, rules: [{name: r, "+rule+"}]}", m), incarnation: 1, retain: retain,
						fast: map[string]int64{"a": int64(c.fast), "b": -int64(c.slow)}, stepped: map[string]int64{}, hlcs: map[string]event.HLC{},
					}
					s.pass(time.Second)
					s.step("a", c.leap)
					s.pass(time.Second)
					s.save("b", s.save("a"))
					s.pass(time.Second)
					s.step("a", -c.back)
					s.pass(time.Minute)
					s.version = entry.Version
					m.crossBridge(replay{})
					s.expect(c.want, "after the upgrade")

					s.incarnation++
					clear(s.fast)
					clear(s.seqs)
					clear(s.hlcs)
					s.pass(time.Second)
					s.expect(verdict.Clear, "after a restart on right clocks")
				})
			}
		}
	}
}
