// Package ferry copies saved frames from a process's home shard into the logs of
// other shards that need them for their predicates, and brings those the answers to
// their questions about relays. Each shard thus stays a pure function of its own log.
//
// The importing leader pulls. It says how far it has each process, reads the rest
// from the home shard's history, and is then sent frames as they are applied
// there. All of that lives in memory: after any failure a new session starts
// from what the importer's log holds.
//
// The copy of a process that only older rules name may skip ahead, but never past the
// time that is still undecided. The fifth release's shards copy their relays that way.
package ferry

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const (
	// PollWait is the longest that a request waits for a frame.
	PollWait = 100 * time.Millisecond
	// historyBytes bounds what one reply reads from history. Rounds do not overlap,
	// so it must cover what a home shard saves while a busy importer commits one.
	historyBytes = 4 << 20
	// entryBytes is the size at which history goes on in another entry. A replica saves nothing while it applies one,
	// and if that takes long its clients and the shards that copy from it leave for another.
	entryBytes = 256 << 10
	// Each round has roundEntries numbers for its entries, which is more than it can fill.
	roundEntries = 4 * tapBytes / entryBytes
	// New frames share their entry with history while they take less than this fraction of its room.
	sharedShare = 8
	// readFor bounds the time that it takes, since a process with nothing to send takes no room.
	readFor = quickReply * 3 / 4
	// readTogether is how many processes' histories are read at once.
	readTogether = 128
	// readBytes bounds their chunks, but for the last. One alone can be larger than a reply.
	readBytes = 8 * historyBytes
	// tapBytes bounds the frames that wait for a request. Beyond it the session ends.
	tapBytes = 8 << 20
	// tapIdle ends a session whose importer has gone.
	tapIdle = 5 * time.Second
)

// ErrNoSession asks the importer to start again.
var ErrNoSession = errors.New("the copying session has ended")

// Request asks a home shard for frames.
type Request struct {
	// For is the importing shard. Session is drawn at random, and Round counts
	// its requests from 0.
	For            int
	Session, Round uint64
	// Tap is that of the last reply.
	Tap uint64
	// Shards is how many the importer knows of. The two must agree on who lives where.
	Shards int
	// Once asks only for history, with no session to follow.
	Once bool
	// Fresh asks for all that was saved before the request, without waiting for more.
	Fresh bool
	// Room bounds the history in the reply, if it is not 0.
	Room int
	// Behind lists the processes to read from history. The first round adds
	// those that the importer's predicates need and that it has never seen.
	Behind    map[string]Place
	Undecided Undecided
	// Stop lists the relays that are no longer wanted.
	Stop []string
	// Uncopied is how long ago the importer last had all that it needs.
	Uncopied time.Duration
	// Leads says that its judge reads the memos that have a clock's leads, as the sixth release's does not.
	Leads bool

	// rules is the version that the last reply went by, and call the last that the session has carried.
	rules, call uint64
}

// Undecided is the earliest time at which the importer may need a relay's event.
type Undecided struct {
	From int64
	// Sure says that no predicate can begin, later on, at an earlier time.
	Sure bool
}

// Place says how far the importer has a process. The zero Place has nothing.
type Place struct {
	Last Mark
	// Sealed says that the importer has ended Last's incarnation, perhaps only
	// because the copies fell silent.
	Sealed bool
	// Relay says that no present or pending rule names the process, so that
	// the copy may skip ahead: to shortly before Wanted, or before the end.
	Relay  bool
	Wanted Mark
	// Need says from when any other process is wanted, if not whole. Undated says
	// that the importer can tell, if the home lists the process as Behind.
	Need    *copying.Need
	Undated bool
	// Print, if set, is that of Last. follows says that it need not be, since this session has brought Last.
	Print   *copying.Print
	follows bool
	// leads is the request's.
	leads bool
}

// Mark names one event of a process, or none.
type Mark struct{ Incarnation, Seq uint64 }

func (m Mark) of(process string) event.Stamp {
	return event.Stamp{Stream: event.Stream{Process: process, Incarnation: m.Incarnation}, Seq: m.Seq}
}

func (m Mark) before(other Mark) bool {
	return m.Incarnation < other.Incarnation || m.Incarnation == other.Incarnation && m.Seq < other.Seq
}

// Reply holds entries to commit in order, before the next request.
type Reply struct {
	Entries [][]byte
	// Behind lists the processes that have more history.
	Behind []string
	// Tap tells apart the replicas that a session's first request reached. Only the
	// one whose reply was heard knows what the importer has.
	Tap uint64
	// Rules is the version by which the home chose the processes.
	Rules uint64
}

// Exporter is the home shard's side. It is safe for concurrent use.
type Exporter struct {
	shard int

	mu   sync.Mutex
	taps map[uint64]*tap
}

// tap gathers one session's frames as they are applied.
type tap struct {
	id       uint64
	importer int
	layout   *placement.Layout
	// live says whether each process's new frames are gathered.
	live map[string]bool
	// awaited holds the processes whose copies are in doubt, and stirred those of them that have since saved more.
	awaited map[string]bool
	stirred []string
	next    entry.ID
	builder entry.Builder
	frames  int
	asked   time.Time
	wake    chan struct{}
}

// NewExporter returns the exporter of one replica of a shard.
func NewExporter(shard int) *Exporter { return &Exporter{shard: shard, taps: map[uint64]*tap{}} }

