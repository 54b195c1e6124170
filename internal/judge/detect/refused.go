package detect

import "time"

// Excuse takes time off the silence of the shard's own processes that it has refused meanwhile.
func (d *Detector) Excuse(elapsed time.Duration, refused func(process string) bool) {
	for _, t := range d.store.Tracks {
		if !t.Silenced() && refused(t.Name) && !d.copied(t) {
			t.Excuse(elapsed)
		}
	}
}

// Lists reports whether the rules spell out a name.
func (d *Detector) Lists(process string) bool { return d.listed[process] }
