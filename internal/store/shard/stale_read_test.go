package shard

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// A reader releases the lock before it reads, so any number of entries may come between its snapshot and its read.
func TestASnapshotOfAnyAgeGivesAllOfAChunkOrFails(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	patient := strings.Replace(podRules, "max_silence: 1s", "max_silence: 20s", 1)
	m.propose(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 1, Source: []byte(patient)}) })
	var names []string
	var asks []past.Ask
	var stale []Kept
	expired := 0
	for step := range 500 {
		stream := event.Stream{Process: fmt.Sprint("pod-", step), Incarnation: 1}
		// One that is killed outlives its chunk's epoch, so its frames are moved before it is forgotten.
		m.propose(func(b *entry.Builder) {
			b.Frame(pod(stream, step, step, step%2 == 0), 0, nil)
			b.Tick(entry.Tick{Retain: time.Second, Elapsed: 100 * time.Millisecond})
		})
		if len(names) < 4 {
			names, asks = append(names, stream.Process), append(asks, past.Ask{Process: stream.Process})
		}
		for _, k := range m.Kept(asks) {
			if k.Snapshot != nil {
				stale = append(stale, k)
			}
		}
		for _, k := range stale {
			switch c, err := k.Read(0); {
			case errors.Is(err, history.ErrExpired):
				expired++
			case errors.Is(err, vfs.ErrDamaged) || err == nil && c.End != 2:
				t.Fatalf("step %d: a stale read gives %d events, and %v", step, c.End, err)
			}
		}
	}
	if _, kept := m.Process(names[len(names)-1]); kept || expired == 0 {
		t.Fatalf("the name is kept: %t; %d reads met its expiry", kept, expired)
	}
}

func TestAReadDoesNotGoOnInTheNextLifeOfAForgottenName(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	m.propose(func(b *entry.Builder) { b.Rules(entry.Rules{Version: 1, Source: []byte(podRules)}) })
	run := func(incarnation uint64, at int) {
		m.propose(func(b *entry.Builder) {
			b.Frame(pod(event.Stream{Process: "pod-1", Incarnation: incarnation}, at, 0, true), 0, nil)
		})
	}
	run(1, 0)
	run(2, 1)
	var read []uint64
	err := m.Events("pod-1", 0, func(ev *event.Event) error {
		if read = append(read, ev.Incarnation); len(read) == 1 {
			(&network{limits: entry.Tick{Retain: time.Second}}).tick(10*time.Second, m)
			run(3, 100)
			run(4, 101)
		}
		return nil
	})
	if !errors.Is(err, history.ErrExpired) {
		t.Errorf("it read events of the incarnations %v, and ended with %v", read, err)
	}
}
