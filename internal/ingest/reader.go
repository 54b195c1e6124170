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
	longestBurst           = 5 * time.Millisecond
	readEvery              = 100 * time.Microsecond
)

// reader reads many connections on one goroutine.
type reader struct {
	server *Server
	poller socktime.Poller
	// clients counts the connections that it has adopted and that are open.
	clients atomic.Int64

	// heard counts the burst's batches, and paced says that one's sender is in no hurry.
	heard int64
	paced bool
	// owed lists the connections that are due a reply.
	owed []*conn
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
	if sink, ok := r.server.cfg.Sink.(Gatherer); ok {
		sink.Gather(true)
		defer sink.Gather(false)
	}
	r.heard, r.paced = 0, false
	every := r.server.settings.Load().FlushEvery
	longest := min(every/burstShare, longestBurst)
	quiet := min(every/quietShare, longest/2)
	began := socktime.Now()
	for heardAt, polled := began, began; ; polled = socktime.Now() {
		news := r.poller.Poll() > 0
		r.reply()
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

// reply sends what is owed from another core. While a burst is being read,
// that core has nothing to commit or apply.
func (r *reader) reply() {
	if owed := r.owed; len(owed) > 0 {
		r.owed = make([]*conn, 0, len(owed))
		go func() {
			for _, c := range owed {
				c.replyNow()
			}
		}()
		// The runtime keeps the newest goroutine from other cores for a while.
		go func() {}()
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
	}
}

// took notes that c's batch was taken, and whether a reply is due.
func (r *reader) took(c *conn, reply bool) {
	r.heard++
	if r.paced = r.paced || !c.batch.Prompt; reply && (len(r.owed) == 0 || r.owed[len(r.owed)-1] != c) {
		r.owed = append(r.owed, c)
	}
}
