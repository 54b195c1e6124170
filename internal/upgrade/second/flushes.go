package second

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/upgrade/format/entry"
	"github.com/skewmon/skewmon/internal/upgrade/second/detect"
)

// maxFeeders is more than the nodes that hold a shard, even while it moves.
const maxFeeders = 8

// feeders knows the nodes that have lately brought the shard their share of a flush.
//
// All senders flush at the same instants, so the shares of one flush together hold every process
// up to that instant. The detector waits for the last share. Each predicate then runs once,
// and no search meets a relay whose frame is in the next entry.
type feeders struct {
	// recent has the newest last.
	recent []feeder
	// ticked says that a tick has come during the present wait.
	ticked bool
}

type feeder struct {
	origin uint64
	flush  entry.Flush
}

// add notes a share, and reports whether another is awaited.
func (f *feeders) add(origin uint64, flush entry.Flush) (awaited bool) {
	f.recent = append(slices.DeleteFunc(f.recent, func(old feeder) bool { return old.origin == origin }), feeder{origin, flush})
	f.recent = f.recent[max(len(f.recent)-maxFeeders, 0):]
	awaited = f.awaits()
	f.ticked = f.ticked && awaited
	return awaited
}

// tick notes a tick, and reports whether a share is still awaited. One tick often falls between
// the shares of a flush. A second shows that a node may never bring its own.
func (f *feeders) tick() (awaited bool) {
	awaited = f.awaits() && !f.ticked
	f.ticked = f.awaits()
	return awaited
}

// awaits reports whether a node that took part in the flush before the newest has yet to bring its share.
func (f *feeders) awaits() bool {
	return slices.ContainsFunc(f.recent, func(other feeder) bool { return other.flush+1 == f.recent[len(f.recent)-1].flush })
}

func (f *feeders) append(b []byte) []byte {
	b = varint.AppendUints(append(b, varint.Bit(f.ticked, 1)), uint64(len(f.recent)))
	for _, each := range f.recent {
		b = varint.AppendUints(b, each.origin, uint64(each.flush))
	}
	return b
}

func (f *feeders) read(r *varint.Reader) {
	f.ticked = r.Byte() != 0
	for range r.Count() {
		f.recent = append(f.recent, feeder{r.Uint(), entry.Flush(r.Uint())})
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
