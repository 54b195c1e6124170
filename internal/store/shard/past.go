package shard

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// A busy shard holds its lock for many milliseconds at a time, so a question about many processes must take it seldom.
// To decode a chunk for each of lookedAtOnce takes about a millisecond.
const lookedAtOnce = 64

// Pace is called before a short spell of work, and what it returns after. An error ends the work.
type Pace func() (rest func() error)

// Kept is a process's history as it was at one entry. Its Snapshot is nil if it has no events here.
type Kept struct {
	*history.Snapshot
	admission.Info
	// Pos is the position that was asked for. Saved is false if that was by a seq which is not saved.
	Pos   uint64
	Saved bool
}

// Kept returns the history for each ask.
func (m *Machine) Kept(asks []past.Ask) []Kept {
	all := make([]Kept, len(asks))
	m.look(func() {
		for i, ask := range asks {
			info, has := m.senders.Process(ask.Process)
			all[i] = Kept{Info: info, Pos: ask.Pos, Saved: true}
			if has {
				all[i].Snapshot = m.history.Snapshot(info.ID)
			}
			if ask.Seq != 0 {
				all[i].Pos, all[i].Saved = m.senders.Position(event.Stream{Process: ask.Process, Incarnation: ask.Incarnation}, ask.Seq)
			}
		}
	})
	return all
}

// sought is a process, with a position near each end of a period.
type sought struct {
	process  string
	from, to uint64
}

// lookBack looks at each process, after reading its chunks at the ends of a period without the lock.
func lookBack[Seen any](m *Machine, processes []string, p past.Period, pace Pace, look func(*detect.Detector, sought) Seen) ([]Seen, error) {
	asks, found := make([]past.Ask, len(processes)), make([]sought, len(processes))
	for i, name := range processes {
		asks[i].Process, found[i].process = name, name
	}
	kept, seen := m.Kept(asks), make([]Seen, 0, len(processes))
	for from := 0; from < len(processes); from += lookedAtOnce {
		r, end := &recollection{chunks: map[uint32][]*recalled{}}, min(from+lookedAtOnce, len(processes))
		for i := from; i < end; i++ {
			rest := pace()
			found[i].from = r.readNear(&kept[i], p.From)
			if p.Length() > 1 && p.To < past.Latest {
				found[i].to = r.readNear(&kept[i], p.To)
			}
			if err := rest(); err != nil {
				return nil, err
			}
		}
		seen = append(seen, recallEachWith(m, r, found[from:end], look)...)
	}
	err := history.ErrClosed
	m.inspect(func(d *detect.Detector) { err = d.Err() })
	return seen, err
}

// readNear reads the chunk that likely holds a time, and returns a position in it. If that fails, the look asks for it again.
func (r *recollection) readNear(k *Kept, time int64) (pos uint64) {
	if k.Snapshot == nil {
		return 0
	}
	pos = k.Near(time, track.LabelBefore)
	lookup := k.Locate(pos)
	chunk, err := lookup.Read()
	if err == nil {
		r.chunks[k.ID] = append(r.chunks[k.ID], &recalled{pos, lookup, chunk})
	}
	return pos
}

// Joining is a process's chunk with which a copy begins.
type Joining struct {
	Process string
	*past.Chunk
}

// Handoffs is Handoff for each chunk's memo.
func (m *Machine) Handoffs(chunks []Joining) [][]byte {
	return recallEach(m, chunks, func(d *detect.Detector, c Joining) []byte { return d.Handoff(c.Process, c.Pos, c.Memo) })
}

// Convictions returns those that held at a time, for the processes that have any.
func (m *Machine) Convictions(processes []string, at int64) map[string][]event.Shown {
	all := map[string][]event.Shown{}
	m.inspect(func(d *detect.Detector) {
		for _, name := range processes {
			if shown := d.Convictions(name, at); shown != nil {
				all[name] = shown
			}
		}
	})
	return all
}

// Lives says when each process has events.
func (m *Machine) Lives(processes []string, pace Pace) ([]past.Process, error) {
	return lookBack(m, processes, past.Always, pace, func(d *detect.Detector, s sought) past.Process { return d.Describe(s.process) })
}

// StatesAt finds each process's state at an instant.
func (m *Machine) StatesAt(processes []string, at int64, pace Pace) ([]past.State, error) {
	return lookBack(m, processes, past.Instant(at), pace, func(d *detect.Detector, s sought) past.State { return d.StateAt(s.process, at, s.from) })
}

// Plan finds the events of a selection, whose processes must be names.
func (m *Machine) Plan(of past.Selection, pace Pace) (plan past.Plan, _ error) {
	parts, err := lookBack(m, of.Processes, of.Period, pace, func(d *detect.Detector, s sought) past.Plan {
		excerpt, holes := d.Excerpt(s.process, of, s.from, s.to)
		return past.Plan{Excerpts: []past.Excerpt{excerpt}, Holes: holes}
	})
	for _, part := range parts {
		plan.Include(part)
	}
	return plan, err
}
