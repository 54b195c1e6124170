package shard

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// The judge writes its verdicts straight into the verdict log, but they are released only once a committed
// batch has saved them. That batch is nearly always a copy of what is there. If not, the batch prevails.

// batches is what a machine knows of the saving of its verdicts.
type batches struct {
	// mu is taken after the machine's. Nobody holds it while judging.
	mu sync.Mutex
	batchState
}

type batchState struct {
	// saved is the last ordinal of the batches that have been applied.
	saved uint64
	// outputs lists the entries that have led to later verdicts.
	outputs []output
	// An earlier release's judge made the verdicts up to oldLast. There may be gigabytes
	// of them, so the first batch has only their checksum, oldSum.
	oldLast, oldSum uint64
	// since is the newest handover's entry. A batch that was made before it saves nothing after it.
	since uint64
	// committed lists the batches that are not yet released. Those up to entry applied are done with.
	committed []committedBatch
	applied   uint64
}

// output is the newest verdict after an entry.
type output struct{ index, last uint64 }

// committedBatch has no Verdicts if it stands for entries that may hold a handover.
type committedBatch struct {
	index uint64
	*entry.Verdicts
}

// Batch returns the verdicts after one ordinal and up to another, or as many as first reach a size.
func (m *Machine) Batch(after, upTo uint64, size int) (entry.Verdicts, error) {
	b := &m.batches
	b.mu.Lock()
	defer b.mu.Unlock()
	if after < b.oldLast {
		return b.oldBatch(), nil
	}
	if inherited := m.Descent().Inherited; after < inherited {
		// A rehearsal rewrites a batch that it has only part of, and would count the parent's verdicts again.
		upTo = min(upTo, inherited)
	}
	eras := m.Eras()
	s, err := m.verdicts.Export(after, min(upTo, eras.end(after+1)), size)
	v := entry.Verdicts{After: after, Last: s.Last, Era: eras.Of(after + 1), Since: b.since, Data: s.Data}
	if whole := b.outputsUpTo(s.Last); whole > 0 {
		v.Input = b.outputs[whole-1].index
	} else if len(b.outputs) > 0 {
		v.Input = b.outputs[0].index - 1
	}
	return v, err
}

func (b *batchState) oldBatch() entry.Verdicts {
	return entry.Verdicts{Last: b.oldLast, Since: b.since, Data: varint.AppendUints(nil, b.oldSum)}
}

// outputsUpTo counts those that end by an ordinal.
func (b *batchState) outputsUpTo(ordinal uint64) int {
	return sort.Search(len(b.outputs), func(i int) bool { return b.outputs[i].last > ordinal })
}

// noteCommitted takes a batch ahead of its turn. To wait for that would add the judge's lag to each verdict a second time.
func (m *Machine) noteCommitted(index uint64, v *entry.Verdicts) {
	b := &m.batches
	b.mu.Lock()
	defer b.mu.Unlock()
	b.committed = append(b.committed, committedBatch{index, v})
	m.releaseCommitted()
	m.previewCommitted()
}

// previewCommitted shows followers the batches that are certain to be saved, though the judge has yet to reach them.
func (m *Machine) previewCommitted() {
	b := &m.batches
	for _, next := range b.committed {
		switch {
		case next.Verdicts == nil:
			return
		case next.After < m.verdicts.Previewed() || next.Since != b.since:
		case next.After < b.oldLast || !m.Eras().cover(next.Verdicts) || !m.verdicts.Preview(stretchOf(next.Verdicts)):
			return
		}
	}
}

// noteOutput follows each entry.
func (m *Machine) noteOutput(index uint64) {
	b := &m.batches
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, last := m.verdicts.Bounds(); last > b.lastBy(index) {
		b.outputs = append(b.outputs, output{index, last})
	}
	b.applied = index
	m.releaseCommitted()
}

// lastBy returns the newest verdict that is saved, or that an entry up to an index has led to.
func (b *batchState) lastBy(index uint64) uint64 {
	for _, o := range slices.Backward(b.outputs) {
		if o.index <= index {
			return o.last
		}
	}
	return b.saved
}

