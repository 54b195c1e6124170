package ingest

import (
	"net"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/arrival"
	"github.com/skewmon/skewmon/internal/event"
	"github.com/skewmon/skewmon/internal/refclock"
	"github.com/skewmon/skewmon/internal/wire"
)

// maxLanes bounds the streams on one connection.
const maxLanes = 200_000

// conn is one client. A single goroutine reads it, and under load writes the
// replies too: they then need no wake-up, and carry TCP's own acknowledgement.
type conn struct {
	server   *Server
	net      net.Conn
	arrived  arrival.Timer
	distance refclock.Distance

	// These belong to the reading goroutine.
	in    *wire.Reader
	lanes map[uint64]*lane
	item  wire.Item
	// paced says that the client is flushing steadily, and asks for no prompt replies.
	paced bool

	// These belong to whoever set writing.
	reply       wire.Reply
	echoArrived int64
	out         []byte

	mu sync.Mutex
	// submitted and settled count frames.
	submitted, settled uint64
	// A reply is due when settled reaches promptAt, and again at promptNext.
	promptAt, promptNext uint64
	// news lists the lanes with something to report.
	news []*lane
	// due asks for a reply, and writing says that a goroutine will see to it.
	due, writing bool
	repliedAt    int64
	// newest is the batch that replies give ceilings for.
	newest trip
}

// trip is when a batch left by the client's clock, and arrived by the node's.
type trip struct{ sent, arrived int64 }

// lane is one attempt at sending one stream. See wire.Item.
type lane struct {
	conn   *conn
	id     uint64
	stream event.Stream
	gauge  refclock.Gauge

	// These are guarded by conn.mu.
	unsettled int
	saved     uint64
	listed    bool
	// refusal is that of the earliest frame, whose last event is refusedSeq.
	refusal    *wire.Outcome
	refusedSeq uint64
}

func newConn(s *Server, nc net.Conn) *conn {
	c := &conn{server: s, lanes: map[uint64]*lane{}}
	c.net, c.arrived = arrival.Watch(nc, c.beforeRead)
	c.in = wire.NewReader(c.net)
	return c
}

func (c *conn) serve() error {
	if set := c.server.freshSettings(); !set.Ready || set.Behind {
		ended := make(chan struct{})
		defer close(ended)
		go c.announceReady(set, ended)
	}
	c.replyNow()
	for {
		batch, err := c.in.Batch()
		if err == nil {
			err = c.take(&batch)
		}
		if err != nil {
			return err
		}
	}
}

// announceReady saves clients that are looking for a node from polling.
func (c *conn) announceReady(set *settings, ended <-chan struct{}) {
	for !set.Ready || set.Behind {
		select {
		case <-set.changed:
			set = c.server.settings.Load()
			c.replyNow()
		case <-ended:
			return
		}
	}
}

func (c *conn) take(batch *wire.Batch) error {
	s, it := c.server, &c.item
	set, arrived := s.settings.Load(), c.arrived()
	view := s.cfg.Clock.ConfirmedView(c.distance, arrived)
	ping, prompt := !batch.More(), batch.Prompt || set.eager
	c.paced = !prompt
	s.batches.Add(1)
	for batch.More() {
		if err := batch.Next(it); err != nil {
			return err
		}
		l, err := c.laneOf(it)
		if err != nil {
			return err
		}
		if l == nil || !l.admit() {
			continue
		}
		f := &it.Frame
		f.Stream, f.Measured = l.stream, l.gauge.Measure(view, &it.Evidence, batch.Sent-it.Origin, refclock.Trip{Left: batch.Sent + batch.Lead, Arrived: arrived})
		// The detector holds a coarse frame until the process has seen it acknowledged.
		prompt = s.count(f, set) || prompt
		s.cfg.Sink.Submit(f, time.Duration(max(batch.Sent-it.Origin-it.Evidence.Span, 0)), l)
	}
	if c.schedule(prompt, trip{batch.Sent, arrived}) || ping {
		c.replyNow()
	}
	return nil
}

// count adds a frame to the statistics, and reports whether its bounds are coarse.
func (s *Server) count(f *event.Frame, set *settings) (coarse bool) {
	s.frames.Add(1)
	s.events.Add(uint64(f.Count))
	if f.Measured.N == 0 {
		s.unmeasured.Add(1)
	} else if coarse = f.Measured.Bounds[0].Width() > int64(set.Epsilon/2); coarse || f.Measured.Carried() {
		s.coarse.Add(1)
	}
	return coarse
}

// laneOf returns the lane of the item's frame, or nil if there is nothing to save.
func (c *conn) laneOf(it *wire.Item) (*lane, error) {
	switch {
	case it.Closes:
		delete(c.lanes, it.Lane)
	case it.Opens:
		if err := event.CheckName(it.Frame.Process); err != nil {
			return nil, &wire.RejectionError{Reason: err.Error()}
		}
		if len(c.lanes) >= maxLanes {
			return nil, &wire.RejectionError{Reason: "too many processes share this connection"}
		}
		c.lanes[it.Lane] = &lane{conn: c, id: it.Lane, stream: it.Frame.Stream}
	}
	return c.lanes[it.Lane], nil
}

// admit counts a frame as under way, unless an earlier one was refused.
func (l *lane) admit() bool {
	l.conn.mu.Lock()
	defer l.conn.mu.Unlock()
	if l.refusal != nil {
		return false
	}
	if l.unsettled++; l.unsettled > 1 {
		l.conn.server.overruns.Add(1)
	}
	l.conn.submitted++
	return true
}
