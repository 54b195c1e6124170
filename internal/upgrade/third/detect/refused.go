package detect

import (
	"time"

	"github.com/skewmon/skewmon/internal/upgrade/third/track"
)

// Excuse takes time off the silence of the shard's own processes that it has refused meanwhile.
func (d *Detector) Excuse(elapsed time.Duration, refused func(process string) bool) {
	for _, t := range d.store.Tracks {
		if d.excusable(t) && refused(t.Name) {
			t.Excuse(elapsed)
		}
	}
}

// EndSilence says that one of the shard's own processes has just been refused.
func (d *Detector) EndSilence(process string) {
	if t := d.store.Lookup(process); t != nil && d.excusable(t) {
		t.Excuse(t.Silence())
	}
}

func (d *Detector) excusable(t *track.Track) bool { return !t.Silenced() && !d.copied(t) }

// Lists reports whether the rules spell out a name.
func (d *Detector) Lists(process string) bool { return d.listed[process] }
