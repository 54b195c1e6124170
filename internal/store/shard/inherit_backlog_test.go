package shard

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// These stories have work that the fifth release had not decided when it stopped, and that its checkpoint does not list.

// A backlogStory's processes send an event in every beat, unless they are cut off.
type backlogStory struct {
	*script
	last    map[string]*event.Event
	backlog map[string][]event.Frame
	cutOff  map[string]bool
	// blur is how far the clocks' bounds reach each way.
	blur int64
}

func newBacklogStory(t *testing.T, silence, rules string) *backlogStory {
	return &backlogStory{newScript(t, "{epsilon: 1ms, max_silence: "+silence+", rules: ["+rules+"]}"), map[string]*event.Event{}, map[string][]event.Frame{}, map[string]bool{}, 0}
}

// set starts a process if need be, and changes its channel.
func (s *backlogStory) set(process string, channel uint64) {
	if s.last[process] == nil {
		s.last[process] = &event.Event{Stream: event.Stream{Process: process, Incarnation: 1}}
	}
	s.last[process].State, s.last[process].HasState = channelState(channel), true
}

func (s *backlogStory) emit(process string) {
	ev := s.last[process]
	ev.Seq, ev.Time = ev.Seq+1, max(s.now, ev.Time+1)
	ev.HLC = event.HLC{L: ev.Time}
	var encoder event.Encoder
	encoder.Add(ev)
	f := encoder.Cut(nil)
	f.Measured = event.Measurement{N: 1, Bounds: [event.MaxBounds]event.Bound{{Ref: 1, Range: event.Range{Lo: -s.blur, Hi: s.blur}}}}
	s.backlog[process], ev.HasState, ev.Received = append(s.backlog[process], f), false, nil
}

func (s *backlogStory) pass(d time.Duration) {
	for range d / storyBeat {
		for _, process := range slices.Sorted(maps.Keys(s.last)) {
			if s.emit(process); s.cutOff[process] {
				continue
			}
			for _, f := range s.backlog[process] {
				s.frame(f)
			}
			s.backlog[process] = nil
		}
		s.tick()
		s.save()
	}
}

// upgraded returns the verdicts, if the fifth release saves a checkpoint after one act and is killed after another.
func (s *backlogStory) upgraded(t *testing.T, checkpoint, killed int) (all []verdict.Verdict) {
	note := func(v *verdict.Verdict) { all = append(all, *v.Clone()) }
	s.lead(s.onFifth(t, checkpoint, killed, note), killed, note)
	return all
}

// expectViolationsAt takes their times in seconds.
func expectViolationsAt(t *testing.T, all []verdict.Verdict, want ...int64) {
	t.Helper()
	var got []int64
	for _, v := range all {
		if v.Status == verdict.Violated && !v.Extends() || verdict.IsLost(v.Rule, v.Processes) {
			got = append(got, (v.From-storyStart+5e8)/1e9)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("violations or lost times begin at %v, want violations at %v", got, want)
	}
}

func TestANewcomersBacklogIsJudgedAcrossAnUpgradeFromTheFifthRelease(t *testing.T) {
	t.Parallel()
	const idle = ", {name: idle, over: pairs, processes: [x*], when: 'false'}"
	for name, rule := range map[string]string{
		"pairs":       "{name: r, over: pairs, processes: [w*], when: a.channel == 1 && b.channel == 1}",
		"listed all":  "{name: r, over: all, processes: [w1, w2], when: p.channel == 1}",
		"count":       "{name: r, over: all, processes: [w*], at_least: 2, when: p.channel == 1}",
		"listed pair": "{name: r, over: pairs, processes: [w1, w2], when: a.channel == 1 && b.channel == 1}",
	} {
		for _, saved := range []string{"before", "after"} {
			t.Run(name+", saved "+saved, func(t *testing.T) {
				t.Parallel()
				s := newBacklogStory(t, "1h", rule+idle)
				s.set("x1", 0)
				s.set("x2", 0)
				s.set("w1", 1)
				s.pass(time.Second)
				s.cutOff["w2"] = true
				for _, channel := range []uint64{0, 1, 0} {
					s.set("w2", channel)
					s.pass(time.Second)
				}
				s.pass(10 * time.Second)
				checkpoint := len(s.acts)
				s.cutOff["w1"], s.cutOff["w2"] = true, saved == "after"
				s.pass(storyBeat)
				killed := len(s.acts)
				clear(s.cutOff)
				s.pass(8 * time.Second)
				expectViolationsAt(t, s.upgraded(t, checkpoint, killed), 2)
			})
		}
	}
}

func TestARelayIsStillKnownAfterAnUpgradeFromTheFifthRelease(t *testing.T) {
	t.Parallel()
	expectViolationsAt(t, upgradeBesideARelay(t, "busy", 0), 2)
}

func TestARelayIsStillKnownAfterAnUpgradeOfABusyShard(t *testing.T) {
	if testing.Short() {
		t.Skip("two releases judge millions of events")
	}
	t.Parallel()
	expectViolationsAt(t, upgradeBesideARelay(t, "busy", mostRejudged+128), 2)
}

func TestABusyRelayIsStillKnownAfterAnUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("two releases judge millions of events")
	}
	t.Parallel()
	bug := knownbug.Open(t, "busy-upgrade-forgets-relays")
	if all := upgradeBesideARelay(t, "relay", 3*mostRejudged/2); !slices.ContainsFunc(all, func(v verdict.Verdict) bool { return violated(&v) }) {
		bug.Shows("the violation is never reported")
	}
}