// releaseCommitted releases the batches that are certain to be saved, and to change nothing.
func (m *Machine) releaseCommitted() {
	for b := &m.batches; len(b.committed) > 0; b.committed = b.committed[1:] {
		switch next, released := b.committed[0], m.verdicts.Released(); {
		case next.index <= b.applied:
		case next.Verdicts == nil:
			return
		case next.After < released || next.Since != b.since:
		case next.After == released && m.holds(next.Verdicts):
			m.verdicts.Release(next.Last)
		default:
			return
		}
	}
}

// holds reports whether the judge has found the same verdicts as a batch, in the same era.
func (m *Machine) holds(v *entry.Verdicts) bool {
	if v.After < m.batches.oldLast {
		old := m.batches.oldBatch()
		return v.Last == old.Last && bytes.Equal(v.Data, old.Data)
	}
	_, last := m.verdicts.Bounds()
	return v.Last <= last && m.Eras().cover(v) && m.verdicts.Holds(stretchOf(v))
}

func stretchOf(v *entry.Verdicts) verdictlog.Stretch {
	return verdictlog.Stretch{After: v.After, Last: v.Last, Data: v.Data}
}

func (m *Machine) saveBatch(v *entry.Verdicts) error {
	b := &m.batches
	b.mu.Lock()
	defer b.mu.Unlock()
	b.applied = m.outcome.Index
	if v.After != b.saved || v.Last <= v.After || v.Since != b.since {
		return nil // It was proposed twice or too late, or one before it was lost.
	}
	if v.Last > m.verdicts.Released() && !m.holds(v) {
		err := m.overrule(v)
		if errors.Is(err, varint.ErrMalformed) {
			m.outcome.Err = fmt.Errorf("verdicts %d to %d: %w", v.After+1, v.Last, err)
			m.failRehearsal("it cannot read the saved verdicts")
			return nil
		} else if err != nil {
			return err
		}
	}
	b.saved, b.outputs = v.Last, slices.Delete(b.outputs, 0, b.outputsUpTo(v.Last))
	m.verdicts.Release(v.Last)
	if v.After >= b.oldLast && stretchOf(v).Summed() {
		// Another judge can take over only from after it.
		m.RequestCheckpoint()
	}
	return nil
}

// overrule puts a batch in the place of what the judge has made of the same entries.
func (m *Machine) overrule(v *entry.Verdicts) error {
	b := &m.batches
	if v.After < b.oldLast {
		return varint.ErrMalformed // A checksum cannot take the place of verdicts.
	}
	replaced := b.lastBy(v.Input)
	if err := m.overwrite(stretchOf(v), replaced); err != nil {
		return err
	}
	b.outputs = slices.Delete(b.outputs, 0, b.outputsUpTo(replaced))
	for i, o := range b.outputs {
		b.outputs[i].last = o.last - replaced + v.Last
	}
	for i, k := range m.retention.marks {
		m.retention.marks[i].verdict = min(k.verdict, v.After)
	}
	m.gauges.eras.Store(new(m.Eras().with(v)))
	m.outcome.Overruled = true
	return nil
}

// overwrite is the verdict log's. In a rehearsal, the judge's own findings spell a stretch that has only their checksum.
func (m *Machine) overwrite(s verdictlog.Stretch, replaced uint64) error {
	if err := m.requeue(s.After); err != nil {
		return err
	}
	if m.rehearsal != nil && s.Summed() {
		return m.respell(s, replaced)
	}
	return m.verdicts.Overwrite(s, replaced)
}

// disown has the first batch that differs from the judge's verdicts take the place of them all.
func (b *batches) disown() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := len(b.outputs); n > 0 {
		b.outputs = []output{{last: b.outputs[n-1].last}}
	}
}

func (b *batches) handOver(index uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.since = index
}

func (b *batchState) append(out []byte) []byte {
	out = varint.AppendUints(out, b.saved, b.oldLast, b.oldSum, uint64(len(b.outputs)))
	for _, o := range b.outputs {
		out = varint.AppendUints(out, o.index, o.last)
	}
	return out
}

// open follows the opening of the verdict log.
func (b *batches) open(r *varint.Reader, verdicts *verdictlog.Log) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.batchState = batchState{saved: r.Uint(), oldLast: r.Uint(), oldSum: r.Uint()}
	for range r.Count() {
		b.outputs = append(b.outputs, output{r.Uint(), r.Uint()})
	}
	verdicts.Release(b.saved)
}

// close holds the lock so that no release outlives it.
func (b *batches) close(verdicts *verdictlog.Log) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.batchState = batchState{}
	verdicts.Close()
}
