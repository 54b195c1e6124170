package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func (m *member) tickFrom(leader uint64) {
	var b entry.Builder
	b.Start(entry.ID{Origin: leader, Number: 1})
	b.Tick(entry.Tick{})
	m.take(b.Bytes())
}

// The shard's time stands still while it is down, and other shards save new members meanwhile.
func TestANewLeaderDoesNotTakeTheCopiesToBeUpToDate(t *testing.T) {
	m := newMember(t)
	m.config.Share = func(*rules.Set, []byte) Share {
		return Share{Shards: 2, Owns: func(string, []string) bool { return true }}
	}
	n := twoTowers(m)
	m.changeTo(entry.Rules{Version: 2, Source: []byte("{epsilon: 5ms, rules: [{name: r, over: all, processes: [a*, b*], when: p.down}]}")})
	gather := func() {
		call, _, _ := m.Call()
		m.propose(func(b *entry.Builder) { b.Gathered(entry.Gathered(call.Roll)) })
	}
	stands := func() bool {
		before := m.Floor()
		n.run(time.Second, m)
		return m.Floor() == before
	}
	m.tickFrom(1)
	n.run(8*time.Second, m)
	if gather(); stands() {
		t.Error("it waits though the copies are up to date")
	}
	if m.tickFrom(2); !stands() {
		t.Error("it goes by the word of the last leader")
	}
	if gather(); stands() {
		t.Error("it does not go on")
	}
}

func TestASizedRuleGoesAsFarAsEachWordAcrossAChangeOfLeader(t *testing.T) {
	m := newMember(t)
	m.config.Share = func(*rules.Set, []byte) Share {
		return Share{Shards: 2, Owns: func(string, []string) bool { return true }}
	}
	n := twoTowers(m)
	m.changeTo(entry.Rules{Version: 2, Source: []byte("{epsilon: 5ms, rules: [{name: r, over: all, processes: [a*, b*], size: 2, when: p.down}]}")})
	for leader := range uint64(2) {
		m.tickFrom(1 + leader)
		before := n.now
		n.run(2*time.Second, m)
		asked := n.now
		if m.Floor() > before {
			t.Errorf("under leader %d it goes on with no word", leader)
		}
		// A roll that was called earlier is answered first.
		for range 2 {
			call, _, _ := m.Call()
			m.propose(func(b *entry.Builder) { b.Gathered(entry.Gathered(call.Roll)) })
			n.run(time.Second/2, m)
		}
		if m.Floor() < asked-int64(time.Second/2) {
			t.Errorf("under leader %d it is %v behind the word", leader, time.Duration(asked-m.Floor()))
		}
	}
}
