package ingest

import (
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/skewmon/skewmon/internal/arrival"
	"github.com/skewmon/skewmon/internal/crew"
)

const (
	// coresPerReader leaves most cores to the detector.
	coresPerReader = 3
	// Clients flush together. Their burst is over when nothing has come for
	// burstGap, and no frame waits longer than longestBurst for that.
	burstGap     = 100 * time.Microsecond
	longestBurst = time.Millisecond
)

// reader reads many connections on one goroutine.
type reader struct {
	server *Server
	poller arrival.Poller
	// paced says that the burst has a batch whose sender is in no hurry.
	paced bool
	// owed lists the connections that get a reply once the burst is on its way.
	owed []*conn
}

// newReaders returns none on a system that has no poller.
func newReaders(s *Server) (readers []*reader) {
	for range (crew.Cores() + coresPerReader - 1) / coresPerReader {
		if poller, err := arrival.NewPoller(); err == nil {
			readers = append(readers, &reader{server: s, poller: poller})
		}
	}
	return readers
}

// adopt gives c to a reader, or returns nil if c must read for itself.
func (s *Server) adopt(c *conn, nc net.Conn) arrival.Socket {
	if len(s.readers) == 0 {
		return nil
	}
	r := s.readers[s.adopted.Add(1)%uint64(len(s.readers))]
	c.mu.Lock()
	defer c.mu.Unlock()
	c.socket = r.poller.Adopt(nc, func() { r.visit(c) })
	return c.socket
}

func (r *reader) run() {
	defer r.poller.Close()
	for r.poller.Wait() {
		r.readBurst()
		// Whoever the frames have woken goes first.
		runtime.Gosched()
		for _, c := range r.owed {
			c.replyNow()
		}
		clear(r.owed)
		r.owed = r.owed[:0]
	}
}

func (r *reader) readBurst() {
	if sink, ok := r.server.cfg.Sink.(Gatherer); ok {
		sink.Gather(true)
		defer sink.Gather(false)
	}
	r.paced = false
	for polled, end := arrival.Now(), arrival.Now()+int64(longestBurst); r.poller.Poll() > 0 && r.paced; polled = arrival.Now() {
		now := arrival.Now()
		if now >= end {
			return
		}
		r.poller.Nap(burstGap - time.Duration(now-polled))
	}
}

func (r *reader) visit(c *conn) {
	if c.away.Load() {
		return
	}
	if c.stuck() {
		r.owed = append(r.owed, c)
	}
	if err := c.read(r); !errors.Is(err, arrival.ErrDrained) {
		c.away.Store(true)
		c.handed <- err
	}
}

// took notes that c's batch was taken, and whether a reply is due.
func (r *reader) took(c *conn, reply bool) {
	if r.paced = r.paced || !c.batch.Prompt; reply && (len(r.owed) == 0 || r.owed[len(r.owed)-1] != c) {
		r.owed = append(r.owed, c)
	}
}
