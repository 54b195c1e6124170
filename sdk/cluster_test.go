package sdk_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/sdk"
)

const patience = 20 * time.Second

// store keeps streams by the rules of a real cluster, for any number of test nodes.
type store struct {
	mu        sync.Mutex
	processes map[string]*history
}

type history struct {
	incarnation, next uint64
	asked             uint64
	since             int64
	sealed            bool
	decoder           event.Decoder
	bodies            map[[2]uint64][]byte
	events            []event.Event
}

func (s *store) save(f *event.Frame) wire.Outcome {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.processes[f.Process] == nil {
		s.processes[f.Process] = &history{bodies: map[[2]uint64][]byte{}}
	}
	h, key := s.processes[f.Process], [2]uint64{f.Incarnation, f.Seq}
	if f.Incarnation > h.incarnation && f.Seq == 1 {
		h.incarnation, h.next, h.since, h.sealed = f.Incarnation, 1, time.Now().UnixNano(), false
		h.asked = f.Asked
	}
	o := wire.Outcome{Incarnation: h.incarnation, NextSeq: h.next, Holder: wire.Holder{Since: h.since, Ended: h.sealed, Asked: h.asked}}
	o.Holder.GivenUp = h.sealed && len(h.events) > 0 && !h.events[len(h.events)-1].Last
	switch old, resent := h.bodies[key]; {
	case resent && bytes.Equal(old, f.Body):
	case resent:
		o.Code = wire.Conflict
	case f.Incarnation > h.incarnation:
		o.Code, o.NextSeq = wire.Skipped, max(h.next, 1)
	case f.Incarnation < h.incarnation || h.sealed:
		o.Code = wire.Sealed
	case f.Seq != h.next:
		o.Code = wire.Skipped
	default:
		for h.decoder.Open(f); h.decoder.Next(); h.next++ {
			h.events, h.sealed = append(h.events, h.decoder.Event().Clone()), h.decoder.Head.Last
		}
		if h.bodies[key] = slices.Clone(f.Body); h.decoder.Err() != nil {
			o.Code, o.Message = wire.Malformed, h.decoder.Err().Error()
		}
	}
	return o
}

func (s *store) events(process string) []event.Event {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.processes[process]; h != nil {
		return slices.Clone(h.events)
	}
	return nil
}

func (s *store) change(do func(map[string]*history)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do(s.processes)
}

// node is a real ingest server in front of the store, with faults to switch on.
type node struct {
	addr   string
	store  *store
	server *ingest.Server
	// gate is held to freeze the node.
	gate             sync.RWMutex
	unready, stalled atomic.Bool
	down             atomic.Bool
	polls, reminders atomic.Int64
	marks            atomic.Uint64
	// refuse, if set, may answer a frame in the store's place.
	refuse  atomic.Pointer[func(*event.Frame) wire.Outcome]
	members atomic.Pointer[[]string]
	conns   sync.Map
	// suggested, if set, is the best node for any process.
	suggested atomic.Pointer[string]
}

func (n *node) Status() ingest.Status {
	n.polls.Add(1)
	status := ingest.Status{Ready: !n.unready.Load(), Epsilon: 5 * time.Millisecond, Marks: n.marks.Load()}
	if members := n.members.Load(); members != nil {
		status.Nodes = *members
	}
	return status
}

func (n *node) Submit(f *event.Frame, _ time.Duration, r ingest.Receipt) {
	n.gate.RLock()
	defer n.gate.RUnlock()
	var o wire.Outcome
	if refuse := n.refuse.Load(); refuse != nil {
		o = (*refuse)(f)
	}
	if o.Code == wire.Saved && n.store != nil {
		o = n.store.save(f)
	}
	if !n.stalled.Load() {
		r.Done(f.Seq+uint64(f.Count)-1, o)
	}
}

func (n *node) Superseded(event.Stream) { n.reminders.Add(1) }

func (n *node) refuseWith(refuse func(*event.Frame) wire.Outcome) { n.refuse.Store(&refuse) }

func (n *node) kill() {
	n.down.Store(true)
	for conn := range n.conns.Range {
		conn.(net.Conn).Close()
	}
}

type cluster struct {
	*store
	t     testing.TB
	nodes []*node
	addrs []string
	// tls and token apply to nodes added later.
	tls   *tls.Config
	token string
}

func newCluster(tb testing.TB, size int) *cluster {
	tb.Helper()
	c := &cluster{t: tb, store: &store{processes: map[string]*history{}}}
	for range size {
		c.add()
	}
	return c
}

func (c *cluster) add() *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	n, token, secure := &node{addr: listener.Addr().String(), store: c.store}, c.token, c.tls
	n.server = ingest.New(ingest.Config{Sink: n, Clock: refclock.New(refclock.Config{}), Authorize: func(given string) (limits *grant.Grant, err error) {
		if given != token {
			err = &wire.RejectionError{Reason: "wrong token"}
		}
		return limits, err
	}})
	go n.server.Run(c.t.Context())
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn = socktime.Wrap(conn)
			if n.conns.Store(conn, nil); n.down.Load() {
				conn.Close()
			}
			if secure != nil {
				conn = tls.Server(conn, secure)
			}
			go n.server.ServeConn(conn)
		}
	}()
	c.nodes, c.addrs = append(c.nodes, n), append(c.addrs, n.addr)
	return n
}

func (c *cluster) connect(name string, options ...sdk.Option) *sdk.Process {
	p, err := sdk.Connect(c.addrs, name, options...)
	must(c.t, err)
	c.t.Cleanup(p.Abandon)
	return p
}

// nodeOf waits until p is on a node, and returns it.
func (c *cluster) nodeOf(p *sdk.Process) *node {
	i := -1
	eventually(c.t, "a connection", func() bool {
		i = slices.Index(c.addrs, p.Status().Node)
		return i >= 0
	})
	return c.nodes[i]
}

// states lists the field "n" of the process's saved states, with -1 before a gap.
func (c *cluster) states(process string) (list []int64) {
	for _, ev := range c.events(process) {
		if ev.Gap {
			list = append(list, -1)
		}
		for f := range ev.State.Fields() {
			if f.Name == "n" {
				list = append(list, int64(f.Bits))
			}
		}
	}
	return list
}

func (c *cluster) wantStates(process string, want ...int64) {
	c.t.Helper()
	if got := c.states(process); !slices.Equal(got, want) {
		c.t.Fatalf("%s saved states %v, want %v", process, got, want)
	}
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func eventually(tb testing.TB, what string, done func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatal("gave up waiting for", what)
		}
	}
}

func flush(p *sdk.Process) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	return p.Flush(ctx)
}

// save sets each value in turn and flushes.
func save(tb testing.TB, p *sdk.Process, values ...int64) {
	tb.Helper()
	for _, n := range values {
		must(tb, p.Set(sdk.Int("n", n)))
	}
	must(tb, flush(p))
}

func upTo(n int) []int64 {
	list := make([]int64, n)
	for i := range list {
		list[i] = int64(i)
	}
	return list
}
