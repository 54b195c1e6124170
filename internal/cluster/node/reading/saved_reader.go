package reading

import (
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
)

// SavedReader reads a replica's verdicts as far as they are saved, for as long as it serves. It never waits.
type SavedReader struct {
	host  Replica
	log   *verdictlog.Reader
	epoch uint64
	// after is the ordinal of the verdict being emitted, or else of the last that is both passed and saved.
	after int64
	// runs lists those in which the window may select any, once they are known.
	window past.Window
	runs   []bytime.Run
}

// NewReader returns one that sends a token when it has more to give.
func (h Replica) NewReader(after int64, filter verdictlog.Filter, wake chan<- struct{}) *SavedReader {
	return &SavedReader{host: h, epoch: h.Epoch(), log: h.Machine.Verdicts().NewReleasedReader(uint64(after), filter, wake), after: after}
}

// sound reports whether the replica has served throughout.
func (r *SavedReader) sound() bool { return r.host.Epoch() == r.epoch }

// Read is verdictlog.Reader.Read. After verdictlog.ErrClosed, a new reader must go on from after.
func (r *SavedReader) Read(emit func(*verdict.Verdict)) (more bool, err error) {
	if err := r.skipToWindow(); err != nil {
		return false, err
	}
	more, err = r.log.Read(func(v *verdict.Verdict) {
		if r.sound() && r.window.Covers(r.host.Shard, r.log.After(), v) {
			r.after = int64(r.log.After())
			emit(v)
		}
	})
	if !r.sound() {
		return false, verdictlog.ErrClosed
	}
	r.after = int64(r.log.Passed())
	return more, err
}

// skipToWindow passes unread over the verdicts that the window cannot select.
func (r *SavedReader) skipToWindow() (err error) {
	if r.window.Empty() {
		return nil
	}
	if r.runs == nil {
		r.runs, err = r.host.Machine.RunsIn(r.window.Period, r.window.LastingIn(r.host.Shard))
	}
	if err != nil {
		return err
	}
	for r.runs[0].Last <= r.log.After() {
		r.runs = r.runs[1:]
	}
	r.log.SkipTo(r.runs[0].After)
	return nil
}

// After is the ordinal from which a new reader would go on.
func (r *SavedReader) After() int64 { return r.after }

// Close ends the reader's tokens.
func (r *SavedReader) Close() { r.log.Close() }
