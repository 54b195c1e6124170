package ferry

import (
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// webPairs makes shard 1 of two copy the processes of shard 0.
const webPairs = `{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['web-*'], when: a.x == b.x}]}`

// crossing is two shards of one replica each, of which the second copies from the first.
type crossing struct {
	t        *testing.T
	judge    shard.Judge
	layout   *placement.Layout
	home     *host.Group
	exporter *Exporter
	importer *Importer
	// disk is the importer's budget, and homeDisk the home's.
	disk, homeDisk atomic.Uint64
	// homeSpare is for the ticks that squeeze the home.
	homeSpare uint64
	// away is how long ago the ticks say that some shard last copied.
	away atomic.Int64
}

func newCrossing(t *testing.T, source string) *crossing {
	t.Helper()
	return newCrossingOn(t, shard.Judge{}, source)
}

func newCrossingOn(t *testing.T, judge shard.Judge, source string) *crossing {
	t.Helper()
	set, err := rules.Parse([]byte(source), "")
	if err != nil {
		t.Fatal(err)
	}
	plan := placement.NewPlan(set, 2)
	plan.Wide = map[string]int{"r": 1, "at-home": 0}
	c := &crossing{t: t, judge: judge, layout: placement.NewLayout(plan, set), exporter: NewExporter(0)}
	c.layout.Version = 1
	first := entry.Rules{Version: 1, Source: set.Marshal(), Placement: c.layout.Marshal()}
	c.home = c.start(0, first, c.exporter.Applied)
	c.importer = &Importer{
		Shard: 1, Group: c.start(1, first, func(*shard.Outcome) {}), Log: slog.New(slog.DiscardHandler),
		Layout: func() (*placement.Layout, uint64) { return c.layout, 1 },
		Fetch: func(ctx context.Context, _ int, q Request) (Reply, error) {
			return c.exporter.Serve(ctx, c.home.Machine, c.layout, q)
		},
		Ask: func(ctx context.Context, _ int, q Inquiry) (Standing, error) {
			return Answer(ctx, c.home, q)
		},
		Search: func(_ context.Context, _ int, q Search) (Found, error) {
			return Find(c.home.Machine, 0, c.layout, q), nil
		},
	}
	return c
}

func (c *crossing) start(number int, first entry.Rules, applied func(*shard.Outcome)) *host.Group {
	g, err := host.Start(host.Config{
		Lineage: []int{number}, Replica: replica.Config{ID: 1, Members: []uint64{1}, FS: vfs.NewMem(1), Dir: "shard", Logger: slog.New(slog.DiscardHandler)},
		Limits: func() entry.Tick {
			return entry.Tick{Disk: []uint64{c.homeDisk.Load(), c.disk.Load()}[number], Uncopied: time.Duration(c.away.Load())}
		},
		Judge: c.judge, Stages: host.NewStages(time.Now().UnixNano),
		Applied: applied, Withdrawn: func() {}, Starting: func() bool { return false },
		Ask: func(context.Context, host.Question) map[uint64]host.Answer { return nil },
	})
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { _ = g.Close() })
	c.commit(g, func(b *entry.Builder) { b.Rules(first) })
	await.Until(c.t, "the replica to serve", g.Serving)
	return g
}

func (c *crossing) commit(g *host.Group, add func(*entry.Builder)) {
	c.t.Helper()
	if err := g.Commit(c.t.Context(), g.Build(add), func(*shard.Outcome) {}); err != nil {
		c.t.Fatal(err)
	}
}

// run starts the importer. The result stops it, and waits for that.
func (c *crossing) run() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.importer.Run(ctx)
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		await.Until(c.t, "the importer to stop", func() bool {
			select {
			case <-done:
				return true
			default:
				return false
			}
		})
	})
	c.t.Cleanup(stop)
	return stop
}

// member returns a name that the pattern covers, and whose home is shard 0.
func (c *crossing) member() string { return c.memberOf(0) }

func (c *crossing) memberOf(shard int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("web-", i); c.layout.Home(name) == shard {
			return name
		}
	}
}

// frame holds a stream's events from one seq to another, a millisecond apart. No two processes have the same state.
func frame(s event.Stream, from, to uint64) *event.Frame {
	var e event.Encoder
	state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: uint64(crc32.ChecksumIEEE([]byte(s.Process)))}})
	for seq := from; seq <= to; seq++ {
		e.Add(&event.Event{Stream: s, Seq: seq, HasState: seq == 1, State: state, Time: int64(1000*s.Incarnation+seq) * 1e6})
	}
	return new(e.Cut(nil))
}

func (c *crossing) save(g *host.Group, f *event.Frame) {
	c.t.Helper()
	c.commit(g, func(b *entry.Builder) { b.Frame(f, 0, nil) })
}

const (
	ms     = int64(time.Millisecond)
	origin = 1_790_000_000_000 * ms
)

// named returns a name with a prefix, whose home is the given shard.
func (c *crossing) named(prefix string, home int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint(prefix, i); c.layout.Home(name) == home {
			return name
		}
	}
}

func frameOf(events ...*event.Event) *event.Frame {
	var e event.Encoder
	for _, ev := range events {
		e.Add(ev)
	}
	return new(e.Cut(nil))
}

// eventAt has a time in milliseconds, and gives a state unless x is 0.
func eventAt(s event.Stream, seq uint64, ms int64, x uint64) *event.Event {
	state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: x}})
	return &event.Event{Stream: s, Seq: seq, Time: ms * 1e6, HasState: x != 0, State: state}
}
