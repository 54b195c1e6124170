package node

import (
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// confirmedReader reads a replica's verdicts as far as a second replica has reached the same. It never waits.
type confirmedReader struct {
	host  *held
	log   *verdictlog.Reader
	wake  chan<- struct{}
	epoch uint64
	// after is the ordinal of the verdict being emitted, or else of the last that is both passed and confirmed.
	// What the filter passes over counts too, since a sound replica may have a violation there.
	after int64
}

// newReader returns one that sends a token when it has more to give.
func (h *held) newReader(after int64, filter verdictlog.Filter, wake chan<- struct{}) *confirmedReader {
	return &confirmedReader{host: h, epoch: h.Epoch(), log: h.Machine.Verdicts().NewReader(uint64(after), filter, wake), wake: wake, after: after}
}

// sound reports whether the replica has served throughout.
func (r *confirmedReader) sound() bool { return r.host.Epoch() == r.epoch }

// read is verdictlog.Reader.Read. After verdictlog.ErrClosed, a new reader must go on from after.
func (r *confirmedReader) read(emit func(*verdict.Verdict)) (more bool, err error) {
	confirmed := r.host.Confirmed()
	more, err = r.log.ReadUpTo(confirmed, func(v *verdict.Verdict) {
		if r.sound() {
			r.after = int64(r.log.After())
			emit(v)
		}
	})
	if !r.sound() {
		return false, verdictlog.ErrClosed
	}
	if r.after = max(r.after, int64(min(r.log.After(), confirmed))); r.log.Stopped() {
		r.host.WakeBeyond(confirmed, r.wake)
	}
	return more, err
}

func (r *confirmedReader) close() {
	r.log.Close()
	r.host.StopWaking(r.wake)
}
