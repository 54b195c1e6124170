package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// burst saves a state of x for each value, all at one reading.
func (s *story) burst(process string, values []uint64) {
	var encoder event.Encoder
	for part := range slices.Chunk(values, 200) {
		for _, x := range part {
			s.seqs[process]++
			state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: x}})
			encoder.Add(&event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: s.seqs[process], Time: s.now, HasState: true, State: state})
		}
		s.write(func(b *entry.Builder) { b.Frame(new(encoder.Cut(nil)), 0, nil) })
	}
}

// Each of b's states is within reach of all of a's. To compare them all would take seconds, which no single entry may.
func TestManyEventsAtOneReadingDelayOnlyTheirRule(t *testing.T) {
	m, twin := newMember(t), newMember(t)
	s := newStory(t, entry.Version, rulesAround(`over: pairs, processes: [a, b], when: a.x == b.x`), m, twin)
	s.burst("a", append([]uint64{7}, slices.Repeat([]uint64{0, 2}, 10_000)...))
	s.burst("b", append(slices.Repeat([]uint64{1, 3}, 2000), 7, 1))
	s.burst("c", []uint64{5})
	s.burst("d", []uint64{5})
	violations := func(rule string) int {
		return len(m.told(func(v *verdict.Verdict) bool { return v.Rule == rule && violated(v) }))
	}
	s.beat(time.Second/2, "a", "b", "c", "d")
	if violations("other") != 1 {
		t.Fatalf("the other rule was held up: %v", m.told(violated))
	}
	twin.checkpoint()
	twin.restart()
	for m.Backlog() {
		s.beat(storyBeat)
	}
	if got := m.told(violated); violations("clash") != 1 || !slices.Equal(got, twin.told(violated)) {
		t.Errorf("the violations are %v, and after a restart %v", got, twin.told(violated))
	}
}
