package shard

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestTheOldJudgesReadersReadNoHistoryWhileTheyHoldTheLock(t *testing.T) {
	t.Parallel()
	const towers = recalledAtOnce + 4
	for name, look := range map[string]func(m *Machine, all []event.Stamp, then int64) any{
		"Place": func(m *Machine, all []event.Stamp, then int64) any {
			place, err := m.Place(all[0].Process, then)
			return []any{place, err}
		},
		"Ending": func(m *Machine, all []event.Stamp, _ int64) any {
			end, err := m.Ending(all[0].Stream, all[0].Seq)
			return []any{end, err}
		},
		"Preceding": func(m *Machine, all []event.Stamp, then int64) any { return m.Preceding(all[0].Process, then) },
		"RelayStart": func(m *Machine, all []event.Stamp, then int64) any {
			return m.RelayStart(all[0].Process, 2500, then, 0)
		},
		"FirstLater": func(m *Machine, all []event.Stamp, then int64) any { return m.FirstLater(all[0], then-1e8) },
		"Likenesses": func(m *Machine, all []event.Stamp, _ int64) any { return m.Likenesses(all) },
		"Check": func(m *Machine, all []event.Stamp, _ int64) any {
			sent := track.Message{Sent: track.EventID{Stream: all[0].Stream, Seq: all[0].Seq}}
			unsaved := track.Message{Sent: track.EventID{Stream: all[0].Stream, Seq: 1e6}}
			_, awaited := m.Check([]track.Message{unsaved, sent})
			return awaited
		},
		"BeganBefore": func(m *Machine, all []event.Stamp, _ int64) any {
			times := map[string]int64{}
			for _, s := range all {
				times[s.Process] = math.MaxInt64
			}
			return slices.Sorted(slices.Values(m.BeganBefore(times)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, n, log := pauseOn(newOldMember(t), towers, time.Second/2)
			var all []event.Stamp
			for _, tower := range n.towers[2:] {
				all = append(all, event.Stamp{Stream: tower.last.Stream, Seq: 1100})
			}
			reads, then := 0, n.now-1e9
			log.before = func() {
				if reads++; !m.mu.TryLock() {
					t.Fatal("history is read under the lock")
				}
				m.mu.Unlock()
			}
			got := look(m.Machine, all, then)
			// By now all is in memory, so that no look is put off.
			first := reads
			if want := look(m.Machine, all, then); first == 0 || reads > first || !reflect.DeepEqual(got, want) {
				t.Errorf("%d reads give %v, and %d more give %v", first, got, reads-first, want)
			}
		})
	}
}

// A search goes on while events are saved, and what it has decoded is dropped.
func TestASearchOfHistoryEndsWhileEntriesAreApplied(t *testing.T) {
	t.Parallel()
	m, n, log := pauseOn(newOldMember(t), 6, 20*time.Second)
	name, then := n.towers[3].last.Process, n.now-18e9
	looks, got := 0, detect.Place{}
	m.recall(func(d *detect.Detector) {
		looks++
		got, _, _ = d.Place(name, then)
		log.before = func() {
			if log.before = nil; !m.mu.TryLock() {
				t.Fatal("history is read under the lock")
			}
			m.mu.Unlock()
			n.run(150*time.Millisecond, m)
		}
	})
	log.before = nil
	if want := uint64(3 * 10 * time.Second / round); got.Seq+10 < want || got.Seq > want+10 || looks < 3 || looks > mostLooks/2 {
		t.Errorf("%d looks find event %d, not %d", looks, got.Seq, want)
	}
}

func TestAChunkThatGrowsWhileItIsReadIsReadAgain(t *testing.T) {
	t.Parallel()
	m, n, _ := pauseOn(newOldMember(t), 6, 0)
	info, _ := m.Process(n.towers[3].last.Process)
	var r recollection
	if _, err := r.chunk(m.history, info.ID, info.Events-1); err == nil || r.read() != nil {
		t.Fatal("it was not put off, or cannot be read")
	}
	if c, err := r.chunk(m.history, info.ID, info.Events-1); err != nil || c.End != info.Events {
		t.Fatalf("it ends at %d: %v", c.End, err)
	}
	n.run(round, m)
	if c, err := r.chunk(m.history, info.ID, info.Events-1); err == nil {
		t.Errorf("it still ends at %d", c.End)
	}
}
