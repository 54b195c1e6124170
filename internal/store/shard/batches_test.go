package shard

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func newBatchedMember(tb testing.TB) *member {
	tb.Helper()
	m := newMember(tb)
	m.batched = true
	return m
}

// batch returns the entry that would save the member's verdicts from one ordinal, and the last in it.
func (m *member) batch(after, upTo uint64) (data []byte, last uint64) {
	v, err := m.Batch(after, upTo, 1<<20)
	m.must(err)
	var b entry.Builder
	b.Start(entry.ID{})
	b.Verdicts(v)
	return b.Bytes(), v.Last
}

// saveAll plays the leader's part for itself and for others.
func (m *member) saveAll(others ...*member) {
	for _, last := m.Verdicts().Bounds(); m.Verdicts().Released() < last; {
		data, _ := m.batch(m.Verdicts().Released(), last)
		for _, each := range append(others, m) {
			each.take(data)
			each.must(each.outcome.Err)
		}
	}
}

// released spells out what a reader gets, with the parts of each cursor.
func (m *member) released() (all []string) {
	expired, _ := m.Verdicts().Bounds()
	r := m.Verdicts().NewReleasedReader(expired, nil, nil)
	for more := true; more; {
		var err error
		more, err = r.Read(func(v *verdict.Verdict) {
			all = append(all, fmt.Sprint(r.After(), m.Eras().Of(r.After()), v.Processes, v.Status, v.From, v.To, v.Intervals))
		})
		m.must(err)
	}
	return all
}

func TestOnlyABatchThatContinuesTheSavedVerdictsReleasesAny(t *testing.T) {
	t.Parallel()
	m := newBatchedMember(t)
	newNetwork(topology.Ring(4), 4, m).run(100*time.Millisecond, m)
	for _, step := range []struct{ after, upTo, want uint64 }{{10, 20, 0}, {0, 10, 10}, {0, 15, 10}, {10, 20, 20}, {10, 20, 20}} {
		data, _ := m.batch(step.after, step.upTo)
		m.checkpoint()
		m.take(data)
		m.restart()
		if got := len(m.released()); uint64(got) != step.want || m.outcome.Overruled {
			t.Fatalf("after a batch of %d to %d, %d verdicts are read, and not %d", step.after, step.upTo, got, step.want)
		}
	}
}

func TestACommittedBatchDoesNotWaitForTheEntriesBeforeIt(t *testing.T) {
	t.Parallel()
	leader, behind := newBatchedMember(t), newBatchedMember(t)
	n := newNetwork(topology.Ring(4), 4, leader, behind)
	n.run(100*time.Millisecond, leader)
	data, last := leader.batch(0, math.MaxUint64)
	for _, m := range []*member{leader, behind} {
		NewLedger(m.Machine, fromFirstOrigin).Read(leader.index+1000, data)
	}
	if leader.Verdicts().Released() != last || behind.Verdicts().Released() != 0 {
		t.Errorf("of %d verdicts, the leader releases %d, and one that lacks them %d", last, leader.Verdicts().Released(), behind.Verdicts().Released())
	}
	for behind.index < leader.index {
		behind.take(leader.log.entries[behind.index+1])
	}
	if got := behind.Verdicts().Released(); got != last || last == 0 {
		t.Errorf("once it has the %d verdicts, it releases %d", last, got)
	}
}

func TestOnlyABatchThatIsCertainToBeSavedHasAPreview(t *testing.T) {
	t.Parallel()
	leader, behind := newBatchedMember(t), newBatchedMember(t)
	n := newNetwork(topology.Ring(4), 4, leader, behind)
	// Both are then in one era.
	n.run(100*time.Millisecond, leader, behind)
	leader.saveAll(behind)
	n.run(200*time.Millisecond, leader)
	ledger, saved := NewLedger(behind.Machine, fromFirstOrigin), behind.Verdicts().Released()
	_, judged := behind.Verdicts().Bounds()
	for i, step := range []struct {
		after, upTo, want uint64
		missed            bool
	}{{0, 10, 10, false}, {0, 15, 10, false}, {10, 20, 20, false}, {20, 30, 20, true}} {
		if step.missed {
			ledger.Forget()
		}
		data, _ := leader.batch(saved+step.after, saved+step.upTo)
		ledger.Read(leader.index+uint64(10+2*i), data)
		if log := behind.Verdicts(); log.Previewed() != saved+step.want || log.Released() != judged {
			t.Fatalf("after batch %d, there are previews up to %d, not %d, and %d verdicts are released", i, log.Previewed(), saved+step.want, log.Released())
		}
	}
}

// somePairs makes another judge of a member.
func somePairs(*rules.Set, []byte) Share {
	return Share{Owns: func(_ string, processes []string) bool { return processes[0] == topology.Ring(4).Names[0] }}
}