// upgradeBesideARelay has a violation that waits for a silent member, while some process saves many events.
func upgradeBesideARelay(t *testing.T, busy string, events uint64) []verdict.Verdict {
	s := newBacklogStory(t, "1h", "{name: r, over: pairs, processes: [a, b], when: a.channel == 1 && b.channel == 1}, {name: idle, over: pairs, processes: [x*], when: 'false'}")
	for _, process := range []string{"a", "b", "relay", "x1", "x2"} {
		s.set(process, 0)
	}
	s.blur = 400_000
	s.pass(time.Second)
	s.cutOff["a"] = true
	s.set("a", 1)
	s.pass(time.Second)
	// Within epsilon, a leaves its state and b enters one, having heard from the relay.
	s.set("a", 0)
	s.emit("a")
	s.now += 100_000
	s.emit("relay")
	s.now += 100_000
	relay := s.last["relay"]
	s.set("b", 1)
	s.last["b"].Received = []event.Stamp{{Stream: relay.Stream, Seq: relay.Seq, Full: true, Time: relay.Time, HLC: relay.HLC}}
	s.pass(time.Minute)
	var encoder event.Encoder
	s.set(busy, 0)
	s.pass(storyBeat)
	for ev, n := s.last[busy], uint64(1); n <= events; n++ {
		ev.Seq, ev.Time = ev.Seq+1, ev.Time+1
		ev.HLC = event.HLC{L: ev.Time}
		if encoder.Add(ev); n%128 == 0 {
			s.frame(encoder.Cut(nil))
		}
	}
	s.pass(5 * time.Second)
	killed := len(s.acts)
	clear(s.cutOff)
	s.pass(8 * time.Second)
	return s.upgraded(t, killed, killed)
}

func TestASecondHolderPutsTimeBeforeAnUpgradeInDoubt(t *testing.T) {
	t.Parallel()
	// The new judge goes back only as far as max_silence.
	s := newBacklogStory(t, "2s", "{name: r, over: pairs, processes: [a, b], when: a.channel == 1 && b.channel == 1}")
	s.set("a", 0)
	s.set("b", 0)
	s.pass(time.Second)
	s.last["b"].Incarnation, s.last["b"].Seq = 2, 0
	s.set("b", 0)
	tookOver := s.now
	s.pass(10 * time.Second)
	killed := len(s.acts)
	s.pass(time.Second)
	s.write(func(b *entry.Builder) { b.Contest(entry.Contest{Process: "b", For: time.Second}) })
	s.pass(time.Second)
	if !slices.ContainsFunc(s.upgraded(t, killed, killed), func(v verdict.Verdict) bool { return v.Late() && v.Reason == verdict.Gap && v.From <= tookOver }) {
		t.Error("no gap begins where the name was taken over")
	}
}

// The bridge notes what a count owes a late member only for the time that it has searched itself.
func TestALateMembersBacklogIsJudgedAfterAnUpgradeFromTheFourthRelease(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	m.forBridge = true
	s := newStory(t, bridgeEntries, "{epsilon: 5ms, rules: [{name: r, over: all, processes: [a, b, c], at_least: 2, when: p.on}]}", m)
	s.send("a", s.now, `"state":{"on":true}`)
	s.send("b", s.now, `"state":{"on":false}`)
	s.send("c", s.now, `"state":{"on":false}`)
	s.beat(time.Second, "a", "b", "c")
	s.beat(15*time.Second, "a", "b")
	m.take(nil)
	m.crossBridge(m.replayOn(released.Fourth, replay{}))
	s.write(func(b *entry.Builder) { b.Admitted(entry.Admitted{Judge: BridgeJudge, Through: m.index}) })
	m.take(m.handover())
	s.beat(8*time.Second, "a", "b")
	s.send("c", storyStart+3e9, `"state":{"on":true}`)
	s.send("c", storyStart+4e9, `"state":{"on":false}`)
	s.beat(8*time.Second, "a", "b", "c")
	expectViolationsAt(t, m.all(), 3)
}

// In this story a member's first events have expired, and its first state is still in force. The judge once found no clock for it, and panicked.
func TestAMemberIsJudgedFromAStateThatIsOlderThanItsKeptEvents(t *testing.T) {
	t.Parallel()
	s, got := takeoverCase{"over: all, processes: [p*], when: p.channel == 0", 3, 2, 40, 3}.story(t, 19, false), newFollowed()
	if s.lead(s.onFifth(t, s.checkpoint, s.killed, got.note), s.killed, got.note); len(got.holes) > 0 || len(got.violations) == 0 {
		t.Errorf("the violations are %v, and the holes %q", got.violations, got.holes)
	}
}

func TestAStretchOutlastsItsFirstEventsAndAnUpgradeFromTheFifthRelease(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]string{
		"pair":  "over: pairs, when: a.channel > 0 && b.channel > 0",
		"all":   "over: all, when: p.channel > 0",
		"count": "over: all, at_least: 2, when: p.channel > 0",
	} {
		for seconds, want := range map[int]int{58: 0, 62: 1} {
			t.Run(fmt.Sprint(name, " for ", seconds), func(t *testing.T) {
				t.Parallel()
				s, killed := newBacklogStory(t, "1h", "{name: r, processes: [a, b], for: 60s, "+rule+"}"), 0
				s.retain = 2 * time.Second
				hold := func(channel uint64) {
					s.set("a", channel)
					s.set("b", min(channel, 1))
					s.pass(time.Second)
				}
				hold(0)
				for second := range seconds {
					if hold(uint64(1 + second)); second == 45 {
						killed = len(s.acts)
					}
				}
				hold(0)
				s.pass(10 * time.Second)
				if got := slices.DeleteFunc(s.upgraded(t, killed, killed), func(v verdict.Verdict) bool { return !violated(&v) }); len(got) != want {
					t.Errorf("there are %d violations, want %d", len(got), want)
				}
			})
		}
	}
}
