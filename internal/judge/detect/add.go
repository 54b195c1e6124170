package detect

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Add saves all of a frame's events or none, and copies what it keeps. A saved
// frame must be in History before the next call. Verdicts follow in Step.
func (d *Detector) Add(f *event.Frame) track.Result {
	o := track.Offer{Frame: f}
	d.add(&o)
	return o.Result
}

// AddAll is Add for many frames, and fills in their results. It passes the index of
// each that is saved to record, in order within a process, to be put in History.
func (d *Detector) AddAll(offers []track.Offer, record func(i int)) {
	d.store.AddKnown(offers, d.pool)
	d.saved = d.saved[:0]
	for i := range offers {
		if o := &offers[i]; o.Track != nil {
			o.Track.PrefetchOutcome()
			d.saved = append(d.saved, o)
			record(i)
		}
	}
	d.rouseAll(d.saved)
	d.store.GatherDeadlines(offers, d.pool)
	// A failure of History is kept, and Step reports it.
	_ = d.store.Guard(func() {
		for _, o := range d.saved {
			d.noteSaved(o)
		}
		d.noteLevel(d.saved)
		d.absorbAll(d.saved)
	})
	for i := range offers {
		if o := &offers[i]; !o.Done {
			if d.add(o); o.Track != nil {
				record(i)
			}
		}
	}
}

func (d *Detector) add(o *track.Offer) {
	if result, refused := d.refuseForgotten(o.Frame); refused {
		o.Result = result
		return
	}
	if err := d.checkRoom(o.Frame.Process); err != nil && !d.lenient() {
		o.Result = track.Result{Status: track.Malformed, Err: err, NextSeq: 1}
		return
	}
	if d.store.Add(o); o.Track != nil {
		_ = d.store.Guard(func() {
			d.noteSaved(o)
			d.wake(o.Track, o.Quiet)
		})
	}
}

func (d *Detector) noteSaved(o *track.Offer) {
	d.store.FollowUp(o, d.distrustOffsets, d.doubtClock)
	d.noteComeback(o)
	d.welcome(o, d.noteMembership(o))
	d.contestOverlap(o)
	d.prolongContest(o)
	d.noteTakeover(o)
	d.doubtRepeated(o)
	d.store.NoteSlew(o)
	d.pay(o)
}
