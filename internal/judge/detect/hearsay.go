package detect

import (
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

// What messages show of a clock concerns every shard that judges it. If History fails in any of these, Step reports it.

// Hearsay returns what to tell and ask other shards about clocks.
func (d *Detector) Hearsay() track.Hearsay { return d.store.Hearsay() }

// Check is track.Store.Check. It changes no later verdict.
func (d *Detector) Check(m track.Message) (contradicts, awaited bool) {
	_ = d.store.Guard(func() { contradicts, awaited = d.store.Check(m) })
	return contradicts, awaited
}

// Belie takes word that a message has contradicted a process's offsets at an event.
func (d *Detector) Belie(id track.EventID) {
	_ = d.store.Guard(func() { d.store.Belie(id, d.distrustOffsets) })
}

// News is track.Store.News.
func (d *Detector) News(sightings []track.Sighting) []track.Sighting { return d.store.News(sightings) }

// Heed takes word of what a receipt in another shard shows of its sender's clock.
func (d *Detector) Heed(s track.Sighting) {
	_ = d.store.Guard(func() { d.store.Heed(s, d.doubtClock) })
}

// Undelivered is track.Store.Undelivered.
func (d *Detector) Undelivered() []track.Deadline { return d.store.Undelivered() }

// Heeds is track.Store.Heeds. It changes no later verdict.
func (d *Detector) Heeds(deadline track.Deadline) (news bool) {
	_ = d.store.Guard(func() { news = d.store.Heeds(deadline) })
	return news
}

// Impose takes word of a time by which a message to another shard had left.
func (d *Detector) Impose(deadline track.Deadline) {
	_ = d.store.Guard(func() { d.store.Impose(deadline, d.doubtClock) })
}

// Delivered is track.Store.Delivered.
func (d *Detector) Delivered(stream event.Stream, serial uint64) { d.store.Delivered(stream, serial) }

// Handoff is track.Track.Handoff.
func (d *Detector) Handoff(process string, pos uint64, memo []byte) []byte {
	if t := d.store.Lookup(process); t != nil {
		_ = d.store.Guard(func() { memo = t.Handoff(pos, memo) })
	}
	return memo
}

// Preceding is track.Track.Preceding.
func (d *Detector) Preceding(process string, label int64) (pos uint64) {
	if t := d.store.Lookup(process); t != nil {
		_ = d.store.Guard(func() { pos = t.Preceding(label) })
	}
	return pos
}

// RelayStart is track.Track.RelayStart.
func (d *Detector) RelayStart(process string, wanted uint64, label, lag int64) (pos uint64) {
	if t := d.store.Lookup(process); t != nil {
		_ = d.store.Guard(func() { pos = t.RelayStart(wanted, label, lag) })
	}
	return pos
}

// Lag is track.Store.Lag.
func (d *Detector) Lag(label int64) int64 { return d.store.Lag(label) }
