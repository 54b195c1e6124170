package track

import "github.com/skewmon/skewmon/internal/model/event"

// A copy may have been given up on while its own store goes on, as after a restore. If the next frame there is a
// key frame, the copy need not wait for that store's next memo: it has all the events that make one.

// Resumption returns the Offer.Foreign of such a frame.
func Resumption() []byte { return []byte{resumptionMark} }

// Recut returns the Offer.Foreign of a frame that was cut anew as a key frame. It resumes as a Resumption does.
// The sender's next frame may continue the original, and would be misread here. So it counts as Skipped unless it is a key frame.
func Recut() []byte { return []byte{recutMark} }

// IsRecut reports whether an Offer.Foreign is that of a Recut.
func IsRecut(foreign []byte) bool { return len(foreign) == 1 && foreign[0] == recutMark }

// These are no memo's version.
const resumptionMark, recutMark = 0xfd, 0xfc

// admitResumed is admit for a Resumption or a Recut, and makes its memo.
func (t *Track) admitResumed(f *event.Frame) (r Result, memo []byte) {
	if info, begun := t.Info(); !begun || !t.silenced || !f.Key || f.Incarnation != info.Incarnation || f.Seq != info.NextSeq {
		return t.admit(f, false), nil
	}
	if err := t.store.Guard(func() {
		// Reading the last event brings back the writer.
		last := t.At(t.count - 1)
		scratch := writer{head: t.writer.head}
		scratch.State = t.writer.State
		memo = scratch.carryOn(t.store.newChunk(t), last)
	}); err != nil {
		return Result{Status: Failed, Err: err}, nil
	}
	return t.accepts(f), memo
}
