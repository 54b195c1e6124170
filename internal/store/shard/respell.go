package shard

import (
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// A batch that ends with a verdict too large for an entry has only a checksum. A rehearsal must find those verdicts itself.

const (
	// mostCatchUpSteps bounds the search, since a judge that is short of room never works off its backlog.
	mostCatchUpSteps = 1000
	// A verdict that cites less than smallWitness bytes is far from too large.
	smallWitness = 1 << 20
)

// catchUpFor has a rehearsal that is slower than the judge in charge work off its backlog before such a batch.
func (m *Machine) catchUpFor(v *entry.Verdicts) (err error) {
	more := m.rehearsal != nil && m.judge != nil && stretchOf(v).Summed() && !m.stopped() && !m.restsAsPlanned(m.outcome.Index)
	for step := 0; more && err == nil && step < mostCatchUpSteps; step++ {
		more, err = m.judge.step(0)
	}
	return err
}

// respell writes the rehearsal's findings in the place of a stretch, and fails unless the checksum agrees.
func (m *Machine) respell(s verdictlog.Stretch, replaced uint64) error {
	if err := m.verdicts.MakeWayFor(s, replaced); err != nil {
		return err
	}
	missing := func() uint64 {
		m.verdicts.Publish()
		_, last := m.verdicts.Bounds()
		return s.Last - min(last, s.Last)
	}
	// This judge may have found more before the large one. That stays in the queue, for a later batch or the handover.
	emit := func(v *verdict.Verdict) {
		if missing() > 1 || citedBytes(v) >= smallWitness {
			m.verdicts.Append(v)
		}
	}
	emitGroup := func(g *verdict.GroupClear) {
		if missing() > 1 {
			m.verdicts.AppendGroup(g)
		}
	}
	r := m.rehearsal
	if r.found.Show(r.fence, func() bool { return missing() > 0 }, emit, emitGroup); missing() > 0 || !m.verdicts.Holds(s) {
		return varint.ErrMalformed // That ends the rehearsal, so none of them is released.
	}
	return nil
}

func citedBytes(v *verdict.Verdict) (bytes int) {
	for _, name := range v.Processes {
		bytes += len(name)
	}
	for _, in := range v.Intervals {
		bytes += len(in.State.Shape) + len(in.State.Values)
	}
	return bytes
}
