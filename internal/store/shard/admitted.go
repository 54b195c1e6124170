package shard

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Whether a frame is saved may turn on the judge: on whom it has given up, whom it has forgotten, and whether a rule
// has room. So the leader's ticks record its refusals, and a sender hears of one only once it is recorded. A later
// judge that rehearses the log refuses just those frames, and saves the rest.
//
// The date of a change of rules turns on how far the judge had decided, so the ticks record that too. So they do
// a seal for want of room, which turns on what the judge still needed.

// mostRefusals is how many a tick records before it leaves later entries to the next.
const mostRefusals = 1 << 14

// refuses reports whether a result rests on more than the frames saved so far.
func refuses(r admission.Result) bool {
	return r.Status == admission.Sealed || r.Status == admission.Malformed || r.Status == admission.Stale
}

// noteRefusals follows each entry that the machine has judged. A copy is no sender's, and is fetched again if it is missing.
func (m *Machine) noteRefusals() {
	s, out := &m.succession, &m.outcome
	s.mu.Lock()
	defer s.mu.Unlock()
	for frame := range out.Results {
		if refuses(out.Results[frame]) && !m.decoder.Copies {
			s.unrecorded, out.Refuses = append(s.unrecorded, entry.Refusal{Index: out.Index, Frame: frame}), true
		}
	}
	s.From, out.Recorded, out.Unrecorded = out.Index, s.recorded, len(s.unrecorded) > 0 || len(s.floors)+len(s.seals) > 0
}

// Admitted returns the item that a leader's next tick should begin with.
func (m *Machine) Admitted() entry.Admitted {
	s := &m.succession
	s.mu.Lock()
	defer s.mu.Unlock()
	through := s.From
	if len(s.unrecorded) > mostRefusals {
		through = s.unrecorded[mostRefusals].Index
	}
	if len(s.seals) > mostRefusals {
		through = min(through, s.seals[mostRefusals].Index)
	}
	return entry.Admitted{
		Judge: m.config.Judge.Version, Through: through, Refused: slices.Clone(s.unrecorded[:s.countThrough(through)]),
		Floors: slices.DeleteFunc(slices.Clone(s.floors), func(f entry.Floor) bool { return f.Index > through }),
		Seals:  slices.DeleteFunc(slices.Clone(s.seals), func(seal entry.Seal) bool { return seal.Index > through }),
	}
}

func (s *succession) countThrough(index uint64) int {
	later := slices.IndexFunc(s.unrecorded, func(r entry.Refusal) bool { return r.Index > index })
	if later < 0 {
		return len(s.unrecorded)
	}
	return later
}

func (s *succession) record(through uint64) {
	s.change(func() {
		s.recorded, s.unrecorded = max(s.recorded, through), s.unrecorded[s.countThrough(through):]
		s.floors = slices.DeleteFunc(s.floors, func(f entry.Floor) bool { return f.Index <= through })
		s.seals = slices.DeleteFunc(s.seals, func(seal entry.Seal) bool { return seal.Index <= through })
	})
}

func (m *Machine) noteSeal(process string, until int64) {
	s := &m.succession
	s.change(func() { s.seals = append(s.seals, entry.Seal{Index: m.outcome.Index, Process: process, Until: until}) })
}

// floorOfChange returns how far the judge in charge had decided at the present entry. If the log does not say, it is the machine's own floor.
func (m *Machine) floorOfChange() (floor int64, exact bool) {
	if m.rehearsal != nil {
		if floor, exact = m.rehearsal.dated[m.outcome.Index]; !exact {
			floor = m.floor()
		}
		return floor, exact
	}
	floor, s := m.floor(), &m.succession
	s.change(func() { s.floors = append(s.floors, entry.Floor{Index: m.outcome.Index, Label: floor}) })
	return floor, true
}

// numberStreams gives out handles. Each frame that could be its stream's first takes a number, saved or
// not, so that what a handle means follows from the log alone, whatever the judge.
func (m *Machine) numberStreams(frames []entry.Frame, results []admission.Result) {
	for i := range frames {
		f := &frames[i]
		if f.Handle != 0 || f.Seq != 1 && f.Memo == nil {
			continue
		}
		// The judge in charge may have forgotten a stream that a rehearsal still has, and numbered it again.
		if known := m.streams.Handle(f.Stream) != 0; known && m.rehearsal != nil || !known && results[i].Status == admission.Saved {
			m.streams.Add(f.Stream)
			m.retention.logged += streamOverhead
		} else {
			m.streams.Skip()
		}
	}
}

// IsRecorded reports whether a later judge can tell from the log what this one made of an entry.
func (m *Machine) IsRecorded(index uint64) bool {
	s := &m.succession
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recorded >= index
}
