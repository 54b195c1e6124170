package shard

import (
	"slices"
	"sort"

	"github.com/skewmon/skewmon/internal/base/varint"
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

// Rejoin returns the ordinal after which the verdicts are new to a reader whose last, of the given ordinal
// and era, a restore has lost. If that whole era is lost, the one that has its place is taken for the first since the restore.
func (eras Eras) Rejoin(ordinal uint64, era uint32, last uint64) uint64 {
	i := eras.index(ordinal)
	if own := slices.IndexFunc(eras, func(e Era) bool { return e.ID == era }); own >= 0 {
		i = own + 1
	}
	if i < 0 || i == len(eras) {
		return last
	}
	return eras[i].After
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
	// The shard may have been down for any time.
	m.detector.DoubtCopies()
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
