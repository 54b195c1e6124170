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
	_, _ = c.conn.Write(w.Finish(true, 0, 0))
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
	c.send(1, "a", 1, 2, 3)
	first, second, third := <-c.sink, <-c.sink, <-c.sink
	third.Done(3, wire.Outcome{Code: wire.Skipped})
	second.Done(2, wire.Outcome{Code: wire.Overloaded})
	c.send(1, "a", 4)
	c.send(2, "b", 1)
	if next := <-c.sink; next == first {
		t.Fatal("a frame that followed a refusal reached the sink")
	}
	first.Done(1, wire.Outcome{})
	m := c.until(func(m *wire.Reply) bool { return len(m.Acks) > 0 && m.Acks[0].Code != wire.Saved })
	if ack := m.Acks[0]; ack.Saved != 1 || ack.Code != wire.Overloaded {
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

func TestPacerSettlesOnTheShortestAffordableInterval(t *testing.T) {
	p := newPacer(2, 0)
	var work, now float64
	for _, connections := range []float64{3, 200, 300, 830, 17_000, 200, 3} {
		var intervals []time.Duration
		for range 2000 {
			work, now = work+connections*0.01/p.interval().Seconds(), now+1e7
			p.observe(totals{batches: uint64(work), frames: uint64(work), settled: uint64(work)}, int64(now))
			intervals = append(intervals, p.interval())
		}
		load := func(step int) float64 { return (1 + frameWork) * connections / flushSteps[step].Seconds() / p.budget }
		if load(p.step) > 1 || p.step > 0 && load(p.step-1) < 0.9 || len(slices.Compact(intervals[1500:])) > 1 || p.eager != (connections == 3) {
			t.Errorf("%v connections ended at %v, eager %v", connections, p.interval(), p.eager)
		}
	}
}

func TestPacerLeavesAnIntervalThatTheSinkOverruns(t *testing.T) {
	for _, test := range []struct {
		clients      uint64
		settle, want time.Duration
	}{
		{200, 6 * time.Millisecond, 10 * time.Millisecond},
		{200, 12 * time.Millisecond, 15 * time.Millisecond},
		{10, 12 * time.Millisecond, 5 * time.Millisecond},
	} {
		var sum totals
		p, windows := newPacer(2, 0), map[time.Duration]int{}
		for window := range int64(100) {
			frames := test.clients * uint64(paceWindow/int64(p.interval()))
			sum.batches, sum.frames, sum.settled = sum.batches+frames, sum.frames+frames, sum.settled+frames
			if p.interval() < test.settle {
				sum.overruns += frames
			}
			p.observe(sum, (window+1)*paceWindow)
			windows[p.interval()]++
		}
		if windows[test.want] < 75 {
			t.Errorf("%d clients whose frames settle in %v were paced %v; want mostly %v", test.clients, test.settle, windows, test.want)
		}
	}
}

func TestPacerMeetsASuddenLoadInOneWindow(t *testing.T) {
	const frames = 800 * uint64(paceWindow/int64(5*time.Millisecond))
	p := newPacer(2, 0)
	if p.observe(totals{batches: frames, frames: frames, settled: frames}, paceWindow); p.interval() != 40*time.Millisecond {
		t.Errorf("800 new clients were paced at %v", p.interval())
	}
}

func TestPacerLeavesAnIntervalThatKeepsTheDetectorBusy(t *testing.T) {
	var sum totals
	p, windows := newPacer(32, 0), map[time.Duration]int{}
	for window := range int64(100) {
		frames := 600 * uint64(paceWindow/int64(p.interval()))
		sum.batches, sum.frames, sum.settled = sum.batches+frames, sum.frames+frames, sum.settled+frames
		sum.busy += 40*time.Millisecond + time.Duration(frames)*5*time.Microsecond
		p.observe(sum, (window+1)*paceWindow)
		windows[p.interval()]++
	}
	if windows[10*time.Millisecond] < 90 {
		t.Errorf("a detector that is saturated at 5 ms, and 70%% busy at 10 ms, was paced %v", windows)
	}
}

func TestPacerAsksForLargerFramesWhileTheSinkIsBehind(t *testing.T) {
	var sum totals
	now := int64(time.Minute)
	p := newPacer(2, now)
	for i, phase := range []struct {
		stuck   bool
		seconds int
		want    time.Duration
	}{
		{true, 5, flushSteps[catchUpStep]}, {false, 2, flushSteps[0]},
		{true, 5, flushSteps[catchUpStep]}, {false, 2, flushSteps[0]},
		{true, 5, flushSteps[catchUpStep]}, {false, 2, flushSteps[1]},
		{false, 30, flushSteps[0]},
	} {
		for range 100 * phase.seconds {
			if sum.frames, now = sum.frames+10, now+1e7; !phase.stuck {
				sum.settled = sum.frames
			}
			p.observe(sum, now)
		}
		if p.interval() != phase.want || p.behind != phase.stuck {
			t.Errorf("after phase %d the interval is %v, want %v; behind is %v", i, p.interval(), phase.want, p.behind)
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

// hasten runs 200 clients against a cluster that takes commit(interval) over each frame, and
// returns how many windows it spent at each interval, after the first two seconds.
func hasten(windows int64, others time.Duration, commit func(interval time.Duration, window int64) time.Duration) map[time.Duration]int64 {
	var sum totals
	p, spent := newPacer(2, 0), map[time.Duration]int64{}
	p.others = others
	for window := range windows {
		frames, took := 200*uint64(paceWindow/int64(p.interval())), commit(p.interval(), window)
		sum.batches, sum.frames, sum.settled = sum.batches+frames, sum.frames+frames, sum.settled+frames
		if sum.commits, sum.polls = sum.commits+10*took, sum.polls+10; took > p.interval() {
			sum.overruns += frames
		}
		if p.observe(sum, (window+1)*paceWindow); window >= 20 {
			spent[p.interval()]++
		}
	}
	return spent
}

func TestHasteSettlesOnTheShortestIntervalThatHoldsACommit(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ commit, others, want time.Duration }{
		{2 * ms, 0, 3 * ms}, {4800 * time.Microsecond, 0, 7 * ms}, {4200 * time.Microsecond, 3 * ms, 5 * ms}, {8 * ms, 0, 10 * ms}, {0, 0, 10 * ms},
		{2 * ms, 7 * ms, 7 * ms}, {2 * ms, time.Second, 10 * ms},
	} {
		if spent := hasten(600, test.others, func(time.Duration, int64) time.Duration { return test.commit }); spent[test.want] != 580 {
			t.Errorf("%+v: the windows were spent at %v", test, spent)
		}
	}
}

func TestHasteSeldomRetriesAnIntervalThatOverloadsTheCluster(t *testing.T) {
	spent := hasten(3000, 0, func(interval time.Duration, _ int64) time.Duration {
		if interval < 4*time.Millisecond {
			return 10 * time.Millisecond
		}
		return 2 * time.Millisecond
	})
	if spent[4*time.Millisecond] < 2800 {
		t.Errorf("the windows were spent at %v", spent)
	}
}

func TestHasteComesBackAfterAHiccup(t *testing.T) {
	spent := hasten(200, 0, func(_ time.Duration, window int64) time.Duration {
		if 50 <= window && window < 54 {
			return 30 * time.Millisecond
		}
		return 2 * time.Millisecond
	})
	if spent[3*time.Millisecond] < 165 {
		t.Errorf("the windows were spent at %v", spent)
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
