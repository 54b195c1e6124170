package node

import (
	"context"
	"log/slog"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// unheard is a replica that has verdicts, in a roster with members 2 and 3. They tell it nothing.
type unheard struct {
	*held
	// asked counts its comparisons.
	asked atomic.Int64
}

func startUnheard(t *testing.T) *unheard {
	t.Helper()
	u := &unheard{held: &held{n: &Node{}, id: 1}}
	u.n.view.Store(&view{id: 1, roster: &placement.Roster{LastID: 4, Shards: []placement.Seats{{Holders: []uint64{1, 2, 3}}}}})
	set, err := rules.Parse([]byte("{epsilon: 5ms, topology: [[a, b]], rules: [{name: r, over: neighbours, when: a.x == b.x}]}"), "")
	if err != nil {
		t.Fatal(err)
	}
	u.Group, err = host.Start(host.Config{
		Replica: replica.Config{ID: 1, Members: []uint64{1}, FS: vfs.NewMem(1), Dir: "shard", Logger: slog.New(slog.DiscardHandler)},
		Limits:  func() entry.Tick { return entry.Tick{} }, Stages: host.NewStages(time.Now().UnixNano),
		Applied: func(*shard.Outcome) {}, Withdrawn: func() {}, Starting: func() bool { return false }, Alone: u.alone,
		Ask: func(context.Context, host.Question) map[uint64]host.Answer {
			u.asked.Add(1)
			return nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = u.Close() })
	state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: 1}})
	err = u.Commit(t.Context(), u.Build(func(b *entry.Builder) {
		b.Rules(entry.Rules{Version: 1, Source: set.Marshal()})
		for _, process := range []string{"a", "b"} {
			var e event.Encoder
			stream := event.Stream{Process: process, Incarnation: 1}
			e.Add(&event.Event{Stream: stream, Seq: 1, Time: 1e9, HasState: true, State: state})
			e.Add(&event.Event{Stream: stream, Seq: 2, Time: 2e9, Last: true})
			b.Frame(new(e.Cut(nil)), 0, nil)
		}
	}), func(*shard.Outcome) {})
	if err != nil {
		t.Fatal(err)
	}
	await.Until(t, "a verdict", func() bool { return u.Serving() && u.digest().Verdicts > 0 })
	return u
}

func (u *unheard) digest() shard.Digest { return u.Answer(host.Question{Index: math.MaxUint64}).Digest }

func (u *unheard) hear(from uint64, d shard.Digest) {
	u.hearDigest(u.n.view.Load(), new(varint.NewReader(appendDigest(nil, from, d))))
}

func TestNoVerdictIsReadUntilASecondReplicaHasReachedIt(t *testing.T) {
	t.Parallel()
	for name, confirm := range map[string]func(*unheard){
		"it tells": func(u *unheard) { u.hear(3, u.digest()) },
		"the others have left": func(u *unheard) {
			u.n.view.Store(&view{id: 1, roster: &placement.Roster{Shards: []placement.Seats{{Holders: []uint64{1, 4}, Coming: []uint64{4}}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, wake := startUnheard(t), make(chan struct{}, 1)
			r := u.readable().NewReader(0, nil, wake)
			defer r.Close()
			read := func() (verdicts int) {
				if _, err := r.Read(func(*verdict.Verdict) { verdicts++ }); err != nil {
					t.Fatal(err)
				}
				return verdicts
			}
			wrong := u.digest()
			wrong.Sum++
			u.hear(2, wrong)
			for _, noOtherReplica := range []uint64{1, 4, 5} {
				u.hear(noOtherReplica, u.digest())
			}
			comparisons := u.asked.Load() + 3
			await.Until(t, "three comparisons", func() bool { return u.asked.Load() >= comparisons })
			if n := read(); n > 0 || r.After() > 0 || len(wake) > 0 {
				t.Fatalf("%d verdicts were read, up to %d", n, r.After())
			}
			confirm(u)
			await.Until(t, "the reader to be woken", func() bool { return len(wake) > 0 })
			if read() == 0 {
				t.Error("nothing is read")
			}
		})
	}
}
