package shard

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/memos"
)

// A busy shard holds its lock for many milliseconds at a time, so a question about many processes must take it seldom.
// To decode a chunk for each of lookedAtOnce takes about a millisecond.
const lookedAtOnce = 64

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
	pos = k.Near(time, memos.LabelBefore)
	lookup := k.Locate(pos)
	chunk, err := lookup.Read()
	if err == nil {
		r.chunks[k.ID] = append(r.chunks[k.ID], &recalled{pos, lookup, chunk})
	}
	return pos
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

func (m *Machine) oldLives(processes []string, pace Pace) ([]past.Process, error) {
	return lookBack(m, processes, past.Always, pace, func(d *detect.Detector, s sought) past.Process { return d.Describe(s.process) })
}

func (m *Machine) oldStatesAt(processes []string, at int64, pace Pace) ([]past.State, error) {
	return lookBack(m, processes, past.Instant(at), pace, func(d *detect.Detector, s sought) past.State { return d.StateAt(s.process, at, s.from) })
}

func (m *Machine) oldPlans(of past.Selection, pace Pace) ([]past.Plan, error) {
	return lookBack(m, of.Processes, of.Period, pace, func(d *detect.Detector, s sought) past.Plan {
		excerpt, holes := d.Excerpt(s.process, of, s.from, s.to)
		return past.Plan{Excerpts: []past.Excerpt{excerpt}, Holes: holes}
	})
}

// onOldJudge reports whether the past is read through the old judge's tracks.
func (m *Machine) onOldJudge() (is bool) {
	m.inspect(func(*detect.Detector) { is = true })
	return is
}

func (m *Machine) oldPlace(process string, label int64) (place past.Place, err error) {
	m.recall(func(d *detect.Detector) { place, _, err = d.Place(process, label) })
	return place, err
}

func (m *Machine) oldEnding(stream event.Stream, seq uint64) (end past.Ending, err error) {
	m.recall(func(d *detect.Detector) { end, err = d.Ending(stream, seq) })
	return end, err
}

func (m *Machine) oldMarks(process string) (marks []past.Mark) {
	m.recall(func(d *detect.Detector) { marks = d.Marks(process) })
	return marks
}
