package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// crowd has 200 processes each save one event, if they are admitted.
func (n *network) crowd(m *member, seq uint64, state event.State) {
	for _, process := range numbered("p", 200) {
		if n.tick(storyBeat, m); m.Admits(process) {
			m.save(event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: seq, Time: n.now + int64(seq), HasState: true, State: state})
		}
	}
	n.tick(2*fullSilence, m)
	m.checkpoint()
}

func TestLastEventsDoNotOutgrowTheDiskBudget(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Disk = 1 << 20
	if n.crowd(m, 1, largeState(15<<10)); m.stored() > 2*n.limits.Disk {
		t.Errorf("%d KiB are kept, under a budget of %d KiB", m.stored()>>10, n.limits.Disk>>10)
	}
	if !m.Admits(numbered("p", 1)[0]) || !m.Admits("tower-0") {
		t.Errorf("a process that is present, or one that the rules list, is refused: %+v", m.Usage())
	}
}

func TestLastEventsGrowPastTheBudgetAndBarNobody(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Disk, n.limits.Spare = 1<<20, 1<<30
	if n.crowd(m, 1, largeState(15<<10)); len(m.Processes()) != 200 || !m.Admits("new") {
		t.Errorf("%d processes are in, and it holds %+v", len(m.Processes()), m.Usage())
	}
}

func TestLastEventsThatGrowDoNotOutgrowTheDisk(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Disk, n.limits.Ceiling = 1<<20, 5<<18
	n.crowd(m, 1, largeState(1))
	if n.crowd(m, 2, largeState(15<<10)); m.stored() > 2*n.limits.Disk {
		t.Errorf("%d KiB are kept, under a ceiling of %d KiB", m.stored()>>10, n.limits.Ceiling>>10)
	}
}

func TestACrowdThatHasLeftBarsNoNewName(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Disk = 1 << 20
	if n.crowd(m, 1, largeState(15<<10)); m.Admits("new") {
		t.Fatalf("it is not crowded: %+v", m.Usage())
	}
	for _, process := range numbered("p", 200) {
		if m.streams.Has(process) {
			m.save(event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: 2, Time: n.now + 2, Last: true})
		}
	}
	for range 30 {
		n.tick(time.Second, m)
	}
	if !m.Admits("new") || m.Usage().Bytes > n.limits.Disk {
		t.Errorf("after all have left, it holds %+v", m.Usage())
	}
}

// leaveBesideSilence has so many of a crowd leave while a process of another rule is silent.
func leaveBesideSilence(t *testing.T, leaving int) *member {
	m := newMember(t)
	s := newStory(t, entry.Version, "epsilon: 5ms\nrules:\n  - {name: other, over: pairs, processes: [a, b], when: a.x == b.x}\n", m)
	beat := func(processes ...string) {
		s.now += int64(storyBeat)
		for _, process := range processes {
			s.send(process, s.now, "")
		}
		s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat, Disk: 1 << 20}) })
	}
	s.send("a", s.now, `"state":{"x":1}`)
	s.send("b", s.now, `"state":{"x":2}`)
	var crowd []string
	for _, process := range numbered("p", 200) {
		if beat("a", "b"); m.Admits(process) {
			s.send(process, s.now, fmt.Sprintf(`"state":{"pad":%q}`, strings.Repeat("x", 15<<10)))
			crowd = append(crowd, process)
		}
	}
	if m.Admits("new") {
		t.Fatalf("it is not crowded: %+v", m.Usage())
	}
	beat("a")
	for _, process := range crowd[:min(leaving, len(crowd))] {
		s.send(process, s.now, `"last":true`)
	}
	for range 30 * time.Second / storyBeat {
		beat("a")
	}
	return m
}

func TestACrowdThatHasLeftBarsNoNewNameThoughAnotherIsSilent(t *testing.T) {
	t.Parallel()
	if m := leaveBesideSilence(t, 200); !m.Admits("new") {
		t.Errorf("after all have left, it holds %+v", m.Usage())
	}
}

func TestACrowdThatStaysHasNobodySealed(t *testing.T) {
	t.Parallel()
	for _, leaving := range []int{0, 1} {
		if info, _ := leaveBesideSilence(t, leaving).Process("b"); info.Sealed {
			t.Errorf("b was sealed to be rid of %d", leaving)
		}
	}
}

