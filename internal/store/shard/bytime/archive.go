package bytime

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// Each predicate may have archives, so few of their nodes stay in memory.
const archiveFanOut = 4

// archive holds the counted periods that have left memory, for the verdicts that are later than that. It is in the
// verdicts' spool, and expires with them. It never changes, so that views can share it. Nil is empty.
type archive struct{ tree }

// spill moves the older half of some periods to a copy of the archive, if they are too many. Without a spool they stay.
func (a *archive) spill(s *spool.Spool, all periods, most int) (*archive, periods) {
	if len(all) <= most || s == nil {
		return a, all
	}
	grown, old := new(archive), all[:len(all)-most/2]
	if a != nil {
		for _, level := range a.levels {
			grown.levels = append(grown.levels, slices.Clip(level))
		}
	}
	const leafPeriods = 256
	for leaf := range slices.Chunk(old, leafPeriods) {
		grown.addAmong(archiveFanOut, s, node{Period: leaf.span(), record: s.Append(leaf.append(make([]byte, 0, leaf.bytes())))}, nil)
	}
	return grown, all[len(old):]
}

// around returns those of some periods, and of the archive's, that touch p. expired spans any that can no longer be read.
func (a *archive) around(s *spool.Spool, recent periods, p past.Period) (found periods, expired past.Period) {
	first, end := recent.touching(p)
	// The newest is never archived.
	if found = recent[first:end]; len(recent) > 0 && p.From >= recent[len(recent)-1].To || !a.span().Meets(p) {
		return found, expired
	}
	found = slices.Clone(found)
	var read func(nodes []node)
	read = func(nodes []node) {
		for _, n := range nodes {
			if !n.Meets(p) {
				continue
			}
			// If the spool has failed, it says so itself.
			switch record, err := s.Read(cmp.Or(n.children, n.record)); {
			case err != nil:
				expired = expired.Join(n.Period)
			case n.leaf():
				leaf := readPeriods(new(varint.NewReader(record)))
				first, end := leaf.touching(p)
				for _, each := range leaf[first:end] {
					found = found.with(each)
				}
			default:
				read(readNodes(new(varint.NewReader(record))))
			}
		}
	}
	read(a.roots())
	return found, expired
}

func (a *archive) span() (all past.Period) {
	for i := 0; a != nil && i < len(a.levels); i++ {
		for _, n := range a.levels[i] {
			all = all.Join(n.Period)
		}
	}
	return all
}

func (a *archive) bytes() int {
	const nodeBytes = 64
	if a == nil {
		return 0
	}
	return nodeBytes * len(a.roots())
}

// withArchives marks the state that has them. The fourth release's has none.
const withArchives = 2

func (a *archive) append(b []byte) []byte { return cmp.Or(a, new(archive)).tree.append(b) }

func readArchive(r *varint.Reader, mark byte) *archive {
	if mark == withArchives {
		if t := readTree(r); len(t.levels) > 0 {
			return &archive{t}
		}
	}
	return nil
}
