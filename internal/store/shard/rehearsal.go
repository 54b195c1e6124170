package shard

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/fence"
)

// A rehearsal applies entries of which another judge is in charge, so as to be ready to take over. It publishes nothing, and
// saves no checkpoint. Its verdict log takes the saved batches as they are, while its own verdicts wait behind a fence.
// It saves the frames that the other judge saved: so it forgets nobody, and lets nothing expire. For silences, see rehearsal_silence.go.
//
// Rehearsals from different checkpoints end in different states. So a handover names one. A machine that
// began elsewhere goes on rehearsing, in case the heir dies, until its replica has copied the heir's checkpoint.

// staleAfter is how much of the log's time a rehearsal covers before it asks for a newer checkpoint. That lets old entries go.
const staleAfter = 15 * time.Second

type rehearsal struct {
	// held lists the entries whose refusals are not yet recorded, and refused those that are.
	held    []heldEntry
	refused map[entry.Refusal]bool
	// dated has the recorded floors of changes of rules, by entry.
	dated map[uint64]int64
	// sealed has the recorded seals, by entry.
	sealed map[uint64][]entry.Seal
	// gaveUp has the shard's own streams that it has sealed. former is the version of the judge whose entries it applies.
	gaveUp map[event.Stream]bool
	former int
	// newest is the last entry that has been applied, and began the log's time before the first.
	newest uint64
	began  time.Duration
	// fence has been shown the verdicts up to ordinal fenced, but for the checkpoint's own.
	fence  *fence.Fence
	fenced uint64
	found  fence.Queue
	// lost has the times of the saved events that its judge cannot go back to.
	lost []event.Range
	pace
	shownSeals
}

type heldEntry struct {
	index uint64
	data  []byte
}

func (m *Machine) beginRehearsal() {
	if m.rehearsal != nil {
		return
	}
	m.succession.change(func() { m.succession.Role = Rehearsing })
	m.digests.forget()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.batches.disown()
	_, last := m.verdicts.Bounds()
	m.rehearsal = &rehearsal{
		refused: map[entry.Refusal]bool{}, dated: map[uint64]int64{}, newest: m.succession.From, began: m.retention.now, fence: m.newFence(), fenced: last,
		sealed: m.sealsAsPlanned(), gaveUp: map[event.Stream]bool{}, shownSeals: shownSeals{heard: map[string]hearing{}},
	}
	m.routeVerdicts()
}

// requeue comes before a batch takes the place of the verdicts after an ordinal. Any of the checkpoint's own are in the
// judge's past, and must not be lost. They stay on disk until then, since a shard that had stopped may have gigabytes.
func (m *Machine) requeue(after uint64) error {
	r := m.rehearsal
	if r == nil || r.fenced <= after {
		return nil
	}
	var all fence.Queue
	err := m.verdicts.Each(after, r.fenced, all.Add, all.AddGroup)
	r.found.Drain(all.Add, all.AddGroup)
	r.found, r.fenced = all, after
	return err
}

// rehearse takes an entry, and what entry.Peek has made of it.
func (m *Machine) rehearse(index uint64, data []byte, first any) error {
	if m.beginRehearsal(); m.succession.Failure != "" {
		return nil
	}
	r := m.rehearsal
	r.held = append(r.held, heldEntry{index, data})
	m.noteFormer(m.succession.InCharge)
	admitted, records := first.(*entry.Admitted)
	if !records {
		return nil
	}
	for _, refusal := range admitted.Refused {
		if refusal.Index > r.newest {
			r.refused[refusal] = true
		}
	}
	for _, floor := range admitted.Floors {
		r.dated[floor.Index] = floor.Label
	}
	for _, seal := range admitted.Seals {
		if seal.Index > r.newest {
			r.sealed[seal.Index] = append(r.sealed[seal.Index], seal)
		}
	}
	return m.rehearseThrough(admitted.Through)
}

func (m *Machine) noteFormer(judge int) {
	if m.rehearsal.former = judge; judge == BridgeJudge {
		m.rehearsal.fence.AllowForOtherDates()
	}
}

// allHeld stands for the entries before a handover, whose refusals nobody has been told of.
const allHeld = math.MaxUint64

