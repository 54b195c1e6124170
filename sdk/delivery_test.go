package sdk_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/sdk"
)

func TestCloseSavesEverythingAndSeals(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a")
	for _, n := range upTo(100_000) {
		must(t, p.Set(sdk.Int("n", n)))
	}
	must(t, p.Close())
	c.wantStates("a", upTo(100_000)...)
	if events := c.events("a"); !events[len(events)-1].Last {
		t.Error("the stream is not sealed")
	}
	if err := p.Set(); !errors.Is(err, sdk.ErrClosed) {
		t.Errorf("Set after Close returned %v", err)
	}
}

// The stalled node saves frames and loses their acknowledgements (field report 12).
func TestFailoverSavesEachStateOnce(t *testing.T) {
	for name, fault := range map[string]func(*testing.T, *node){
		"killed":  func(_ *testing.T, n *node) { n.kill() },
		"frozen":  func(t *testing.T, n *node) { t.Helper(); n.gate.Lock(); t.Cleanup(n.gate.Unlock) },
		"cut off": func(_ *testing.T, n *node) { n.unready.Store(true); n.stalled.Store(true) },
		"refusing": func(_ *testing.T, n *node) {
			n.refuseWith(func(*event.Frame) wire.Outcome { return wire.Outcome{Code: wire.Overloaded} })
		},
		"stalled": func(_ *testing.T, n *node) { n.stalled.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3)
			p := c.connect("a")
			save(t, p, 1)
			failed, began := c.nodeOf(p), time.Now()
			fault(t, failed)
			save(t, p, 2, 3)
			t.Log("saved again after", time.Since(began))
			c.wantStates("a", 1, 2, 3)
			if c.nodeOf(p) == failed {
				t.Error("the process is still on the failed node")
			}
		})
	}
}

func TestStaysThroughAnElection(t *testing.T) {
	c := newCluster(t, 3)
	p := c.connect("a")
	save(t, p, 1)
	first := c.nodeOf(p)
	others := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n == first })
	for _, n := range append(others, first) {
		n.unready.Store(true)
		polls := n.polls.Load()
		eventually(t, "the node to poll its sink", func() bool { return n.polls.Load() > polls+1 })
	}
	eventually(t, "the other nodes to be tried", func() bool {
		return p.Status().Err != nil && others[0].server.Stats().Connections > 0 && others[1].server.Stats().Connections > 0
	})
	first.unready.Store(false)
	save(t, p, 2)
	eventually(t, "the search to end", func() bool { return others[0].server.Stats().Connections == 0 })
	if c.nodeOf(p) != first {
		t.Error("the process moved to a node that was never ready")
	}
}

func TestReturnsToItsHomeNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	// It dials its home first, but on a busy machine another may answer sooner.
	dialled := make(chan string, 1)
	p := c.connect("a", sdk.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		select {
		case dialled <- addr:
		default:
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}))
	home := c.nodes[slices.Index(c.addrs, <-dialled)]
	save(t, p, 1)
	eventually(t, "its home", func() bool { return c.nodeOf(p) == home })
	home.kill()
	save(t, p, 2)
	home.down.Store(false)
	eventually(t, "the return", func() bool { return c.nodeOf(p) == home })
	save(t, p, 3)
	c.wantStates("a", 1, 2, 3)
}

func TestFlushSaysWhyNothingIsSaved(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].kill()
	p := c.connect("a")
	must(t, p.Set(sdk.Int("n", 1)))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := p.Flush(ctx); !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), c.addrs[0]) {
		t.Errorf("Flush returned %v", err)
	}
	c.nodes[0].down.Store(false)
	save(t, p, 2)
	c.wantStates("a", 1, 2)
}

func TestFullBufferLeavesAGap(t *testing.T) {
	c := newCluster(t, 1)
	p := c.connect("a", sdk.WithBuffer(64<<10))
	c.nodes[0].refuseWith(func(*event.Frame) wire.Outcome { return wire.Outcome{Code: wire.Overloaded} })
	accepted := 0
	for p.Set(sdk.Int("n", int64(accepted))) == nil {
		accepted++
	}
	if err := p.Set(sdk.Int("n", 777_777)); !errors.Is(err, sdk.ErrOverloaded) {
		t.Fatalf("Set returned %v", err)
	}
	eventually(t, "a refusal", func() bool { return p.Status().Refusals > 0 })
	c.nodes[0].refuse.Store(nil)
	must(t, flush(p))
	c.wantStates("a", append(upTo(accepted), -1, 777_777)...)
}

