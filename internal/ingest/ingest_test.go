package ingest

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

// heldSink leaves every frame for the test to settle.
type heldSink chan Receipt

func (s heldSink) Submit(_ *event.Frame, _ time.Duration, r Receipt) { s <- r }
func (heldSink) Status() Status                                      { return Status{Ready: true} }

// client speaks the protocol by hand.
type client struct {
	t    *testing.T
	conn net.Conn
	in   *wire.Reader
	sink heldSink
	// served is closed when the server is done with the connection.
	served chan struct{}
}

func newServer(t *testing.T) *Server {
	t.Helper()
	server := New(Config{Sink: make(heldSink, 16), Clock: refclock.New(refclock.Config{})})
	go server.Run(t.Context())
	return server
}

func newClient(t *testing.T) *client {
	t.Helper()
	return dial(t, newServer(t), socktime.Wrap)
}

func bare(c net.Conn) net.Conn { return c }

// dial connects to a server, which sees the connection through wrap.
func dial(t *testing.T, server *Server, wrap func(net.Conn) net.Conn) *client {
	t.Helper()
	return dialThrough(t, bare, server, wrap)
}

// dialThrough is dial for a client that sees the connection through own.
func dialThrough(t *testing.T, own func(net.Conn) net.Conn, server *Server, wrap func(net.Conn) net.Conn) *client {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c := &client{t: t, served: make(chan struct{})}
	c.sink, _ = server.cfg.Sink.(heldSink)
	c.conn, err = net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	if err := errors.Join(err, acceptErr); err != nil {
		t.Fatal(err)
	}
	c.conn = own(c.conn)
	t.Cleanup(func() { c.conn.Close() })
	go func() {
		defer close(c.served)
		server.ServeConn(wrap(accepted))
	}()
	_ = c.conn.SetDeadline(time.Now().Add(20 * time.Second))
	_, _ = c.conn.Write(wire.Hello{}.Append(nil))
	c.in = wire.NewReader(c.conn)
	return c
}

// send sends one-event frames on a lane, which the frame with seq 1 opens.
func (c *client) send(lane uint64, process string, seqs ...uint64) {
	var w wire.BatchWriter
	w.Reset()
	for _, seq := range seqs {
		w.Add(&wire.Item{Lane: lane, Opens: seq == 1, Frame: event.Frame{Stream: event.Stream{Process: process}, Seq: seq, Count: 1}})
	}
	_, _ = c.conn.Write(w.Finish(true, 0, 0, 0, 0))
}

// begin opens a lane, and has its stream's first frame saved.
func (c *client) begin(lane uint64, process string) {
	c.send(lane, process, 1)
	(<-c.sink).Done(1, wire.Outcome{})
}

func (c *client) until(done func(*wire.Reply) bool) wire.Reply {
	for {
		var m wire.Reply
		if err := c.in.Reply(&m); err != nil {
			c.t.Fatal(err)
		}
		if done(&m) {
			return m
		}
	}
}

func TestRefusalWaitsForEarlierFramesAndEndsTheLane(t *testing.T) {
	c := newClient(t)
	c.begin(1, "a")
	c.send(1, "a", 2, 3, 4)
	first, second, third := <-c.sink, <-c.sink, <-c.sink
	third.Done(4, wire.Outcome{Code: wire.Skipped})
	second.Done(3, wire.Outcome{Code: wire.Overloaded})
	c.send(1, "a", 5)
	c.send(2, "b", 1)
	if next := <-c.sink; next == first {
		t.Fatal("a frame that followed a refusal reached the sink")
	}
	first.Done(2, wire.Outcome{})
	m := c.until(func(m *wire.Reply) bool { return len(m.Acks) > 0 && m.Acks[0].Code != wire.Saved })
	if ack := m.Acks[0]; ack.Saved != 2 || ack.Code != wire.Overloaded {
		t.Errorf("the lane ended with %+v", ack)
	}
}

// wakingSink was level when it was last asked, and lags now.
type wakingSink struct{ heldSink }

func (wakingSink) Status() Status { return Status{Ready: true, Lags: true} }

func TestAWakingNodeDoesNotGreetClientsWithItsOldStatus(t *testing.T) {
	s := New(Config{Sink: wakingSink{}, Clock: refclock.New(refclock.Config{})})
	s.publish(Status{Ready: true}, newPacer(1, 0))
	s.polledAt.Store(socktime.Now() - int64(time.Second))
	time.AfterFunc(3*pollEvery, func() { s.Run(t.Context()) })
	if set := s.freshSettings(); !set.Behind {
		t.Errorf("a client was told %+v", set.Settings)
	}
}

func TestBadInputIsRejectedWithItsCause(t *testing.T) {
	for cause, send := range map[string]func(*client){
		"the process name is empty": func(c *client) { c.send(1, "", 1) },
		"malformed data":            func(c *client) { c.send(1, "a", 0) },
		wire.ErrForeign.Error():     func(c *client) { _, _ = c.conn.Write([]byte{255, 255, 255, 255}) },
	} {
		c := newClient(t)
		send(c)
		var err error
		for err == nil {
			err = c.in.Reply(&wire.Reply{})
		}
		if r, ok := errors.AsType[*wire.RejectionError](err); !ok || r.Reason != cause || len(c.sink) > 0 {
			t.Errorf("got %v, want a rejection for %q", err, cause)
		}
	}
}

