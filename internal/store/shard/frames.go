package shard

import (
	"errors"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

var errHandle = errors.New("the frame's handle names no stream")

// addFrames gives a result to each of the outcome's frames that has none.
func (m *Machine) addFrames() error {
	out := &m.outcome
	first := len(out.Results)
	frames := out.Frames[first:]
	if m.judge == nil {
		out.Early, out.Frames = out.Early || len(frames) > 0, out.Frames[:0]
		return nil
	}
	for i := range frames {
		out.Results = append(out.Results, m.resolve(&frames[i], first+i))
	}
	err := m.judge.add(frames, out.Results[first:])
	m.numberStreams(frames, out.Results[first:])
	return err
}

// resolve fills in the stream of one of the entry's frames. The result is Saved unless the frame is refused for how it came.
func (m *Machine) resolve(f *entry.Frame, number int) admission.Result {
	switch {
	case m.wasRefused(number):
	case m.streams.Resolve(f):
		if !m.strays(f) {
			return admission.Result{}
		}
	case m.streams.Issued(f.Handle):
		// The stream expired while the entry was under way.
	default:
		return admission.Result{Status: admission.Malformed, Err: errHandle}
	}
	return admission.Result{Status: admission.Stale}
}

// record puts a saved frame in the history.
func (m *Machine) record(f *entry.Frame, r *admission.Result) error {
	err := m.renew(f.Process, r)
	spooled := m.spools[historySpool].End()
	m.history.Record(r.Process, r.Pos, r.Memo, m.outcome.Index, f)
	m.retention.indexed += m.spools[historySpool].End() - spooled
	m.events += uint64(f.Count)
	return err
}

// outlivedChunk reports whether the chunk before a key frame is to end because of a mark.
func (m *Machine) outlivedChunk(id uint32, f *entry.Frame) bool {
	_, end := m.history.Extent(id)
	return end != 0 && m.history.Outlived(id, f.Size)
}