// Heartbeats, relays and acknowledgements race with changes that a tiny buffer keeps refusing.
func TestNoEventVouchesForAStateAfterItsEndWasRefused(t *testing.T) {
	c := newCluster(t, 1)
	p, peer := c.connect("a", sdk.WithBuffer(1<<10)), c.connect("peer")
	var relaying sync.WaitGroup
	var done atomic.Bool
	relaying.Go(func() {
		for ; !done.Load(); time.Sleep(time.Millisecond) {
			p.Receive(peer.Stamp())
			p.Stamp()
		}
	})
	// State n began between the two readings at index n.
	var calls [][2]int64
	for overloads, wasRefused := 0, false; overloads < 50; {
		before := time.Now().UnixNano()
		refused := errors.Is(p.Set(sdk.Int("n", int64(len(calls)))), sdk.ErrOverloaded)
		calls = append(calls, [2]int64{before, time.Now().UnixNano()})
		if refused && !wasRefused {
			overloads++
		}
		if wasRefused = refused; refused {
			time.Sleep(20 * time.Microsecond)
		}
	}
	done.Store(true)
	relaying.Wait()
	must(t, flush(p))

	held, gaps := -1, 0
	for _, ev := range c.events("a") {
		if ev.Gap {
			held, gaps = -1, gaps+1
		}
		if held >= 0 && held+1 < len(calls) && ev.Time > calls[held+1][1] {
			t.Fatalf("event %d extends state %d by %v past its end", ev.Seq, held, time.Duration(ev.Time-calls[held+1][1]))
		}
		for f := range ev.State.Fields() {
			if held = int(f.Bits); ev.Time < calls[held][0] {
				t.Fatalf("event %d begins state %d early", ev.Seq, held)
			}
		}
	}
	if gaps == 0 {
		t.Error("there was no gap")
	}
}

// A frame's ceiling is timed from its cut, so idle time before that would widen its bounds.
func TestFramesThatMustWaitEndWithAHeartbeat(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	p := c.connect("a")
	c.nodes[0].refuseWith(func(*event.Frame) wire.Outcome { return wire.Outcome{Code: wire.Overloaded} })
	for _, n := range upTo(20) {
		must(t, p.Set(sdk.Int("n", n)))
		time.Sleep(30 * time.Millisecond)
	}
	c.nodes[0].refuse.Store(nil)
	must(t, p.Close())
	c.change(func(all map[string]*history) {
		for _, ev := range all["a"].events {
			if ev.HasState && all["a"].bodies[[2]uint64{ev.Incarnation, ev.Seq + 1}] != nil {
				t.Errorf("a frame ends with the state at seq %d", ev.Seq)
			}
		}
	})
}

// Every change has six whole stamps, which is the most that a tower of the benchmark records.
func TestDefaultBufferHoldsAMinutesOutage(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].kill()
	p, neighbours := c.connect("a"), make([]*sdk.Process, 6)
	for i := range neighbours {
		neighbours[i] = c.connect(fmt.Sprint("tower-", i))
	}
	for n := range int64(60 * 2000) {
		for _, neighbour := range neighbours {
			must(t, neighbour.Set(sdk.Int("n", n&63)))
			p.Receive(neighbour.Stamp())
		}
		must(t, p.Set(sdk.Int("n", n&63)))
	}
	if status := p.Status(); status.Saved > 0 || status.Buffered > 8<<20 {
		t.Errorf("after a minute's changes, the status is %+v", status)
	}
}

