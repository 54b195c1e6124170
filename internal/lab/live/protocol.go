// Package live runs trials for real: towers in separate processes, talking over
// UDP, reporting through the SDK to a real cluster, and killed or frozen by signal.
//
// An Engine directs one or more hosts. A host keeps one worker for each process
// of towers. Hosts and workers are told only a scenario, a seed and when to start,
// and work out the rest. All that a host can start is its own binary as a worker.
package live

import (
	"net/netip"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// version is that of the calls below, and of the datagrams.
const version = 3

// Session is what a host needs for a whole experiment.
type Session struct {
	Version int
	// Token is an admin token, for a host that has credentials.
	Token   string
	Source  scenario.Source
	Seed    uint64
	Cluster []string
	// Processes are those that this host runs.
	Processes []int
}

// Order starts one run.
type Order struct {
	Trial int
	Rate  float64
	Mode  world.Mode
	// Origin is the start on the engine's clock, and Start the same moment on the
	// host's, in Unix nanoseconds.
	Origin, Start int64
	// Peers holds each process's socket.
	Peers []netip.AddrPort
	// Resume, if not 0, tells a worker to begin at the end of the crash that ends then.
	Resume time.Duration
}

// assignment is the first thing that a worker reads. Orders follow.
type assignment struct {
	Session
	Process     int
	Credentials string
}

// note is what a worker writes: an empty one once it is ready, and then the outcome
// of each run, a little at a time.
type note struct {
	Outcome measure.Record
	// Halted says that the towers have stopped: for their next outage, or else at the end of the run.
	Halted  bool
	Failure string
}

// A datagram is the version, the run's origin, and any number of messages. A stamp
// stays in its binary form, as a string, until a tower learns something from it.

func appendHeader(b []byte, origin int64) []byte {
	return varint.AppendInts(append(b, version), origin)
}

func appendMessage(b []byte, m *world.Message) []byte {
	b = varint.AppendUints(b, uint64(m.Kind), uint64(m.From), uint64(m.To))
	b = varint.AppendUints(varint.AppendInts(b, m.Ticket, int64(m.Asked), int64(m.Sent), int64(m.Due)), uint64(len(m.News)))
	for _, news := range m.News {
		b = varint.AppendInts(b, int64(news.Tower), news.Version)
		for _, v := range news.State {
			b = varint.AppendInts(b, int64(v))
		}
		b = varint.AppendBytes(b, news.Stamp.(string))
	}
	return b
}

// readDatagram returns the messages of a datagram, or none if it is malformed or
// is left over from another run.
func readDatagram(b []byte, origin int64, towers int) (messages []*world.Message) {
	r := varint.NewReader(b)
	if r.Byte() != version || r.Int() != origin {
		return nil
	}
	for r.Len() > 0 {
		kind, from, to := r.Uint(), r.Uint(), r.Uint()
		// Only towers write to the lock service, whose address is their number.
		if kind > uint64(world.Released) || max(from, to) > uint64(towers) || from == to {
			return nil
		}
		m := &world.Message{Kind: world.MessageKind(kind), From: int(from), To: int(to), Ticket: r.Int(), Asked: time.Duration(r.Int())}
		m.Sent, m.Due = time.Duration(r.Int()), time.Duration(r.Int())
		for range r.Count() {
			m.News = append(m.News, readNews(&r))
		}
		messages = append(messages, m)
	}
	if r.Err() != nil {
		return nil
	}
	return messages
}

func readNews(r *varint.Reader) world.News {
	news := world.News{Tower: int(r.Int()), Version: r.Int()}
	for i := range news.State {
		news.State[i] = int32(r.Int())
	}
	news.Stamp = r.Text()
	return news
}
