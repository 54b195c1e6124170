package detect

import (
	"cmp"
	"hash/fnv"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// published has the marks of a rule's newest witnesses, oldest first, so that a retrial need not guess
// which are known. One that has dropped out may be repeated, but none is lost.
type published []witnessMark

// witnessMark says that readers have the witness with some hash, from a label on.
type witnessMark struct {
	hash uint64
	from int64
}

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
	// A group may form twice while one witness lasts, and the later verdict says nothing of the earlier time.
	from, to := cmp.Or(v.Since, v.From), max(v.Until, v.From+p.rule.reach())
	if late && slices.ContainsFunc(*known, func(k witnessMark) bool { return (k.hash == mark || k.hash == proof) && k.from < to }) {
		return false
	}
	*known = newest(append(*known, witnessMark{mark, from}), mostPublished)
	return true
}

// markOf returns a hash of a witness and its group that does not depend on the order of the members.
func markOf(v *verdict.Verdict) uint64 {
	mark := uint64(v.Status)
	// Each group is a predicate of its own, whose readers see no other's verdicts.
	for _, process := range v.Processes {
		mark += mix(hashName(process), 0)
	}
	for i := range v.Intervals {
		in := &v.Intervals[i]
		// The last round keeps two witnesses apart whose seqs have the same sum.
		mark += mix(mix(mix(hashName(in.Process), in.Seq), in.Incarnation), 0)
	}
	return mark
}

func hashName(process string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(process))
	return hash.Sum64()
}

func (p *published) visit(c *serial.Codec) {
	var last int64
	serial.Slice(c, (*[]witnessMark)(p), func(k *witnessMark) {
		serial.Ints(c, &k.hash)
		if c.Since(22) {
			serial.Near(c, &k.from, last)
			last = k.from
		}
	})
}