// Applied must see every entry of the shard.
func (e *Exporter) Applied(o *shard.Outcome) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for session, t := range e.taps {
		for i := range o.Results {
			switch f := &o.Frames[i].Frame; {
			case o.Results[i].Status != admission.Saved:
			case t.awaited[f.Process]:
				delete(t.awaited, f.Process)
				t.stirred = append(t.stirred, f.Process)
			case e.gathers(t, f.Process, o.Results[i].Pos):
				t.builder.Frame(f, 0, nil)
				t.frames++
			}
		}
		for _, process := range o.Forgotten {
			// A relay stays until its importer stops it, since it may restart meanwhile.
			if !t.live[process] || e.owes(t.layout, t.importer, process) {
				delete(t.live, process)
				delete(t.awaited, process)
			}
		}
		if t.builder.Len() > tapBytes || time.Since(t.asked) > tapIdle {
			delete(e.taps, session)
		}
		if t.frames+len(t.stirred) > 0 {
			select {
			case t.wake <- struct{}{}:
			default:
			}
		}
	}
}

// Reset ends every session, for when the replica may have skipped entries.
func (e *Exporter) Reset() {
	e.mu.Lock()
	defer e.mu.Unlock()
	clear(e.taps)
}

// Queued is the bytes that wait for importers.
func (e *Exporter) Queued() (bytes int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, t := range e.taps {
		bytes += t.builder.Len()
	}
	return bytes
}

func (e *Exporter) gathers(t *tap, process string, pos uint64) bool {
	live, known := t.live[process]
	if !known && pos == 0 && e.owes(t.layout, t.importer, process) {
		live, t.live[process] = true, true
	}
	return live
}

func (e *Exporter) owes(layout *placement.Layout, importer int, process string) bool {
	return layout.Home(process) == e.shard && layout.Copies(importer, process)
}

// Serve answers a request from the machine's history and the frames it applies.
func (e *Exporter) Serve(ctx context.Context, m *shard.Machine, layout *placement.Layout, q Request) (Reply, error) {
	t, err := e.find(layout, q)
	if err != nil {
		return Reply{}, err
	}
	behind := map[string]Place{}
	if q.Round == 0 {
		for _, process := range m.Processes() {
			if e.owes(layout, q.For, process) {
				behind[process] = Place{Undated: true}
			}
		}
	}
	for process, place := range q.Behind {
		place.Relay = place.Relay && !layout.Copies(q.For, process)
		behind[process] = place
	}
	if len(behind) == 0 && q.Round > 0 && !q.Once && !q.Fresh {
		select {
		case <-t.wake:
		case <-time.After(PollWait):
		case <-ctx.Done():
		}
	}
	return e.reply(m, t, q, behind)
}

// find returns the session's tap. One made for other rules is no longer good.
func (e *Exporter) find(layout *placement.Layout, q Request) (*tap, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	t := e.taps[q.Session]
	if q.Round == 0 || q.Once {
		t = &tap{id: rand.Uint64(), importer: q.For, layout: layout, live: map[string]bool{}, awaited: map[string]bool{}, wake: make(chan struct{}, 1)}
		t.next = entry.ID{Origin: q.Session, Number: roundEntries * q.Round}
		t.builder.StartCopies(t.next)
		if !q.Once {
			e.taps[q.Session] = t
		}
	} else if t == nil || t.id != q.Tap || t.layout != layout || t.next.Number != roundEntries*q.Round {
		return nil, ErrNoSession
	}
	t.asked = time.Now()
	return t, nil
}

// reply takes the tap's frames, and follows them with history. They share an entry
// unless the first are many, since a second commit would hold up the next round.
func (e *Exporter) reply(m *shard.Machine, t *tap, q Request, behind map[string]Place) (reply Reply, err error) {
	reply.Tap, reply.Rules = t.id, t.layout.Version
	past := pastEntries{exporter: e, machine: m, tap: t, room: min(cmp.Or(q.Room, historyBytes), historyBytes), until: time.Now().Add(readFor)}
	e.mu.Lock()
	past.id = t.next
	if len(behind) > 0 && t.builder.Len() < past.room/sharedShare {
		past.entries, t.builder = []*pastEntry{{t.builder, t.frames}}, entry.Builder{}
	} else if t.frames > 0 {
		reply.Entries = append(reply.Entries, t.builder.Bytes())
	}
	for process, place := range behind {
		place.leads = q.Leads
		behind[process], t.live[process] = place, false
		delete(t.awaited, process)
	}
	past.behind, t.stirred = t.stirred, nil
	for _, process := range q.Stop {
		if !e.owes(t.layout, q.For, process) {
			delete(t.live, process)
			delete(t.awaited, process)
		}
	}
	t.next.Number += roundEntries
	t.builder.StartCopies(t.next)
	t.frames = 0
	select {
	case <-t.wake:
	default:
	}
	e.mu.Unlock()

	for group := range slices.Chunk(slices.Sorted(maps.Keys(behind)), readTogether) {
		if err := past.add(group, behind, q.Undecided); err != nil {
			return Reply{}, err
		}
	}
	past.addLosses(q)
	reply.Behind = past.behind
	for _, built := range past.entries {
		if built.items > 0 {
			reply.Entries = append(reply.Entries, built.Bytes())
		}
	}
	return reply, nil
}
