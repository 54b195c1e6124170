package shard

import (
	"cmp"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/pages"
)

// mostReads bounds the tries of a question whose chunks expire or move while it reads them.
const mostReads = 4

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

// snapshots takes the lock once, since a busy shard holds it for many milliseconds at a time. A process with no events has no History.
func (m *Machine) snapshots(processes ...string) ([]pages.Process, error) {
	all, err := make([]pages.Process, len(processes)), history.ErrClosed
	m.lookAtCore(func(j *coreJudge) {
		err = nil
		for i, name := range processes {
			if s := j.senders.Find(name); s != nil {
				all[i] = pages.Process{
					Name: name, History: m.history.Snapshot(s.Info().ID), Info: s.Info(), Marks: s.Marks.Clone(), Newest: s.Newest,
					Forgotten: j.senders.ForgottenUntil(name), Epsilon: int64(j.newest.Epsilon),
				}
			}
		}
	})
	return all, err
}

// readPages sets an answer from a process's snapshot, or from a newer one if that has gone stale. It leaves it if there are no events.
func readPages[Answer any](m *Machine, p *pages.Process, answer *Answer, ask func(*pages.Reader) Answer) error {
	for try := 1; p.History != nil; try++ {
		r := pages.NewReader(*p)
		found := ask(r)
		if r.Err() == nil {
			*answer = found
		}
		if r.Err() == nil || try == mostReads {
			return r.Err()
		}
		newer, err := m.snapshots(p.Name)
		if err != nil {
			return err
		}
		p = &newer[0]
	}
	return nil
}

// readOne gives the zero answer for a process that has no events, or a shard that has no rules yet.
func readOne[Answer any](m *Machine, process string, ask func(*pages.Reader) Answer) (answer Answer, err error) {
	all, _ := m.snapshots(process)
	err = readPages(m, &all[0], &answer, ask)
	return answer, err
}

// readEach asks about each process in turn. One that has been forgotten meanwhile gets the answer that none gives.
func readEach[Answer any](m *Machine, processes []string, pace Pace, none func(string) Answer, ask func(*pages.Reader) Answer) ([]Answer, error) {
	all, err := m.snapshots(processes...)
	answers := make([]Answer, len(processes))
	for i := 0; i < len(all) && err == nil; i++ {
		answers[i] = none(processes[i])
		rest := pace()
		err = cmp.Or(readPages(m, &all[i], &answers[i], ask), rest())
	}
	return answers, err
}

// Lives says when each process has events.
func (m *Machine) Lives(processes []string, pace Pace) ([]past.Process, error) {
	return readEach(m, processes, pace, func(name string) past.Process { return past.Process{Name: name} }, (*pages.Reader).Describe)
}

// StatesAt finds each process's state at an instant.
func (m *Machine) StatesAt(processes []string, at int64, pace Pace) ([]past.State, error) {
	expired := func(name string) past.State { return past.State{Process: name, Doubt: past.Expired} }
	return readEach(m, processes, pace, expired, func(r *pages.Reader) past.State { return r.StateAt(at) })
}

// Plan finds the events of a selection, whose processes must be names.
func (m *Machine) Plan(of past.Selection, pace Pace) (plan past.Plan, _ error) {
	parts, err := m.plans(of, pace)
	for _, part := range parts {
		plan.Include(part)
	}
	return plan, err
}

func (m *Machine) plans(of past.Selection, pace Pace) ([]past.Plan, error) {
	empty := func(name string) past.Plan { return past.Plan{Excerpts: []past.Excerpt{{Process: name}}} }
	return readEach(m, of.Processes, pace, empty, func(r *pages.Reader) past.Plan {
		excerpt, holes := r.Excerpt(of)
		return past.Plan{Excerpts: []past.Excerpt{excerpt}, Holes: holes}
	})
}

// Place finds a process's last event at or before a time, as verdicts give it, or
// else its oldest. It is the zero Place if the process has no events.
func (m *Machine) Place(process string, label int64) (past.Place, error) {
	return readOne(m, process, func(r *pages.Reader) past.Place { return r.Place(label) })
}

// Ending finds the end of the interval that an event opened.
func (m *Machine) Ending(stream event.Stream, seq uint64) (past.Ending, error) {
	pos, saved := m.Position(stream, seq)
	if !saved {
		return past.Ending{}, nil
	}
	return readOne(m, stream.Process, func(r *pages.Reader) past.Ending { return r.Ending(stream, seq, pos) })
}

// Marks lists what an export of a process's events from a position on must show beside them.
func (m *Machine) Marks(process string, pos uint64) ([]past.Mark, error) {
	return readOne(m, process, func(r *pages.Reader) []past.Mark { return r.MarksFrom(pos) })
}
