package shard

import (
	"slices"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// lookedAtOnce is how many processes' old events are decoded between two entries, for a question about the past.
const lookedAtOnce = 8

// sought is a process, with a position near each end of a period.
type sought struct {
	process  string
	from, to uint64
}

// lookBack looks at each process, after searching for a period without the lock. It calls pace in between, and ends with its error.
func lookBack[Seen any](m *Machine, processes []string, p past.Period, pace func() error, look func(*detect.Detector, sought) Seen) (seen []Seen, _ error) {
	for some := range slices.Chunk(processes, lookedAtOnce) {
		if err := pace(); err != nil {
			return nil, err
		}
		seen = append(seen, recallEach(m, m.seek(some, p), look)...)
	}
	err := history.ErrClosed
	m.inspect(func(d *detect.Detector) { err = d.Err() })
	return seen, err
}

func (m *Machine) seek(processes []string, p past.Period) []sought {
	searches, found := make([]history.Search, len(processes)), make([]sought, len(processes))
	m.inspect(func(d *detect.Detector) {
		for i, name := range processes {
			if info, kept := d.Process(name); kept && !p.Empty() {
				searches[i] = m.history.Search(info.ID)
			}
		}
	})
	for i, name := range processes {
		from := searches[i].Near(p.From, track.LabelBefore)
		found[i] = sought{name, from, from}
		if p.Length() > 1 {
			found[i].to = searches[i].Near(p.To, track.LabelBefore)
		}
	}
	return found
}

// Lives says when each process has events. Here and below, pace is as in bytime.Scope.
func (m *Machine) Lives(processes []string, pace func() error) ([]past.Process, error) {
	return lookBack(m, processes, past.Period{}, pace, func(d *detect.Detector, s sought) past.Process { return d.Describe(s.process) })
}

// StatesAt finds each process's state at an instant.
func (m *Machine) StatesAt(processes []string, at int64, pace func() error) ([]past.State, error) {
	return lookBack(m, processes, past.Instant(at), pace, func(d *detect.Detector, s sought) past.State { return d.StateAt(s.process, at, s.from) })
}

// Plan finds the events of a selection, whose processes must be names.
func (m *Machine) Plan(of past.Selection, pace func() error) (plan past.Plan, _ error) {
	parts, err := lookBack(m, of.Processes, of.Period, pace, func(d *detect.Detector, s sought) past.Plan {
		excerpt, holes := d.Excerpt(s.process, of, s.from, s.to)
		return past.Plan{Excerpts: []past.Excerpt{excerpt}, Holes: holes}
	})
	for _, part := range parts {
		plan.Include(part)
	}
	return plan, err
}