// Those that stay also have older events in the spool, which no seal would free.
func TestATinyLeaverHasNobodySealed(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	s := newStory(t, entry.Version, "epsilon: 5ms\nrules:\n  - {name: other, over: pairs, processes: [a, b], when: a.x == b.x}\n", m)
	var crowd []string
	beat := func(processes ...string) {
		s.now += int64(storyBeat)
		for _, process := range slices.Concat(processes, crowd) {
			s.send(process, s.now, "")
		}
		s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat, Disk: 1 << 20}) })
	}
	for i, process := range []string{"a", "b", "tiny"} {
		s.send(process, s.now, fmt.Sprintf(`"state":{"x":%d}`, i))
	}
	for _, process := range numbered("p", 52) {
		beat("a", "b", "tiny")
		s.send(process, s.now, fmt.Sprintf(`"state":{"pad":%q}`, strings.Repeat("x", 15<<10)))
		crowd = append(crowd, process)
	}
	beat("a", "tiny")
	s.send("tiny", s.now, `"last":true`)
	for range 16 * time.Second / storyBeat {
		beat("a")
	}
	if !m.crowded() {
		t.Fatalf("it is not crowded: %+v", m.Usage())
	}
	if info, _ := m.Process("b"); info.Sealed {
		t.Error("b was sealed, which frees nothing")
	}
}

// The index has the state with which each chunk begins, so it grows much faster than the log.
func TestHeartbeatsAfterLargeStatesDoNotOutgrowTheDiskBudget(t *testing.T) {
	t.Parallel()
	const disk = 1 << 20
	m := newMember(t)
	s := newStory(t, entry.Version, "epsilon: 5ms\nrules:\n  - {name: other, over: pairs, processes: [a, b], when: a.x == b.x}\n", m)
	fields := fmt.Sprintf(`"state":{"pad":%q}`, strings.Repeat("x", 15<<10))
	for range 100 {
		s.now += 1e9
		for _, process := range numbered("p", 25) {
			s.send(process, s.now, fields)
			s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Second / 25, Disk: disk}) })
		}
		fields = ""
		m.checkpoint()
		if m.restart(); m.Usage().Bytes > disk {
			t.Fatalf("it holds %+v", m.Usage())
		}
	}
}

// A gateway's processes stop in two lots. The last have no events left to judge, but their pairs keep those that were sealed.
func TestASealedCrowdBarsNoNewNameThoughItsPartnersAreSilent(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	s := &backlogs{story: newStory(t, entry.Version, "epsilon: 5ms\nmax_silence: 1h\nrules:\n  - {name: clash, over: pairs, processes: ['p*'], when: a.x == 2 && b.x == 2}\n", m)}
	s.now += int64(time.Minute)
	crowd := numbered("p", 20)
	for _, senders := range [][]string{crowd, crowd[:12]} {
		for _, process := range senders {
			for range 4 {
				s.save(s.frame(process, 300))
			}
			s.tick(time.Second / 100)
		}
	}
	for range 30 * time.Second / hurriedRest {
		s.tick(hurriedRest)
	}
	if !m.Admits("new") {
		t.Errorf("it holds %+v", m.Usage())
	}
}

func TestACrowdedShardLetsAForgottenSenderLearnThatItIsSealed(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	n := newNetwork(topology.Ring(3), 2, m)
	n.limits.Disk = 1 << 20
	gone := event.Stream{Process: "gone", Incarnation: 1}
	n.tick(storyBeat, m)
	m.save(event.Event{Stream: gone, Seq: 1, Time: n.now, HasState: true, State: largeState(1), Last: true})
	if n.crowd(m, 1, largeState(15<<10)); m.Admits(gone.Process) {
		t.Fatalf("it is not crowded, or has not forgotten: %+v", m.Usage())
	}
	restart := event.Stream{Process: gone.Process, Incarnation: 2}
	if old, fresh := m.Takes(&event.Frame{Stream: gone, Seq: 2}), m.Takes(&event.Frame{Stream: restart, Seq: 1}); !old || fresh {
		t.Errorf("the sealed incarnation is heard: %t, and a new one: %t", old, fresh)
	}
}
