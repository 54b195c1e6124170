package shard

import (
	"fmt"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// Footprint is what a replica takes of its disk.
type Footprint struct {
	// Expired counts the bytes of history before those that are Kept.
	Expired, Kept uint64
	// Copied is the part of Kept that was copied forward, such as the processes' last events.
	Copied uint64
	// Overhead is what no expiry of history frees: checkpoints, rules, predicates and totals.
	Overhead uint64
	// Steps are where the kept history begins, and where it can be cut.
	Steps []Step
	// Now is the log's time. The fifth release leaves it out.
	Now time.Duration
}

// End counts all the bytes of history that there have been.
func (f Footprint) End() uint64 { return f.Expired + f.Kept }

// Age is how long ago one of the Steps was.
func (f Footprint) Age(s Step) time.Duration { return max(f.Now, f.Steps[len(f.Steps)-1].At) - s.At }

// StartWithin returns the first byte of the oldest step that ended no longer ago than an age, or has yet to end.
func (f Footprint) StartWithin(age time.Duration) uint64 {
	older := sort.Search(len(f.Steps), func(i int) bool { return f.Age(f.Steps[i]) <= age })
	if older == 0 {
		return f.Expired
	}
	return max(f.Steps[older-1].Bytes, f.Expired)
}

// Step is a point in the log. The halves of a split have the same ones up to there.
type Step struct {
	At           time.Duration
	Entry, Bytes uint64
}

func (k *mark) step() Step { return Step{k.at, k.nextEntry, k.bytes()} }

func (m *Machine) showSteps() {
	r, shown := &m.retention, m.steps()
	if len(shown) == len(r.marks)+1 && shown[0] == r.expired.step() && shown[len(r.marks)] == r.newest().step() {
		return
	}
	all := []Step{r.expired.step()}
	for _, k := range r.marks {
		all = append(all, k.step())
	}
	m.gauges.steps.Store(&all)
}

func (m *Machine) steps() []Step {
	if shown := m.gauges.steps.Load(); shown != nil {
		return *shown
	}
	return nil
}

// NewestMark returns the entry with which the present step began, or 0 for the first.
func (m *Machine) NewestMark() uint64 {
	if steps := m.steps(); len(steps) > 0 {
		return steps[len(steps)-1].Entry
	}
	return 0
}

// PartedBy stands in for PartedAt if an earlier release made the split, and so left no record. It errs
// by up to a step, and only upwards, so that nothing expires which fits.
func (f Footprint) PartedBy(relative Footprint) uint64 {
	return min(f.firstApart(relative), relative.firstApart(f))
}

// firstApart returns the end of the step after the last that a relative has too, or 0 if they keep nothing in common.
func (f Footprint) firstApart(relative Footprint) uint64 {
	end := f.End()
	for _, s := range slices.Backward(f.Steps) {
		if slices.ContainsFunc(relative.Steps, func(theirs Step) bool { return theirs.At == s.At && theirs.Entry == s.Entry }) {
			return end
		}
		end = s.Bytes
	}
	return 0
}

// Footprint describes the machine as of its newest entry.
func (m *Machine) Footprint() Footprint {
	g := &m.gauges
	return Footprint{
		Expired: g.expired.Load(), Kept: g.bytes.Load(), Copied: g.copied.Load(), Overhead: g.overhead.Load(),
		Steps: m.steps(), Now: time.Duration(g.now.Load()),
	}
}

// overheadBytes counts two checkpoints, since the old one stays while the new is written.
func (m *Machine) overheadBytes() uint64 {
	return 2*uint64(m.saved.size) + m.spools[predicateSpool].Size() + m.spools[rulesSpool].Size() + m.spools[totalsSpool].Size()
}

// BudgetFor returns the least budget under which so many bytes of history do not expire.
func BudgetFor(kept uint64) uint64 { return kept / expireAt * steps }

// Keeps returns how many bytes of history a budget holds before any expire.
func Keeps(budget uint64) uint64 { return budget / steps * expireAt }

func partingKey(child int) string { return fmt.Sprint("parted/", child) }

// noteParting saves how much history the halves of a split have in common.
func (m *Machine) noteParting() {
	m.control.put(&entry.Put{Key: partingKey(m.lineage.child), Value: varint.AppendUints(nil, m.totalBytes())}, m.outcome.Index)
}

// PartedAt counts the bytes of history before the split that founded a shard. That is all of them
// until the machine has reached it, and none if it has no record of the split.
func (m *Machine) PartedAt(child int) uint64 {
	if m.Descent().Parted <= child {
		return math.MaxUint64
	}
	value, _ := m.Get(partingKey(child))
	r := varint.NewReader(value)
	return r.Uint()
}

// MergeFiles stores once the files that the machine has in common with a relative on the same volume, whose shard must be the lower.
func (m *Machine) MergeFiles(relative *Machine) {
	m.merging.Lock()
	defer m.merging.Unlock()
	theirs := relative.openSpools()
	for i, s := range m.openSpools() {
		if s != nil && theirs[i] != nil {
			s.Merge(theirs[i])
		}
	}
}

func (m *Machine) openSpools() [len(spoolNames)]*spool.Spool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.spools
}

// Ceiling returns the newest tick's, or 0.
func (m *Machine) Ceiling() uint64 { return m.gauges.ceiling.Load() }