func (m *Machine) rehearseThrough(through uint64) error {
	s, r := &m.succession, m.rehearsal
	for len(r.held) > 0 && r.held[0].index <= through && s.Failure == "" {
		e := r.held[0]
		r.held[0], r.held = heldEntry{}, r.held[1:]
		if err := m.rehearseEntry(e); err != nil {
			return err
		}
		if through != allHeld {
			m.checkAdmission()
		}
		r.newest = e.index
		s.noteApplied(e.index)
		if s.Stale == 0 && m.retention.now-r.began >= staleAfter {
			s.change(func() { s.Stale = e.index })
		}
	}
	return nil
}

func (m *Machine) rehearseEntry(e heldEntry) error {
	if err := m.apply(e.index, e.data); err != nil {
		return err
	}
	// The index must have all the checkpoint's own verdicts, and no later one, to say which violations stood then.
	m.mu.Lock()
	err := m.indexUpTo(min(m.rehearsal.fenced, m.batches.saved))
	m.mu.Unlock()
	if err := cmp.Or(err, m.notePace(e.index), m.fenceUpTo(m.batches.saved)); err != nil {
		return err
	}
	if m.planShownSeals(); m.rehearsal.overran {
		return errOverrun
	}
	m.rehearsal.found.Sift(m.rehearsal.fence)
	return m.indexSaved()
}

func (m *Machine) fenceUpTo(ordinal uint64) error {
	r := m.rehearsal
	after := r.fenced
	r.fenced = max(after, ordinal)
	var unread error
	r.fence.Stood = func(p *verdict.Predicate) *verdict.Verdict {
		stood, err := m.times.Standing(p)
		unread = cmp.Or(unread, err)
		return stood
	}
	err := m.verdicts.Each(after, ordinal, func(v *verdict.Verdict) {
		r.fence.Saved(v)
		r.noteEnd(v)
	}, func(g *verdict.GroupClear) {
		r.fence.SavedGroup(g)
		r.noteEnds(g)
	})
	r.fence.Stood = nil
	return cmp.Or(err, unread)
}

// wasRefused reports whether the judge in charge refused a frame of the entry that is being rehearsed.
func (m *Machine) wasRefused(frame int) bool {
	return m.rehearsal != nil && m.rehearsal.refused[entry.Refusal{Index: m.outcome.Index, Frame: frame}]
}

// checkAdmission keeps a judge that would lose acknowledged events from taking over.
func (m *Machine) checkAdmission() {
	for frame, result := range m.outcome.Results {
		if m.wasRefused(frame) {
			delete(m.rehearsal.refused, entry.Refusal{Index: m.outcome.Index, Frame: frame})
		} else if refuses(result) && !m.decoder.Copies {
			m.failRehearsal(fmt.Sprintf("it refuses events of %s that were saved", m.outcome.Frames[frame].Process))
		}
	}
}

// rehearseTooOld is for events that the judge in charge has saved, from a time that this one cannot go back to.
// A checkpoint from after them would lead it there. For want of one, that time is a gap.
func (m *Machine) rehearseTooOld(period event.Range) {
	m.succession.doubt(m.outcome.Index)
	m.rehearsal.lost = withLost(m.rehearsal.lost, period)
}

// withLost adds a period to a list, as part of one that ends there too.
func withLost(lost []event.Range, period event.Range) []event.Range {
	i := slices.IndexFunc(lost, func(r event.Range) bool { return r.Hi == period.Hi })
	if i < 0 {
		return append(lost, period)
	}
	lost[i].Lo = min(lost[i].Lo, period.Lo)
	return lost
}

// failRehearsal stops any that is under way, until the replica has a checkpoint from after the present entry.
func (m *Machine) failRehearsal(why string) {
	if s, index := &m.succession, m.outcome.Index; m.rehearsal != nil {
		s.change(func() { s.Floor, s.Failure = max(s.Floor, index), fmt.Sprintf("at entry %d %s", index, why) })
	}
}

// skipSplit passes over one in the middle of a rehearsal, since its halves would not fit those of the judge in charge. A replica
// saves a checkpoint before it applies a split. So either there is one to copy, or nobody has split and the leader will ask again.
func (m *Machine) skipSplit() { m.succession.doubt(m.rehearsal.newest) }

