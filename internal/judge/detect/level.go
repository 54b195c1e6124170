package detect

import (
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// A backlog's frames are long, and are admitted by their first events. So all its senders are saved up to about where
// the newest frames begin: its level. A walk beyond that would stop at a relay that is just about to come, and be repeated.

const (
	// A frame is of a backlog if it spans longFrame, and arrived as long after its end.
	longFrame = int64(200 * time.Millisecond)
	// An entry shows a level if it has such frames of levelCrowd processes.
	levelCrowd = 8
)

// noteLevel makes the rules that read a backlog wait at its level.
func (d *Detector) noteLevel(saved []*track.Offer) {
	if d.store.Offline {
		return
	}
	level, late := int64(math.MaxInt64), make([]*track.Track, 0, levelCrowd)
	for _, o := range slices.Backward(saved) {
		if o.Frame.Count < longJump || o.Frame.Measured.N == 0 || slices.Contains(late, o.Track) {
			continue
		}
		from, to := o.Track.At(o.Pos).Label(), o.Track.Reached()
		if to-from >= longFrame && o.Frame.Measured.Arrived-to >= longFrame {
			level, late = min(level, from), append(late, o.Track)
		}
		if len(late) == levelCrowd {
			d.awaitLevel(late, level)
			return
		}
	}
}

func (d *Detector) awaitLevel(late []*track.Track, level int64) {
	for _, t := range late {
		for _, reader := range d.watchersOf(t).readers {
			reader.rule.account.Await(level)
		}
	}
}
