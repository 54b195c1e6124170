package shard

import (
	"cmp"
	"math"

	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A shard has three sizes, all from the leader's ticks. Past its budget, history expires once nobody needs it.
// What is undecided, uncopied or undelivered may grow to the limit. There the shard admits only those that it
// waits for, and seals them if they stay silent. At the ceiling a disk is about to fill, so it goes on without them.
//
// The budget is that of a whole node. Where several shards pass it together, the ticks also say which steps are due.
//
// Other programs' files can take the ceiling, and with it the limit, below the budget. The shard then only refuses.

// room holds those sizes. Zero means none.
type room struct {
	budget, limit, ceiling uint64
	// due is entry.Tick's. Only a tick acts on it, so checkpoints leave it out.
	due uint64
}

func roomOf(t *entry.Tick) room {
	return room{t.Disk, min(t.Disk+t.Spare, limitUnder(t.Ceiling)), t.Ceiling, t.Due}
}

func (m *Machine) totalBytes() uint64 {
	return m.retention.logged + m.spools[historySpool].End() + m.spools[verdictSpool].End()
}

func (m *Machine) keptBytes() uint64 { return m.totalBytes() - m.retention.expired.bytes() }

func (m *Machine) spooledBytes() uint64 {
	return m.spools[historySpool].End() - m.retention.expired.historyEnd
}

// unchargedBytes is what does not count against a size. A present process's last events are copied
// forward for ever. No expiry frees those, so they must never be enough to fill it.
func (m *Machine) unchargedBytes(size uint64) uint64 {
	spooled := m.spooledBytes()
	return spooled - min(spooled, size/2)
}

// overflows reports whether more has been copied forward than a size is charged for.
func (m *Machine) overflows(size uint64) bool { return size > 0 && m.unchargedBytes(size) > 0 }

// uses reports whether so many steps of a size are in use.
func (m *Machine) uses(size, n uint64) bool {
	return size > 0 && m.keptBytes()-m.unchargedBytes(size) >= size/steps*n
}

// filled reports whether so many steps of the limit are in use.
func (m *Machine) filled(n uint64) bool {
	return m.uses(m.retention.limit, n) || m.retention.nears(m.keptBytes(), n)
}

// nears reports whether some bytes are so many steps of the limit that the ceiling sets. What is left takes
// the verdicts of the events that are saved, and the copies that an expiry makes.
func (r room) nears(bytes, n uint64) bool {
	return r.ceiling > 0 && bytes >= limitUnder(r.ceiling)/steps*n
}

func limitUnder(ceiling uint64) uint64 { return cmp.Or(ceiling, math.MaxUint64) / 10 * 9 }

// exhausted reports whether the shard has reached its ceiling, against which every byte counts.
func (m *Machine) exhausted() bool {
	return m.retention.ceiling > 0 && m.keptBytes() >= m.retention.ceiling
}

// outgrows reports whether a size calls for an expiry. The whole index counts towards that, since expiry frees it.
func (m *Machine) outgrows(size uint64) bool {
	return size > 0 && m.keptBytes()-min(m.unchargedBytes(size), m.copiedBytes()) >= Keeps(size)
}

func (m *Machine) copiedBytes() uint64 {
	return m.spooledBytes() - (m.retention.indexed - m.retention.expired.indexed)
}

// isDue reports whether some node has no room for the step after the given number of older ones.
func (r *retention) isDue(older uint64) bool {
	return older < uint64(len(r.marks)) && r.marks[older].nextEntry <= r.due
}

// overBudget reports whether the oldest step is to expire for the budget's sake.
func (m *Machine) overBudget() bool { return m.retention.isDue(0) || m.outgrows(m.retention.budget) }

// usesBudget is uses for the budget, from expireAt on. Each step that is due counts as one more.
func (m *Machine) usesBudget(n uint64) bool {
	return m.retention.isDue(n-expireAt) || m.uses(m.retention.budget, n)
}

// needsRoom reports whether decided history must expire though another shard or an alert's receiver lacks it.
func (m *Machine) needsRoom() bool {
	r, kept := m.retention.room, m.keptBytes()
	return m.pastBudget() && (m.outgrows(r.limit) || r.nears(kept, moveAt) && kept-m.spooledBytes() >= r.limit/steps)
}

// roomToMove is how much an expiry may copy forward, or 0 for any amount. It may
// borrow some of the disks' reserve, and always what the nodes set aside for that.
func (m *Machine) roomToMove() uint64 {
	const borrowedParts, mostBorrowed, asideParts = 32, 512 << 20, 128
	r, kept := m.retention.room, m.keptBytes()
	if !r.nears(kept, moveAt) {
		return 0
	}
	most := r.ceiling + min(r.ceiling/borrowedParts, mostBorrowed)
	return max(most-min(most, kept), r.ceiling/asideParts, leastMoved)
}

// pastBudget reports whether the shard holds enough for any history to expire before --retain.
func (m *Machine) pastBudget() bool {
	return m.retention.isDue(0) || m.keptBytes() >= Keeps(m.retention.budget)
}

// One step of the judge may cite one of stepParts of the limit, and mostStepBytes.
const stepParts, mostStepBytes = 32, 16 << 20

// roomForVerdicts is how much the judge may cite before it folds.
func (m *Machine) roomForVerdicts() timeline.Room {
	return timeline.Room{Limited: true, Backlog: m.citable(sealAt), Any: m.citable(overdrawnAt)}
}

// citable is how many bytes of verdicts take the shard to so many steps of its limit. Until they are saved, they will take as much again in the log.
// A backlog of events may pass a limit that is far below the ceiling, so that counts only once a quarter of it is verdicts.
func (m *Machine) citable(n uint64) int64 {
	r, bytes := &m.retention, m.keptBytes()+m.unsavedBytes()
	left := func(size, used uint64) uint64 { return size - min(size, used) }
	free := left(limitUnder(r.ceiling)/steps*n, bytes)
	if r.limit > 0 {
		verdicts := 2 * (m.spools[verdictSpool].End() - r.expired.verdictEnd)
		free = min(free, max(left(r.limit/steps*n, bytes), left(r.limit/4, verdicts)))
	}
	return int64(free / 2)
}

// rationVerdicts returns how many extra steps the judge may take.
func (m *Machine) rationVerdicts() entry.Steps {
	if m.judge == nil {
		return 0
	}
	limit, bytes := cmp.Or(m.retention.limit, limitUnder(m.retention.ceiling)), m.keptBytes()+m.unsavedBytes()
	stepBytes := min(limit/stepParts+1, mostStepBytes)
	return entry.Steps((limit - min(limit, bytes)) / (2 * stepBytes))
}

// unsavedBytes is the size of the verdicts since the last mark that has only saved ones before it, if any are unsaved.
func (m *Machine) unsavedBytes() uint64 {
	if _, last := m.verdicts.Bounds(); last <= m.batches.saved {
		return 0
	}
	savedEnd := m.retention.expired.verdictEnd
	for _, k := range m.retention.marks {
		if k.verdict <= m.batches.saved {
			savedEnd = k.verdictEnd
		}
	}
	return m.spools[verdictSpool].End() - savedEnd
}

// Headroom is how much may be on its way to the log before the shard can refuse any more.
func (m *Machine) Headroom() uint64 {
	ceiling := cmp.Or(m.Ceiling(), math.MaxUint64)
	return ceiling - min(ceiling, m.gauges.bytes.Load())
}

// Next names the event with which a process goes on.
type Next struct{ Incarnation, Seq uint64 }

// Takes reports whether there is room for a frame.
func (m *Machine) Takes(f *event.Frame) bool {
	switch {
	case m.Admits(f.Process):
		return true
	case !m.gauges.full.Load():
		// It brings a crowded shard no new name, and its sender must learn that to retry is of no use.
		return m.continuesSealed(f)
	case !m.gauges.exhausted.Load() && m.passes.cover(f):
		return true
	}
	// Even at the ceiling, one that is waited for may save its next frame, with which the shard moves past it.
	next, awaited := m.awaits(f.Process)
	return awaited && (f.Seq == 1 || f.Incarnation == next.Incarnation && f.Seq <= next.Seq)
}

// Admits reports whether there is room for all of a process's frames. A full shard still takes those
// that are waited for, since their events are what will let history expire. A new name's last events
// would stay for as long as it does, so a crowded shard takes only those that the rules list.
func (m *Machine) Admits(process string) bool {
	if !m.gauges.full.Load() {
		return !m.bars(process)
	}
	_, awaited := m.awaits(process)
	return awaited && !m.gauges.exhausted.Load()
}

// awaits reports whether this full shard or another waits for a process, and where that stood when it was found to.
func (m *Machine) awaits(process string) (next Next, awaited bool) {
	if next, awaited = m.laggards()[process]; awaited {
		return next, true
	}
	p, _, made := m.pleas.get(process)
	return Next{p.incarnation, p.nextSeq}, made
}

// Obstructs reports whether the shard is full, and the oldest step waits for a process.
func (m *Machine) Obstructs(process string) bool {
	_, awaited := m.laggards()[process]
	return awaited
}

// laggards returns whom the oldest step waits for while the shard is full.
func (m *Machine) laggards() map[string]Next {
	if laggards := m.gauges.laggards.Load(); laggards != nil && m.gauges.full.Load() {
		return *laggards
	}
	return nil
}

func (m *Machine) bars(process string) bool {
	return m.gauges.crowded.Load() && !m.streams.Has(process) && !m.lists(process)
}

func (m *Machine) lists(process string) (listed bool) {
	m.look(func() { listed = m.judge.lists(process) })
	return listed
}

func (m *Machine) continuesSealed(f *event.Frame) (sealed bool) {
	m.look(func() {
		info, _ := m.senders.Process(f.Process)
		sealed = info.Sealed && info.Incarnation == f.Incarnation && f.Seq > 1
	})
	return sealed
}
