package shard

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// idleHolder saves a state with so many keys and then only heartbeats, which begin 60 chunks. It returns the state.
func (m *member) idleHolder(keys int, retain time.Duration) event.State {
	var list event.ListBuilder
	for i := range keys {
		m.must(list.Add(event.Value{Kind: event.String, Text: fmt.Sprint("/locks/", i)}))
	}
	state, err := event.NewState(event.Field{Name: "keys", Value: list.Value()})
	m.must(err)
	m.must(m.propose(func(b *entry.Builder) {
		b.Rules(entry.Rules{Version: 1, Source: []byte("{epsilon: 5ms, rules: [{name: r, over: all, processes: [holder], when: '1 in p.keys'}]}")})
	}).Err)
	var e event.Encoder
	for i := range 300 {
		e.Add(&event.Event{Stream: event.Stream{Process: "holder", Incarnation: 1}, Seq: uint64(i + 1), Time: 1_790_000_000e9 + int64(i)*2e9, HasState: i == 0, State: state})
		m.propose(func(b *entry.Builder) {
			b.Frame(new(e.Cut(nil)), 0, nil)
			b.Tick(entry.Tick{Elapsed: 2 * time.Second, Retain: retain})
		})
	}
	m.checkpoint()
	return state
}

func TestHeartbeatsDoNotRepeatALongState(t *testing.T) {
	t.Parallel()
	short, long := newMember(t), newMember(t)
	short.idleHolder(1, 24*time.Hour)
	size := uint64(len(long.idleHolder(2000, 24*time.Hour).Values))
	if copies := (long.stored() - short.stored()) / size; copies > 4 {
		t.Errorf("the state is stored %d times", copies)
	}
}

func TestALongStateOutlivesItsEvent(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	state := m.idleHolder(2000, 200*time.Second)
	m.restart()
	first, end := m.Extent("holder")
	for pos := first; pos < end; pos++ {
		if c, err := m.history.Locate(0, pos).Read(); err != nil || first == 0 || !bytes.Contains(c.Memo, state.Values) {
			t.Fatalf("the chunk at %d, of those from %d, lacks the state: %v", pos, first, err)
		}
	}
}
