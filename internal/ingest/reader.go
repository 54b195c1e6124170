package ingest

import (
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/clock/socktime"
)

const (
	// coresPerReader leaves most cores to the detector.
	coresPerReader = 4
	// Clients flush together, and their burst should make one entry. It is over when all have
	// been heard, when nothing has come for a quietShare of the flush interval, or at the latest
	// after a burstShare of it or longestBurst. Meanwhile the sockets are read every readEvery.
	quietShare, burstShare = 8, 2
	longestBurst           = 10 * time.Millisecond
	readEvery              = 100 * time.Microsecond
	// Replies that nobody waits for go out after this percentage of the flush interval. Sooner, they would
	// hold up the burst and its commit, on the cores and on the wire, and acknowledge less.
	replyAfter = 70
)

// reader reads many connections on one goroutine.
type reader struct {
	server *Server
	poller socktime.Poller
	// clients counts the connections that it has adopted and that are open.
	clients atomic.Int64

	// flush is that of the newest batch which was sent in step, and heard counts its batches.
	flush uint32
	heard int64
	// paced says that some sender in the burst is in no hurry.
	paced bool
	// owed lists the connections that are due a reply now, and owedLater after the burst.
	owed, owedLater []*conn
}

// newReaders returns none on a system that has no poller.
func newReaders(s *Server) (readers []*reader) {
	for range (workerpool.Cores() + coresPerReader - 1) / coresPerReader {
		if poller, err := socktime.NewPoller(); err == nil {
			readers = append(readers, &reader{server: s, poller: poller})
		}
	}
	return readers
}

// adopt gives c to a reader until release is called. socket is nil if c must read for itself.
func (s *Server) adopt(c *conn, nc net.Conn) (socket socktime.Socket, release func()) {
	if len(s.readers) == 0 {
		return nil, nil
	}
	r := s.readers[s.adopted.Add(1)%uint64(len(s.readers))]
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.socket = r.poller.Adopt(nc, func() { r.visit(c) }); c.socket != nil {
		r.clients.Add(1)
	}
	return c.socket, func() { r.clients.Add(-1) }
}

func (r *reader) run() {
	defer r.poller.Close()
	for r.poller.Wait() {
		r.readBurst()
		// Whoever the frames have woken goes first.
		runtime.Gosched()
	}
}

func (r *reader) readBurst() {
	sink, gathers := r.server.cfg.Sink.(Gatherer)
	if gathers {
		sink.Gather()
	}
	every, began := r.server.settings.Load().FlushEvery, socktime.Now()
	r.pollUntilQuiet(every, began)
	if gathers && r.paced {
		sink.Gathered(r.flush)
	} else if gathers {
		sink.Gathered(0)
	}
	if owed := r.owedLater; len(owed) > 0 {
		r.owedLater = make([]*conn, 0, len(owed))
		time.AfterFunc(every*replyAfter/100-time.Duration(socktime.Now()-began), func() { replyToAll(owed) })
	}
}

func (r *reader) pollUntilQuiet(every time.Duration, began int64) {
	if r.paced = false; r.heard >= r.clients.Load() {
		r.heard = 0
	}
	longest := min(every/burstShare, longestBurst)
	quiet := min(every/quietShare, longest/4)
	for heardAt, polled := began, began; ; polled = socktime.Now() {
		news := r.poller.Poll() > 0
		if owed := r.owed; len(owed) > 0 {
			r.owed = nil
			go replyToAll(owed)
			// The runtime keeps the newest goroutine from other cores for a while.
			go func() {}()
		}
		now := socktime.Now()
		if news {
			heardAt = now
		}
		if !r.paced || r.heard >= r.clients.Load() || now-began >= int64(longest) || now-heardAt >= int64(quiet) {
			return
		}
		r.poller.Nap(readEvery - time.Duration(now-polled))
	}
}

func replyToAll(owed []*conn) {
	for _, c := range owed {
		c.replyNow()
	}
}

func (r *reader) visit(c *conn) {
	if c.away.Load() {
		return
	}
	if c.stuck() {
		r.owed = append(r.owed, c)
	}
	if err := c.read(r); !errors.Is(err, socktime.ErrDrained) {
		c.away.Store(true)
		c.handed <- err
	} else if at := c.arrived(); at-c.heardAt >= int64(replyEvery) {
		// Part of a batch has come. Its sender must not take a slow link for a silent node.
		c.heardAt = at
		r.owed = append(r.owed, c)
	}
}

// took notes that c's batch was taken, and whether a reply is due.
func (r *reader) took(c *conn, reply bool) {
	b, owed := &c.batch, &r.owed
	if b.Flush != 0 && b.Flush != r.flush {
		r.flush, r.heard = b.Flush, 0
	}
	r.heard++
	if !b.Prompt {
		r.paced = true
	}
	if !b.Prompt && b.Flush != 0 {
		owed = &r.owedLater
	}
	if reply && (len(*owed) == 0 || (*owed)[len(*owed)-1] != c) {
		*owed = append(*owed, c)
	}
}