func TestSavedVerdictsAndTheirCursorsOutrankTheJudge(t *testing.T) {
	t.Parallel()
	for name, changed := range map[string]int{"it finds fewer": 1, "it finds more": 0} {
		members := []*member{newBatchedMember(t), newBatchedMember(t), newBatchedMember(t)}
		for _, m := range members[changed : 1+2*changed] {
			m.config.Share = somePairs
		}
		leader, steady, flaky := members[0], members[1], members[2]
		n := newNetwork(topology.Ring(4), 4, members...)
		for step := range uint64(30) {
			n.run(50*time.Millisecond, members...)
			n.builder.Start(entry.ID{Origin: 1 + step/3})
			n.builder.Tick(entry.Tick{})
			for _, m := range members {
				m.take(n.builder.Bytes())
			}
			n.run(20*time.Millisecond, members...)
			if step%4 == 0 {
				flaky.checkpoint()
			}
			data, _ := leader.batch(leader.Verdicts().Released(), math.MaxUint64)
			n.run(10*time.Millisecond, members...)
			for _, m := range members {
				m.take(data)
			}
			flaky.restart()
		}
		leader.saveAll(steady, flaky)
		for _, m := range members[1:] {
			if got, want := m.released(), leader.released(); !slices.Equal(got, want) || len(want) < 1000 {
				t.Errorf("%s: %d verdicts are read, which are not the %d saved", name, len(got), len(want))
			}
			m.checkpoint()
		}
		if !bytes.Equal(steady.saved.State, flaky.saved.State) {
			t.Errorf("%s: two replicas that were overruled alike now differ", name)
		}
	}
}

func TestAnotherJudgeKeepsTheSavedVerdictsThoughItExpiresAtOtherEntries(t *testing.T) {
	t.Parallel()
	for changed := range 2 {
		members := []*member{newBatchedMember(t), newBatchedMember(t)}
		members[changed].config.Share = somePairs
		leader, other, n := members[0], members[1], newNetwork(topology.Ring(4), 4, members...)
		n.limits = entry.Tick{Disk: 256 << 10}
		for step := range uint64(200) {
			for _, m := range members {
				m.propose(func(b *entry.Builder) { b.Rules(n.rules(1 + step/20)) })
			}
			n.run(4*round, members...)
			leader.saveAll(other)
			if step%10 < 9 {
				continue
			}
			other.restart()
			got, want := other.released(), leader.released()
			if kept := min(len(got), len(want)); kept < 100 || !slices.Equal(got[len(got)-kept:], want[len(want)-kept:]) {
				t.Fatalf("at step %d, the last %d of %d and %d verdicts differ", step, kept, len(got), len(want))
			}
		}
		if expired, _ := other.Verdicts().Bounds(); expired == 0 {
			t.Error("nothing has expired")
		}
	}
}

func TestAFullShardTakesBatchesAndExpiresNoVerdictUntilItIsSaved(t *testing.T) {
	t.Parallel()
	m := newBatchedMember(t)
	n := newNetwork(topology.Ring(4), 4, m)
	n.limits = entry.Tick{Disk: 256 << 10}
	n.run(3*time.Second, m)
	if expired, _ := m.Verdicts().Bounds(); expired > 0 || !m.Usage().Full {
		t.Fatalf("%d verdicts have expired, with %+v", expired, m.Usage())
	}
	m.saveAll()
	for range 100 {
		n.run(2*round, m)
		m.saveAll()
	}
	if expired, _ := m.Verdicts().Bounds(); expired == 0 || m.Usage().Full {
		t.Errorf("once they are saved, %d have expired, with %+v", expired, m.Usage())
	}
}

func TestBothHalvesOfASplitSaveTheVerdictsFromBeforeIt(t *testing.T) {
	t.Parallel()
	halves := []*member{newBatchedMember(t), newBatchedMember(t)}
	for shard, m := range halves {
		m.config.Share = func(_ *rules.Set, placement []byte) Share {
			if len(placement) == 0 {
				return Share{Shards: 1}
			}
			return Share{Shard: shard, Shards: 2, Copied: func(string) bool { return false }}
		}
	}
	parent, child := halves[0], halves[1]
	newNetwork(topology.Ring(4), 4, halves...).run(100*time.Millisecond, halves...)
	underWay, last := parent.batch(0, math.MaxUint64)
	for _, m := range halves {
		m.propose(func(b *entry.Builder) { b.Split(entry.Split{Child: 1, Placement: []byte("halves")}) })
	}
	child.checkpoint()
	child.restart()
	parent.take(underWay)
	child.saveAll()
	if got, want := child.released(), parent.released(); uint64(len(want)) != last || !slices.Equal(got[:last], want) || child.Descent().Inherited != last {
		t.Errorf("of %d verdicts, the parent has saved %d and the child %d, with %+v", last, len(want), len(got), child.Descent())
	}
}
