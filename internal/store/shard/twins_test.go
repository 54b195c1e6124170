package shard

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/testbed/cases/twinlog"
)

var twinSeeds = flag.Uint64("twins", testload.Seeds(12), "logs that are given to several machines")

// twins are two replicas of one shard. The first leads and runs on. The second restarts, and copies the first's checkpoints.
type twins struct {
	steady, restless *member
	shard            int
}

func newTwins(t *testing.T, shard int) twins {
	w := twins{newBatchedMember(t), newBatchedMember(t), shard}
	w.steady.config.Share, w.restless.config.Share = w.share, w.share
	return w
}

func halfOf(process string) int { return int(process[len(process)-1] % 2) }

// share has a split move the odd processes, and the pairs among them.
func (w twins) share(set *rules.Set, placement []byte) Share {
	if len(placement) == 0 {
		return Share{Shards: 1}
	}
	owns := func(name string, processes []string) bool {
		if len(processes) == 0 || slices.ContainsFunc(set.Rules, func(r rules.Rule) bool { return r.Name == name && r.Over == rules.All }) {
			return w.shard == 0
		}
		return halfOf(processes[0])*halfOf(processes[len(processes)-1]) == w.shard
	}
	return Share{Shard: w.shard, Shards: 2, Owns: owns, Place: halfOf, Copied: func(process string) bool { return halfOf(process) != w.shard }}
}

// copyFrom replaces all that the member has by another's saved checkpoint, and its log.
func (m *member) copyFrom(other *member) {
	m.Close()
	m.disk, m.log.entries, m.index, m.saved = vfs.NewMem(1), maps.Clone(other.log.entries), other.index, other.saved
	for _, f := range m.saved.Files {
		data, err := vfs.ReadFile(other.disk, path.Join("d", f.Name))
		m.must(err)
		m.must(vfs.WriteFile(m.disk, path.Join("d", f.Name), data))
	}
	m.restart()
}

func (w twins) write(copies bool, fill func(*entry.Builder)) {
	var b entry.Builder
	if b.Start(entry.ID{Origin: 1}); copies {
		b.StartCopies(entry.ID{Origin: 1})
	}
	fill(&b)
	w.take(b.Bytes())
}

func (w twins) take(data []byte) {
	w.steady.take(data)
	w.restless.take(data)
	_, want := w.steady.Digest(w.steady.index)
	if _, got := w.restless.Digest(w.steady.index); got != want {
		w.steady.Fatalf("at entry %d of shard %d, one replica has %+v, and after restarts %+v", w.steady.index, w.shard, want, got)
	}
}

func (w twins) save(frames []event.Frame, split bool) {
	for _, copies := range []bool{false, true} {
		w.write(copies, func(b *entry.Builder) {
			for i, f := range frames {
				if copies == (split && halfOf(f.Process) != w.shard) {
					b.Frame(&frames[i], w.steady.Handle(f.Stream), nil)
				}
			}
		})
	}
}

func (w twins) compareCheckpoints() {
	w.steady.checkpoint()
	w.restless.checkpoint()
	if a, b := w.steady.saved, w.restless.saved; !bytes.Equal(a.State, b.State) || !slices.Equal(a.Files, b.Files) {
		w.steady.Fatalf("at entry %d of shard %d, restarts have changed the checkpoint. Its files are equal: %t", a.Index, w.shard, slices.Equal(a.Files, b.Files))
	}
}

// handOver has both rehearse from the leader's checkpoint with a later judge, as heirs do.
func (w twins) handOver(restsAllBut uint64) {
	w.restless.copyFrom(w.steady)
	w.steady.upgradeJudge(restsAllBut)
	w.restless.upgradeJudge(restsAllBut)
	if w.take(w.steady.handover()); w.restless.Succession().Role != Judging {
		w.steady.Fatalf("the handover has failed: %+v", w.restless.Succession())
	}
}

func (w twins) disturb(l *twinlog.Log) {
	switch n := l.IntN(40); {
	case n == 0 && w.steady.config.Judge.Version == CoreJudge.Version:
		w.handOver(twinlog.OneOf[uint64](l.Rand, 1, 1, 3))
	case n < 4:
		w.restless.copyFrom(w.steady)
	case n < 10:
		w.compareCheckpoints()
	case n < 18:
		w.restless.checkpoint()
		w.restless.restart()
	}
}

func TestOneLogGivesEveryReplicaTheSameThroughSplitsCopiesAndHandovers(t *testing.T) {
	t.Parallel()
	for seed := range *twinSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playTwins(t, twinlog.New(seed), builtJudge)
		})
	}
}

func playTwins(t *testing.T, l *twinlog.Log, judge Judge) {
	shards, splitAt := []twins{newTwins(t, 0)}, l.IntN(twinlog.Ticks/4)
	shards[0].steady.config.Judge, shards[0].restless.config.Judge = judge, judge
	everywhere := func(fill func(*entry.Builder)) {
		for _, w := range shards {
			w.write(false, fill)
		}
	}
	var newest entry.Rules
	setRules := func(from int64) {
		set, err := rules.Parse([]byte(l.Source()), "")
		shards[0].steady.must(err)
		newest.Version, newest.Source, newest.From = newest.Version+1, set.Marshal(), from
		everywhere(func(b *entry.Builder) { b.Rules(newest) })
	}
	limits := twinlog.OneOf(l.Rand, entry.Tick{}, entry.Tick{Retain: 2 * time.Second}, entry.Tick{Disk: 100 << 10, Spare: 200 << 10})
	limits.Elapsed = time.Duration(l.Tick)
	setRules(0)
	// A log in which most pairs match is cut short, or it would take most of the test's time.
	for tick := 0; tick < twinlog.Ticks && shards[0].steady.Verdicts().Released() < 20_000; tick++ {
		frames := l.NextFrames()
		for _, w := range shards {
			w.save(frames, len(shards) > 1)
			w.write(false, func(b *entry.Builder) {
				b.Admitted(w.steady.Admitted())
				b.Tick(limits)
			})
			if l.IntN(2) == 0 {
				w.steady.saveAll(w.restless)
			}
			w.disturb(l)
		}
		switch n, process := l.IntN(30), l.Process(); {
		case tick == splitAt:
			newest.Placement = []byte("halves")
			everywhere(func(b *entry.Builder) { b.Split(entry.Split{Child: 1, Placement: newest.Placement}) })
			shards[0].compareCheckpoints()
			child := newTwins(t, 1)
			for _, m := range []*member{child.steady, child.restless} {
				m.config.Judge = shards[0].steady.config.Judge
				m.copyFrom(shards[0].steady)
			}
			shards = append(shards, child)
		case n == 0:
			l.ChangeRules()
			setRules(l.Now)
		case n == 1:
			everywhere(func(b *entry.Builder) { b.Retire(entry.Retire{Process: process}) })
		}
	}
	for _, w := range shards {
		w.compareCheckpoints()
	}
}