func TestClientThatLeavesBeforeItsReplyIsLetGo(t *testing.T) {
	for _, wrap := range []func(net.Conn) net.Conn{socktime.Wrap, bare} {
		c := dial(t, newServer(t), wrap)
		c.send(1, "a", 1)
		receipt := <-c.sink
		c.send(1, "a")
		c.conn.Close()
		receipt.Done(1, wire.Outcome{})
		select {
		case <-c.served:
		case <-time.After(20 * time.Second):
			t.Error("the connection never closed")
		}
	}
}

func TestClientThatDoesNotReadHoldsUpNoOtherAndLosesNoReply(t *testing.T) {
	server := newServer(t)
	deaf, refusal := dial(t, server, socktime.Wrap), wire.Outcome{Code: wire.Conflict, Message: strings.Repeat("x", 200)}
	// The refusals come to more than any socket buffers.
	const lanes = 50_000
	go func() {
		for lane := range uint64(lanes) {
			deaf.send(lane+1, "a", 1)
		}
	}()
	for range lanes {
		(<-deaf.sink).Done(1, refusal)
	}
	for range server.readers {
		other := dial(t, server, socktime.Wrap)
		other.send(1, "b", 1)
		(<-other.sink).Done(1, wire.Outcome{})
		other.until(func(m *wire.Reply) bool { return len(m.Acks) > 0 })
	}
	acks := 0
	deaf.until(func(m *wire.Reply) bool { acks += len(m.Acks); return acks == lanes })
}

func TestRegularRepliesKeepTheirRateWhateverTheFlushInterval(t *testing.T) {
	for every, want := range map[time.Duration]time.Duration{2 * time.Millisecond: replyEvery, 5 * time.Millisecond: replyEvery, time.Second: 2 * time.Second} {
		c, replies := &conn{server: &Server{}, phase: 12345}, 0
		c.server.settings.Store(&settings{Settings: wire.Settings{FlushEvery: every}})
		for at := time.Duration(0); at < 100*want; at += every {
			if c.regular(int64(at)) {
				replies++
			}
		}
		if replies != 100 {
			t.Errorf("batches every %v got %d replies in %v", every, replies, 100*want)
		}
	}
}

// With a reference further away than the client, each batch waits for a probe, off the reader's goroutine.
func TestBatchesThatWaitForAProbeAllArriveInOrder(t *testing.T) {
	far := refclock.New(refclock.Config{})
	clock := refclock.New(refclock.Config{Self: "near", Dial: func(context.Context, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go far.ServeProbes(theirs)
		return ours, nil
	}})
	clock.SetReferences([]string{"near", "far"})
	go clock.Run(t.Context())
	await.Until(t, "a probe", func() bool { return !clock.View().Suits(refclock.SameAddress, socktime.Now()) })
	sink := &seqSink{}
	server := New(Config{Sink: sink, Clock: clock})
	go server.Run(t.Context())
	c := dial(t, server, socktime.Wrap)
	var sent []uint64
	for seq := uint64(1); seq <= 100; seq++ {
		c.send(1, "a", seq)
		if sent = append(sent, seq); seq%10 == 0 {
			c.until(func(m *wire.Reply) bool { return len(m.Acks) > 0 && m.Acks[0].Saved == seq })
		}
	}
	sink.want(t, sent)
}

// halting stops in the middle of each write, so that the reader meets half a TLS record.
type halting struct{ net.Conn }

func (h halting) Write(b []byte) (int, error) {
	n, _ := h.Conn.Write(b[:len(b)/2])
	time.Sleep(time.Millisecond)
	rest, err := h.Conn.Write(b[n:])
	return n + rest, err
}

// A reader relies on crypto/tls going on after a read that found no more bytes.
func TestOneTLSConnectionOutlastsHalfReadRecords(t *testing.T) {
	dir := t.TempDir()
	err := secure.Create(dir, nil)
	node, nodeErr := secure.LoadNode(filepath.Join(dir, "node"))
	sender, senderErr := secure.LoadClient(filepath.Join(dir, "send"))
	if err := errors.Join(err, nodeErr, senderErr); err != nil {
		t.Fatal(err)
	}
	sink := &seqSink{}
	server := New(Config{Sink: sink, Clock: refclock.New(refclock.Config{})})
	go server.Run(t.Context())
	c := dialThrough(t, func(c net.Conn) net.Conn { return tls.Client(halting{c}, sender.TLS) },
		server, func(c net.Conn) net.Conn { return tls.Server(socktime.Wrap(c), node.ServerTLS()) })
	var sent []uint64
	for _, frames := range []int{1, 100, 1, 30_000, 1} {
		from := len(sent)
		for range frames {
			sent = append(sent, uint64(len(sent)+1))
		}
		c.send(1, "a", sent[from:]...)
		c.until(func(m *wire.Reply) bool { return len(m.Acks) > 0 && m.Acks[0].Saved == uint64(len(sent)) })
	}
	sink.want(t, sent)
}

// seqSink saves every frame at once.
type seqSink struct {
	heldSink
	mu   sync.Mutex
	seqs []uint64
}

func (s *seqSink) want(t *testing.T, sent []uint64) {
	t.Helper()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(s.seqs, sent) {
		t.Errorf("the sink got %v", s.seqs)
	}
}

func (s *seqSink) Submit(f *event.Frame, _ time.Duration, r Receipt) {
	s.mu.Lock()
	s.seqs = append(s.seqs, f.Seq)
	s.mu.Unlock()
	r.Done(f.Seq, wire.Outcome{})
}