func TestSharedConnectionUnderRandomFaults(t *testing.T) {
	const processes, states = 40, 300
	c := newCluster(t, 3)
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 2))
	for _, n := range c.nodes {
		n.refuseWith(func(*event.Frame) wire.Outcome {
			mu.Lock()
			defer mu.Unlock()
			switch roll := random.IntN(400); {
			case roll < 20:
				return wire.Outcome{Code: wire.Overloaded + wire.Code(roll%2)}
			case roll < 30:
				return wire.Outcome{Code: wire.Moved, Nodes: c.addrs[roll%3:]}
			case roll == 30:
				n.kill()
				n.down.Store(false)
			}
			return wire.Outcome{}
		})
	}
	client, err := sdk.Dial(c.addrs, sdk.WithHeartbeat(50*time.Millisecond))
	must(t, err)
	var wg sync.WaitGroup
	for i := range processes {
		p, err := client.Process(fmt.Sprint(i))
		must(t, err)
		wg.Go(func() {
			for _, n := range upTo(states) {
				err := p.Set(sdk.Int("n", n))
				if time.Sleep(time.Millisecond); err == nil && n%100 == 99 {
					err = flush(p)
				}
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
	wg.Wait()
	must(t, client.Close())
	for i := range processes {
		c.wantStates(fmt.Sprint(i), upTo(states)...)
	}
}

func TestFollowsARedirect(t *testing.T) {
	c := newCluster(t, 1)
	p, home := c.connect("a"), c.add()
	c.nodes[0].refuseWith(func(*event.Frame) wire.Outcome { return wire.Outcome{Code: wire.Moved, Nodes: []string{home.addr}} })
	save(t, p, 1, 2)
	c.wantStates("a", 1, 2)
	eventually(t, "the first connection to close", func() bool { return c.nodes[0].server.Stats().Connections == 0 })
}

// In an outage of its shard the client asks its first nodes where the shard is. Its own
// node then stays unready, as one does that is being refilled.
func TestLeavesANodeThatOnlyRedirectsForAnyOfItsShard(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	p, first := c.connect("a"), c.nodes[0]
	holders := []*node{c.add(), c.add(), c.add()}
	first.refuseWith(func(*event.Frame) wire.Outcome { return wire.Outcome{Code: wire.Moved, Nodes: c.addrs[1:]} })
	save(t, p, 1)
	own := c.nodeOf(p)
	for _, n := range holders {
		n.unready.Store(true)
	}
	eventually(t, "the first node to be asked", func() bool { return p.Status().Node == first.addr })
	for _, n := range holders {
		n.unready.Store(n == own)
	}
	save(t, p, 2)
	c.wantStates("a", 1, 2)
}

func TestCarriesOnInANewIncarnation(t *testing.T) {
	for name, fault := range map[string]func(map[string]*history){
		"sealed":    func(all map[string]*history) { all["a"].sealed = true },
		"forgotten": func(all map[string]*history) { clear(all) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			p := c.connect("a", sdk.WithIncarnation(5), sdk.WithHeartbeat(time.Hour))
			save(t, p, 1)
			c.change(fault)
			must(t, p.Set(sdk.Int("n", 2)))
			if err := flush(p); errors.Is(err, sdk.ErrSealed) != (name == "forgotten") {
				t.Fatalf("Flush returned %v", err)
			}
			must(t, flush(p))
			events, states := c.events("a"), c.states("a")
			if last := events[len(events)-1]; last.Incarnation != 6 || states[len(states)-1] != 2 {
				t.Errorf("saved %v, the last in incarnation %d", states, last.Incarnation)
			}
		})
	}
}

// Field report 5: a restart with the clock set back.
func TestRestartWithAnEarlierClock(t *testing.T) {
	c := newCluster(t, 1)
	ahead := c.connect("a", sdk.WithClock(func() (int64, int64) {
		wall, mono := sdk.SystemClock()
		return wall + int64(8*time.Hour), mono
	}))
	save(t, ahead, 1)
	next := c.connect("a")
	save(t, next, 2, 3)
	c.wantStates("a", 1, 2, 3)
	eventually(t, "the first run to give up the name", func() bool { return errors.Is(ahead.Status().Err, sdk.ErrSuperseded) })
}

func TestASupersededProcessSaysThatItLivesUntilItIsLetGo(t *testing.T) {
	for how, letGo := range map[string]func(*sdk.Client, *sdk.Process) error{
		"abandoned":     func(_ *sdk.Client, p *sdk.Process) error { p.Abandon(); return nil },
		"client closed": func(c *sdk.Client, _ *sdk.Process) error { return c.Close() },
		"opened again":  func(c *sdk.Client, _ *sdk.Process) error { _, err := c.Process("a"); return err },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1)
			client, err := sdk.Dial(c.addrs)
			must(t, err)
			defer client.Close()
			old, err := client.Process("a")
			must(t, err)
			save(t, old, 1)
			save(t, c.connect("a"), 2)
			reminders := &c.nodes[0].reminders
			eventually(t, "it to say more than once that it lives", func() bool { return reminders.Load() > 1 })
			if err := old.Set(); !errors.Is(err, sdk.ErrSuperseded) {
				t.Errorf("Set returned %v", err)
			}
			must(t, letGo(client, old))
			before := reminders.Load()
			time.Sleep(800 * time.Millisecond)
			// One may have been on its way.
			if more := reminders.Load() - before; more > 1 {
				t.Errorf("it said so %d more times", more)
			}
		})
	}
}

func TestCredentials(t *testing.T) {
	dir := t.TempDir()
	must(t, secure.Create(dir, nil))
	server, err := secure.LoadNode(filepath.Join(dir, "node"))
	must(t, err)
	client, err := secure.LoadClient(filepath.Join(dir, "send"))
	must(t, err)
	c := newCluster(t, 0)
	c.tls, c.token = server.ServerTLS(), client.Token
	c.add()
	save(t, c.connect("a", sdk.WithCredentials(filepath.Join(dir, "send"))), 1)
	c.wantStates("a", 1)
	if _, err := sdk.Connect(c.addrs, "b", sdk.WithTLS(client.TLS), sdk.WithToken("other")); err == nil || !strings.Contains(err.Error(), "wrong token") {
		t.Errorf("Connect with a wrong token returned %v", err)
	}
}

func TestConnectRefusesBadArguments(t *testing.T) {
	c := newCluster(t, 1)
	for _, bad := range []struct {
		addrs      []string
		name, want string
	}{
		{nil, "a", "no node address"},
		{[]string{"http://" + c.addrs[0]}, "a", "HOST:PORT"},
		{c.addrs, "", "name is empty"},
	} {
		if _, err := sdk.Connect(bad.addrs, bad.name); err == nil || !strings.Contains(err.Error(), bad.want) {
			t.Errorf("Connect(%q, %q) returned %v", bad.addrs, bad.name, err)
		}
	}
}
