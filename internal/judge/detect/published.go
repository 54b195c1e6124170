package detect

import (
	"hash/fnv"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// published has the marks of a rule's newest witnesses, oldest first, so that a retrial need not guess
// which are known. One that has dropped out may be repeated, but none is lost.
type published []uint64

const mostPublished = 1024

// recordWitness takes a verdict that cites intervals, and reports whether it is to be published.
// The rule's own search may cite them again, after a doubt or for other members: its timeline must have no hole.
func (p *predicate) recordWitness(v *verdict.Verdict) bool {
	mark, known := markOf(v), &p.rule.published
	// A witness is reported once, however certain. But the proof of a stretch's length is news.
	proof := ^mark
	if v.Proven && p.rule.duration.set {
		mark = proof
	}
	// A retrial may have forestalled the late proof of a stretch.
	late := p.retries() || v.Proven && v.Predicate != p.name
	if late && (slices.Contains(*known, mark) || slices.Contains(*known, proof)) {
		return false
	}
	*known = newest(append(*known, mark), mostPublished)
	return true
}

// markOf returns a hash of a witness that does not depend on the order of its members.
func markOf(v *verdict.Verdict) uint64 {
	mark := uint64(v.Status)
	for i := range v.Intervals {
		in, name := &v.Intervals[i], fnv.New64a()
		name.Write([]byte(in.Process))
		// The last round keeps two witnesses apart whose seqs have the same sum.
		mark += mix(mix(mix(name.Sum64(), in.Seq), in.Incarnation), 0)
	}
	return mark
}

func (p *published) visit(c *serial.Codec) {
	serial.Slice(c, (*[]uint64)(p), func(mark *uint64) { serial.Ints(c, mark) })
}
