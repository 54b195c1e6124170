package detect

import (
	"cmp"
	"hash/fnv"
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// published has the marks of a rule's newest witnesses, oldest first, so that a retrial need not guess
// which are known. One that has dropped out may be repeated, but none is lost.
type published []witnessMark

const mostPublished = 1024

// witnessMark says that readers have the witness with some hash, for the time between two labels. It has no group,
// since a retrial may know the same time by other members.
type witnessMark struct {
	hash             uint64
	from, to         int64
	violated, proven bool
	// stands says that no verdict has ended it yet.
	stands bool
	// displaced says that the rule's own search had to publish it as late.
	displaced bool
	// predicate is the ID under which it was published.
	predicate uint32
	// members counts those of that predicate. Under `for`, names is a hash of them.
	members int
	names   uint64
}

func (r *rule) markOf(v *verdict.Verdict) witnessMark {
	violated := v.Status == verdict.Violated
	mark := witnessMark{
		hash: hashWitness(v.Intervals), from: cmp.Or(v.Since, v.From), to: max(v.From+1, v.To, v.Until),
		violated: violated, proven: v.Proven, stands: violated && !v.Folded && !past.Late(v), predicate: v.ID, members: len(v.Processes),
	}
	for i := 0; r.duration.set && i < len(v.Processes); i++ {
		mark.names += mix(hashName(v.Processes[i]), 0)
	}
	return mark
}

// recordWitness takes a verdict that cites intervals, and reports whether it is to be published.
// The rule's own search may cite them again, after a doubt or for other members: its timeline must have no hole.
func (p *predicate) recordWitness(v *verdict.Verdict) bool {
	known := &p.rule.published
	mark := p.rule.markOf(v)
	// A retrial may have forestalled the late proof of a stretch.
	late := p.retries() || v.Proven && v.Predicate != p.name
	if v.Extends() || late && slices.ContainsFunc(*known, func(old witnessMark) bool { return mark.repeats(&old, p.rule) }) {
		return false
	}
	*known = newest(append(*known, mark), mostPublished)
	return true
}

func (m *witnessMark) repeats(old *witnessMark, r *rule) bool {
	switch {
	case !m.violated || !old.violated:
		return m.violated == old.violated && m.hash == old.hash
	case r.duration.set && m.proven && !old.proven:
		// A witness is reported once, however certain. But the proof of a stretch's length is news.
		return false
	case r.duration.set && old.from < m.to && m.from < old.to:
		// A stretch gets one verdict, whichever intervals that cites.
		return true
	case m.hash == old.hash && m.to == old.from && m.members == old.members:
		// The rule's own search took in a late joiner only there.
		return true
	}
	// Two searches may date one brief witness a little apart.
	return m.hash == old.hash && old.from < max(m.to, m.from+r.reach()) && m.from < max(old.to, old.from+r.reach())
}

// prolongWitness notes that p's standing witness has lasted up to a label, and whether it still does.
func (p *predicate) prolongWitness(to int64, stands bool) {
	p.rule.published.prolong(p.name.ID, to, stands)
}

func (p *published) prolong(predicate uint32, to int64, stands bool) {
	for i, mark := range slices.Backward(*p) {
		if mark.predicate == predicate {
			(*p)[i].to, (*p)[i].stands = max(mark.to, to), stands
			return
		}
	}
}

// has reports whether some intervals were published as a violation, for any time before a label.
func (p *published) has(intervals []verdict.Interval, before int64) bool {
	hash := hashWitness(intervals)
	return slices.ContainsFunc(*p, func(old witnessMark) bool { return old.hash == hash && old.violated && old.from < before })
}

// hashWitness does not depend on the order of the members.
func hashWitness(intervals []verdict.Interval) (hash uint64) {
	for i := range intervals {
		in := &intervals[i]
		// The last round keeps two witnesses apart whose seqs have the same sum.
		hash += mix(mix(mix(hashName(in.Process), in.Seq), in.Incarnation), 0)
	}
	return hash
}

func hashName(process string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(process))
	return hash.Sum64()
}

func (p *published) visit(c *serial.Codec) {
	var last int64
	serial.Slice(c, (*[]witnessMark)(p), func(m *witnessMark) {
		serial.Ints(c, &m.hash, &m.names)
		serial.Near(c, &m.from, last)
		serial.Near(c, &m.to, m.from)
		c.Bools(&m.violated, &m.proven, &m.stands, &m.displaced)
		serial.Ints(c, &m.predicate)
		serial.Ints(c, &m.members)
		last = m.to
	})
}