// rehearseChange precedes a change of rules that first matters at a label. Unless the log settles that, a later judge should start after the change.
func (m *Machine) rehearseChange(first int64, settled bool) {
	if m.rehearsal != nil && (!settled || m.judge.floor() > first && !m.planRest(first)) {
		m.succession.doubt(m.outcome.Index)
	}
}

// wasTaken reports whether the judge in charge is known to have taken the rules of the entry that is being rehearsed.
func (m *Machine) wasTaken() (taken bool) {
	if m.rehearsal != nil {
		_, taken = m.rehearsal.dated[m.outcome.Index]
	}
	return taken
}

// hasMetHold is held, with the entries that are yet to be rehearsed.
func (m *Machine) hasMetHold() bool {
	return m.held() || m.rehearsal != nil && slices.ContainsFunc(m.rehearsal.held, func(e heldEntry) bool { return entry.Holds(e.data) })
}

// willBeStopped reports whether stopped is certain to hold after the entries that are yet to be rehearsed.
func (m *Machine) willBeStopped() bool {
	if m.rehearsal == nil {
		return m.stopped()
	}
	held, lasted := m.held(), time.Duration(0)
	if held {
		lasted = m.hold.lasted
	}
	var d entry.Decoder
	for _, e := range m.rehearsal.held {
		if d.Open(e.data) != nil {
			continue
		}
		for item := d.Next(); item != nil; item = d.Next() {
			switch item := item.(type) {
			case entry.Hold:
				held = held || item.Version > m.Rules().Version
			case *entry.Tick:
				lasted += item.Elapsed
			case entry.Release, *entry.Rules:
				held = false
			}
		}
	}
	return held && lasted < exemptAfter
}

func (s *succession) doubt(floor uint64) {
	s.change(func() { s.Floor, s.Unsure = max(s.Floor, floor), true })
}

// handOver takes an entry that puts a judge in charge, and reports whether this machine is an heir.
func (m *Machine) handOver(index uint64, data []byte, h *entry.Handover) (inherits bool, err error) {
	s := &m.succession
	former := s.InCharge
	if err := m.putInCharge(h.Judge); err != nil {
		return false, err
	}
	m.beginRehearsal()
	m.noteFormer(former)
	if err := m.rehearseThrough(allHeld); err != nil {
		return false, err
	}
	m.batches.handOver(index)
	s.record(index)
	if h.Judge != m.config.Judge.Version || h.From != s.From || s.Failure != "" {
		m.rehearsal.newest = index
		s.change(func() { s.Since, s.Floor = index, index })
		return false, nil
	}
	if err := m.endRehearsal(index, data); err != nil {
		return false, err
	}
	s.change(func() {
		s.Standing = Standing{Role: Judging, InCharge: h.Judge, Since: index, From: s.From, Changed: s.Changed}
	})
	m.RequestCheckpoint()
	return true, m.applyInCharge(index, data)
}

// endRehearsal publishes what the judge has found beyond the saved verdicts.
func (m *Machine) endRehearsal(index uint64, handover []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	// Any that are left of the checkpoint's own keep their ordinals, on which a split's gate may rest.
	_, last := m.verdicts.Bounds()
	if err := cmp.Or(m.fenceUpTo(last), m.decoder.Open(handover)); err != nil {
		return err
	}
	if m.judge != nil {
		// After a restore, the old judge may have given out other verdicts under the ordinals that follow.
		m.noteLeader(m.decoder.ID.Origin)
	}
	r := m.rehearsal
	newest := &seam{fence: r.fence, index: index, at: m.retention.now}
	m.oweGaps(r.fence, r.lost)
	patrols := m.mayMissGiveUps()
	m.rehearsal, m.seams = nil, append(m.seams, newest)
	m.routeVerdicts()
	r.found.Drain(newest.before(m.verdicts.Append, m.verdicts.AppendGroup))
	if j := m.judge; j != nil && patrols {
		// One whom the old judge has sealed may return before the first tick.
		j.patrol()
	}
	return nil
}
