package shard

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// maxFeeders is more than the nodes that hold a shard, even while it moves.
const maxFeeders = 8

// feeders lists the nodes that have lately brought the shard their share of a flush, newest last.
//
// All senders flush at the same instants, so the shares of one flush together hold every process
// up to that instant. The detector waits for the last share. Each predicate then runs once,
// and no search meets a relay whose frame is in the next entry.
type feeders []feeder

type feeder struct {
	origin uint64
	flush  entry.Flush
}

// add notes a share, and reports whether a node that took part in the flush before has yet to bring its own.
// One that never does is waited for only until the next flush or tick.
func (f *feeders) add(origin uint64, flush entry.Flush) (awaited bool) {
	*f = append(slices.DeleteFunc(*f, func(old feeder) bool { return old.origin == origin }), feeder{origin, flush})
	*f = (*f)[max(len(*f)-maxFeeders, 0):]
	return slices.ContainsFunc(*f, func(other feeder) bool { return other.flush+1 == flush })
}

func (f feeders) append(b []byte) []byte {
	b = varint.AppendUints(b, uint64(len(f)))
	for _, each := range f {
		b = varint.AppendUints(b, each.origin, uint64(each.flush))
	}
	return b
}

func (f *feeders) read(r *varint.Reader) {
	for range r.Count() {
		*f = append(*f, feeder{r.Uint(), entry.Flush(r.Uint())})
	}
}

// Judging reports whether a read should wait for the detector to finish with the entries that were applied.
func (m *Machine) Judging() bool {
	judging := m.awaitsShare.Load()
	if !judging && m.Backlog() {
		m.inspect(func(d *detect.Detector) { judging = d.Deciding() })
	}
	return judging
}
