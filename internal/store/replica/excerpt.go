package replica

import (
	"slices"
	"sort"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// An epoch has no name if its first proposal had expired before the history had a Lineage. Two histories are then
// compared by what their logs still keep: the last data of the shorter, or its date if the longer has expired past it.

// excerpt is that evidence. It is taken for one comparison, and no checkpoint has it.
type excerpt struct {
	// first is the log's first entry, or 0 if there is no excerpt.
	first uint64
	sums  []entrySum
	// oldest and newest date the first and the last events in the log, or are 0.
	oldest, newest int64
}

type entrySum struct {
	index uint64
	sum   uint32
}

// LineageBeside is Replica.Lineage.
func (c *Core) LineageBeside(others ...*Lineage) *Lineage {
	l := c.Lineage()
	if l.Empty() || !l.epochs[0].old {
		return l
	}
	x := &l.excerpt
	x.first, _ = c.log.Bounds()
	if l.isOld(l.lastData) {
		x.newest = c.newestDate(x.first, l.lastData)
	}
	indexes := []uint64{l.lastData}
	for _, other := range others {
		if l.isOld(other.lastData) && other.lastData < x.first {
			x.oldest = c.oldestDate(x.first, l.through)
		}
		indexes = append(indexes, other.lastData)
		for _, s := range other.excerpt.sums {
			indexes = append(indexes, s.index)
		}
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		if !l.isOld(index) {
			continue
		}
		if e, err := c.tracer().firstProposal(index, index); err == nil {
			x.sums = append(x.sums, entrySum{index, sumOf(e)})
		}
	}
	return l
}

func (l *Lineage) isOld(index uint64) bool {
	return index > 0 && index <= l.through && l.epochAt(index).old
}

// ShowsMoreBeside reports whether l would say more of another history, if it were taken beside that.
func (l *Lineage) ShowsMoreBeside(other *Lineage) bool {
	return l.excerpt.first != 0 && l.isOld(other.lastData)
}

// belies reports whether the two logs differ at an entry, or l ends in a later term, or with later events, than what would have to follow it.
func (l *Lineage) belies(other *Lineage) bool {
	if e := other.epochAt(l.lastData); l.lastData <= e.last && l.epochAt(l.lastData).term > e.term {
		return true
	}
	own, theirs := &l.excerpt, &other.excerpt
	return l.lastData < theirs.first && theirs.oldest != 0 && own.newest > theirs.oldest || slices.ContainsFunc(own.sums, func(a entrySum) bool {
		return slices.ContainsFunc(theirs.sums, func(b entrySum) bool { return a.index == b.index && a.sum != b.sum })
	})
}

// Proves reports whether l is sure to have held the events that the other's log keeps. If an epoch has no name and
// the logs have no entry in common, Find can only presume it, and that log must be set aside before it is given up.
func (l *Lineage) Proves(other *Lineage) bool {
	at := other.lastData
	named := l.epochAt(at).first != 0 && other.epochAt(at).first != 0
	return !other.excerpt.has(at) || l.Find(other) == Holds && (named || l.excerpt.has(at))
}

func (x *excerpt) has(index uint64) bool {
	return slices.ContainsFunc(x.sums, func(s entrySum) bool { return s.index == index })
}

// unproven reports whether the log ends with an early release's data, of which no peer is sure to have had the same.
func (c *Core) unproven() bool {
	// Those releases saved the commit index late, so entries that were acknowledged may follow the lineage.
	known := c.Lineage()
	if whole, _ := c.tracer().extend(*known, c.savedEnd().index); whole.lastData > known.through && whole.isOld(whole.lastData) {
		return true
	}
	for _, p := range c.peers {
		if p.report != nil && p.report.lineage.Proves(c.LineageBeside(&p.report.lineage)) {
			return false
		}
	}
	return !new(Lineage).Proves(c.LineageBeside())
}

// dating is how far a search for events has read, and the date that it found. An idle log is thereby read only once.
type dating struct {
	index uint64
	date  int64
}

// datingBytes is how much a search reads at once.
const datingBytes = 64 << 10

func (c *Core) oldestDate(first, last uint64) int64 {
	d := &c.tracing.oldest
	if d.index < first || d.index > last {
		*d = dating{index: first - 1}
	}
	for d.date == 0 && d.index < last {
		found, read := c.datesIn(d.index+1, last)
		if read == 0 {
			break
		}
		if d.index += read; len(found) > 0 {
			*d = found[0]
		}
	}
	return d.date
}

func (c *Core) newestDate(first, last uint64) int64 {
	d := &c.tracing.newest
	if d.index > last {
		*d = dating{}
	}
	lo, date := max(first, d.index+1), int64(0)
	for hi := last; hi >= lo && date == 0; {
		end := c.log.BytesFrom(hi + 1)
		from := lo + uint64(sort.Search(int(hi-lo), func(i int) bool { return c.log.BytesFrom(lo+uint64(i))-end <= datingBytes }))
		for at := from; at <= hi; {
			found, read := c.datesIn(at, hi)
			if read == 0 {
				return d.date
			}
			if at += read; len(found) > 0 {
				date = found[len(found)-1].date
			}
		}
		hi = from - 1
	}
	if d.index = last; date != 0 {
		d.date = date
	}
	return d.date
}

// datesIn reads the first entries of a range, or none if they are damaged, and lists those with events.
func (c *Core) datesIn(from, to uint64) (found []dating, read uint64) {
	entries, _ := c.log.Entries(from, to+1, datingBytes) // The log reports its own damage.
	for _, e := range entries {
		if !isProposal(e) {
			continue
		}
		if date := c.cfg.Date(e.Data); date != 0 {
			found = append(found, dating{e.Index, date})
		}
	}
	return found, uint64(len(entries))
}

func isProposal(e wal.Entry) bool { return pb.EntryType(e.Kind) == pb.EntryNormal && len(e.Data) > 0 }

func sumOf(e wal.Entry) uint32 { return varint.Sum(uint32(e.Term), e.Data) }

// appendWithExcerpt puts that last, where the fourth release passes over it.
func (l *Lineage) appendWithExcerpt(b []byte) []byte {
	b, x := l.append(b), &l.excerpt
	if x.first == 0 {
		return b
	}
	b = varint.AppendUints(varint.AppendInts(b, x.oldest, x.newest), x.first, uint64(len(x.sums)))
	for _, s := range x.sums {
		b = varint.AppendUints(b, s.index, uint64(s.sum))
	}
	return b
}

func readLineageWithExcerpt(r *varint.Reader) Lineage {
	l := readLineage(r)
	if r.Len() == 0 {
		return l
	}
	l.excerpt = excerpt{oldest: r.Int(), newest: r.Int(), first: r.Uint()}
	for range r.Count() {
		l.excerpt.sums = append(l.excerpt.sums, entrySum{r.Uint(), uint32(r.Uint())})
	}
	return l
}
