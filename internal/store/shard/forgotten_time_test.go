package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func unpaced() func() error { return func() error { return nil } }

func (m *member) stateAt(process string, at int64) past.State {
	states, err := m.StatesAt([]string{process}, at, unpaced)
	m.must(err)
	return states[0]
}

func TestTheTimeOfAForgottenProcessIsExpiredThoughItHadNoVerdict(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"job-1", "in no rule"} {
		m := newMember(t)
		s := newStory(t, entry.Version, "epsilon: 5ms\nrules: [{name: two, over: pairs, processes: [job-*], when: a.x == b.x}]", m)
		life, stream := past.Between(s.now, s.now+1e9+1), event.Stream{Process: name, Incarnation: 1}
		m.save(event.Event{Stream: stream, Seq: 1, Time: life.From, HasState: true}, event.Event{Stream: stream, Seq: 2, Time: life.To - 1, Last: true})
		for range 20 {
			s.now += 1e9
			s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Second, Retain: 5 * time.Second, Time: s.now}) })
		}
		if expired := m.Expired(); len(m.Processes()) > 0 || !life.Within(expired) || expired.Length() > 2*life.Length() {
			t.Errorf("%s lived for %v, but %v has expired, and %q are kept", name, life, expired, m.Processes())
		}

		m.save(event.Event{Stream: event.Stream{Process: name, Incarnation: 2}, Seq: 1, Time: s.now, HasState: true})
		plan, err := m.Plan(past.Selection{Period: life, Processes: []string{name}}, unpaced)
		m.must(err)
		if state, holes := m.stateAt(name, life.From), plan.Holes; holes.Expired != life || state.Doubt != past.Expired || !m.Forgot(stream) {
			t.Errorf("once %s is back, its first run has the holes %+v and the state %+v", name, holes, state)
		}
		if state := m.stateAt(name, life.To+1e9); state.Doubt != past.Absent {
			t.Errorf("between its runs, %s is %+v", name, state)
		}
	}
}
