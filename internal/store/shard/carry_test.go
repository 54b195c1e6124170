package shard

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// c shares no rule with the silent b, and no process has received a message.
func TestADeadProcessKeepsNoUnrelatedHistoryFromExpiring(t *testing.T) {
	t.Parallel()
	expired := func(running ...string) uint64 {
		m := newMember(t)
		s := &plainSenders{story: newStory(t, entry.Version, rulesAround(bothHold), m), limits: entry.Tick{Retain: 5 * time.Second, Disk: 1 << 30}}
		s.play(time.Second, 0, []string{"a", "b", "c", "d"}, rightClock)
		s.play(2*time.Minute, 0, running, rightClock)
		first, _ := m.Extent("c")
		return first
	}
	all := expired("a", "b", "c", "d")
	if some := expired("a", "c", "d"); all == 0 || some < all/2 {
		t.Errorf("%d of c's events have expired, and %d if b goes on", some, all)
	}
}

// Its neighbours' history is copied forward several times, each over many ticks, and one replica restarts amid that.
func TestALongPauseIsJudgedFromHistoryThatWasCarriedForward(t *testing.T) {
	t.Parallel()
	const pause = 70 * time.Second
	whole, steady, flaky := newMember(t), newMember(t), newMember(t)
	run := func(retain time.Duration, members ...*member) (found map[[2]uint64]int, restarts int, unrelated uint64) {
		m, n := members[0], newNetwork(topology.Ring(6), 256, members...)
		n.limits, found = entry.Tick{Retain: retain, Disk: 1 << 30}, map[[2]uint64]int{}
		reader := m.Verdicts().NewReader(0, nil, nil)
		for now := time.Duration(0); now < pause+10*time.Second; now += round {
			n.towers[0].paused = now > time.Second && now < pause
			n.run(round, members...)
			if last := members[len(members)-1]; last != m && last.history.Moves() {
				last.checkpoint()
				last.restart()
				restarts++
			}
			for more := true; more; {
				var err error
				more, err = reader.Read(func(v *verdict.Verdict) {
					if violated(v) {
						found[[2]uint64{v.Intervals[0].Seq, v.Intervals[1].Seq}]++
					}
				})
				m.must(err)
			}
			if n.towers[0].paused {
				unrelated, _ = m.Extent("tower-3")
			}
		}
		return found, restarts, unrelated
	}
	want, _, _ := run(time.Hour, whole)
	got, restarts, unrelated := run(2*time.Second, steady, flaky)
	if len(want) < 1000 || !maps.Equal(got, want) {
		t.Errorf("%d violations, and %d if nothing expires", len(got), len(want))
	}
	if restarts < 4 || unrelated < 2000*50 {
		t.Errorf("%d restarts amid a move, and tower-3 was kept from position %d", restarts, unrelated)
	}
	steady.checkpoint()
	if flaky.checkpoint(); !bytes.Equal(steady.saved.State, flaky.saved.State) {
		t.Error("a replica that restarted has another checkpoint")
	}
}

// The judge reads the heads of old pages from the history, so it need not hold them.
func TestTheCheckpointDoesNotGrowWithTheHistoryThatIsKept(t *testing.T) {
	t.Parallel()
	for name, source := range map[string]string{
		"neighbours": "", "pairs": "over: pairs, processes: [tower*], when: a.channel == b.channel",
		"count": "over: all, processes: [tower*], at_least: 2, when: p.channel == 1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMember(t)
			n := newNetwork(topology.Ring(3), 1024, m)
			if source != "" {
				m.propose(func(b *entry.Builder) {
					b.Rules(entry.Rules{Version: 2, Source: []byte("{epsilon: 5ms, rules: [{name: r, " + source + "}]}")})
				})
			}
			size := func(d time.Duration) int {
				n.run(d, m)
				return len(m.judge.checkpoint(nil))
			}
			if early, late := size(30*time.Second), size(120*time.Second); late > early*5/4 {
				t.Errorf("the judge's state grows from %d to %d bytes", early, late)
			}
		})
	}
}
