package detect

import (
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
)

// An incarnation that takes a name from one that was just active is not judged at once. If the older
// lives on, Contest then comes before any of their common time has been called clear.
//
// The wait is 0.5 s, if the old incarnation had not ended and had saved an event that lately. If it saved
// more rarely, both times are one and a half of its longest recent pause, up to 4 s. To wait for an old
// holder that is frozen or cut off would delay the verdicts after every restart.

// noteTakeover lists a process whose new incarnation waits. A trace shows no second holder.
func (d *Detector) noteTakeover(o *track.Offer) {
	switch from, waits := o.Track.Takeover(); {
	case !waits || from != o.Pos:
	case d.config.Trace:
		d.endTakeover(o.Track)
	default:
		d.takeovers[o.Track] = true
	}
}

func (d *Detector) endTakeover(t *track.Track) {
	t.EndTakeover()
	d.wake(t, false)
}

func (d *Detector) awaitRivals(elapsed time.Duration) {
	d.endings.formers.expire(d.store.Now())
	for _, t := range slices.SortedFunc(maps.Keys(d.takeovers), func(a, b *track.Track) int { return a.Index - b.Index }) {
		if _, waits := t.Takeover(); !waits {
			delete(d.takeovers, t)
		} else if t.AwaitRival(elapsed) {
			d.wake(t, false)
		}
	}
}
