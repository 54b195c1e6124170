package bytime

import (
	"hash/crc64"
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/past"
)

// Violated time that is forgotten is taken to be counted, for any pair. Shed forgets within seconds, so by that rule hardly
// a late violation would add to an estimate. For a minute or two, it therefore goes only for the pairs that may have been shed.

// shedCoverageBytes takes the place of idleCoverageBytes, since more late verdicts are still to be expected.
const shedCoverageBytes = 64 << 20

// Shed writes all the totals and drops the idle predicates, for when many have come and gone since Tick last did.
func (x *Index) Shed() {
	x.write(minutes, past.Period{})
	x.write(fine, past.Period{})
	newest := &x.shed[0]
	// A view may share the old bits.
	newest.bits = append(make([]byte, 0, filterBytes), newest.bits...)[:filterBytes]
	x.forgetIdle(shedCoverageBytes, newest.add)
}

// ageShed precedes each of Tick's sweeps.
func (x *Index) ageShed() {
	x.forgottenPairs, x.shed = x.forgottenPairs.join(x.shed[1].ends), [2]shedPairs{1: x.shed[0]}
}

// forgottenOf says how far the violations of a pair that is not in memory may reach.
func (x *Index) forgottenOf(id identity) violatedEnds {
	ends := x.forgottenPairs
	for i := range x.shed {
		if x.shed[i].mayHave(id) {
			ends = ends.join(x.shed[i].ends)
		}
	}
	return ends
}

// With 500,000 pairs a filter errs for one in 200, and with two million for one in 7.
const filterBits, filterBytes = 23, 1 << 23 / 8

// shedPairs is a Bloom filter of pairs, and how far their violations reach. The zero value is empty.
type shedPairs struct {
	bits []byte
	ends violatedEnds
}

var crcTable = crc64.MakeTable(crc64.ECMA)

// bitsOf is the same on every replica.
func bitsOf(id identity) [3]uint64 {
	const mask, oddGoldenRatio = 1<<filterBits - 1, 0x9e3779b97f4a7c15
	hash := crc64.Checksum([]byte(id), crcTable) * oddGoldenRatio
	first, step := hash>>(64-filterBits), hash>>(64-2*filterBits)|1
	return [3]uint64{first, (first + step) & mask, (first + 2*step) & mask}
}

func (s *shedPairs) add(p *predicate) {
	if p.pair.counted == (violatedEnds{}) {
		return
	}
	s.ends = s.ends.join(p.pair.counted)
	for _, bit := range bitsOf(p.id) {
		s.bits[bit/8] |= 1 << (bit % 8)
	}
}

func (s *shedPairs) mayHave(id identity) bool {
	if len(s.bits) != filterBytes {
		return false
	}
	bits := bitsOf(id)
	return !slices.ContainsFunc(bits[:], func(bit uint64) bool { return s.bits[bit/8]&(1<<(bit%8)) == 0 })
}

// shedKey is no predicate's. It marks the filters in a checkpoint's list, since the sixth release's has none.
const shedKey = "\x00"

func (x *Index) appendShed(b []byte) []byte {
	b = varint.AppendBytes(b, shedKey)
	for _, s := range x.shed {
		b = s.ends.append(varint.AppendBytes(b, s.bits))
	}
	return b
}

func (x *Index) readShed(r *varint.Reader) {
	for i := range x.shed {
		x.shed[i] = shedPairs{slices.Clone(r.Bytes()), readViolatedEnds(r)}
	}
}
