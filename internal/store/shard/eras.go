package shard

import (
	"math"
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A shard that is restored from a backup gives out again the ordinals of the verdicts that it has lost.
// Eras tell the two apart. One begins whenever the ticks come from another leader, and every start
// of a replica draws a new name for its ticks.

// Era names the verdicts after an ordinal, up to the next era's.
type Era struct {
	After uint64
	ID    uint32
}

// Eras are in order, and are never changed in place.
type Eras []Era

func (eras Eras) index(ordinal uint64) int {
	return sort.Search(len(eras), func(i int) bool { return eras[i].After >= ordinal }) - 1
}

// Of returns the era of a verdict, or 0 if that is older than them all.
func (eras Eras) Of(ordinal uint64) uint32 {
	if i := eras.index(ordinal); i >= 0 {
		return eras[i].ID
	}
	return 0
}

// end returns the last ordinal of a verdict's era.
func (eras Eras) end(ordinal uint64) uint64 {
	if next := eras.index(ordinal) + 1; next < len(eras) {
		return eras[next].After
	}
	return math.MaxUint64
}

// cover reports whether all of a batch's verdicts are of the era that it names.
func (eras Eras) cover(v *entry.Verdicts) bool {
	return eras.Of(v.Last) == v.Era && eras.end(v.After+1) >= v.Last
}

// with puts a batch in the era that it names, and all later verdicts in the newest.
func (eras Eras) with(v *entry.Verdicts) Eras {
	if len(eras) == 0 {
		return nil
	}
	all := append(slices.Clone(eras[:eras.index(v.After)+1]), Era{v.After, v.Era}, Era{v.Last, eras[len(eras)-1].ID})
	return slices.CompactFunc(all, func(a, b Era) bool { return a.ID == b.ID })
}

// From leaves out those that end before a verdict.
func (eras Eras) From(ordinal uint64) Eras { return eras[max(eras.index(ordinal), 0):] }

// Denies reports whether a kept verdict is of another era than the given one, if that is not 0. One
// that is older than all eras is an earlier release's, and no cursor of it has an era.
func (eras Eras) Denies(ordinal uint64, era uint32) bool { return era != 0 && eras.Of(ordinal) != era }

// Denies is Eras.Denies for any verdict so far. The era of one that has expired may be forgotten.
func (m *Machine) Denies(ordinal uint64, era uint32) bool {
	eras := m.Eras()
	expired, _ := m.verdicts.Bounds()
	return eras.Denies(ordinal, era) && (ordinal >= expired || eras.Of(ordinal) != 0)
}

// Rejoin returns the ordinal after which the verdicts are new to a reader whose place a restore has lost.
// It has read in the eras of the trail, and in none since the restore, whose names are new.
func (eras Eras) Rejoin(trail []uint32, last uint64) uint64 {
	for _, era := range slices.Backward(eras) {
		if slices.Contains(trail, era.ID) {
			break
		}
		last = era.After
	}
	return last
}

// Shared returns the last verdict that a restored shard has in common with a child that it had not yet split off.
func (eras Eras) Shared(childs Eras, last uint64) uint64 {
	trail := make([]uint32, len(childs))
	for i, era := range childs {
		trail[i] = era.ID
	}
	return eras.Rejoin(trail, last)
}

const (
	// longestTrail is how many eras a reader remembers. After a restore to an older one, it reads again all that is kept.
	longestTrail = 1024
	// longestStride is how many are added at once, so that one shard's do not crowd out the others'.
	longestStride = 64
)

// Extend adds to a trail the eras that a reader has entered by an ordinal.
func (eras Eras) Extend(trail []uint32, ordinal uint64) []uint32 {
	entered := eras[:eras.index(ordinal)+1]
	for _, era := range entered[max(len(entered)-longestStride, 0):] {
		if !slices.Contains(trail, era.ID) {
			trail = append(trail, era.ID)
		}
	}
	return trail[max(len(trail)-longestTrail, 0):]
}

// Eras returns those of the verdicts that are kept. It covers all that were published before the call.
func (m *Machine) Eras() Eras {
	if eras := m.gauges.eras.Load(); eras != nil {
		return *eras
	}
	return nil
}

// noteLeader takes the origin of a tick.
func (m *Machine) noteLeader(origin uint64) {
	eras, id := m.Eras(), uint32(origin)
	if n := len(eras); id == 0 || n > 0 && eras[n-1].ID == id {
		return
	}
	m.verdicts.Publish()
	expired, last := m.verdicts.Bounds()
	// One that has no verdicts is forgotten.
	eras = append(slices.Clone(eras[:eras.index(last)+1].From(expired)), Era{last, id})
	m.gauges.eras.Store(&eras)
}

func (eras Eras) append(b []byte) []byte {
	b = varint.AppendUints(b, uint64(len(eras)))
	for _, era := range eras {
		b = varint.AppendUints(b, era.After, uint64(era.ID))
	}
	return b
}

func readEras(in *varint.Reader) (eras Eras) {
	for range in.Count() {
		eras = append(eras, Era{in.Uint(), uint32(in.Uint())})
	}
	return eras
}
