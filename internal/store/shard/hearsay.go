package shard

import (
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Hearsay returns what to tell and ask other shards about clocks.
func (m *Machine) Hearsay() (h track.Hearsay) {
	m.inspect(func(d *detect.Detector) { h = d.Hearsay() })
	return h
}

// Check sorts the messages that were sent by processes saved here. It leaves out those that the offsets allow.
func (m *Machine) Check(messages []track.Message) (contradicting, awaited []track.Message) {
	type finding struct{ contradicts, awaits bool }
	for i, found := range recallEach(m, messages, func(d *detect.Detector, message track.Message) (f finding) {
		f.contradicts, f.awaits = d.Check(message)
		return f
	}) {
		if found.contradicts {
			contradicting = append(contradicting, messages[i])
		} else if found.awaits {
			awaited = append(awaited, messages[i])
		}
	}
	return contradicting, awaited
}

func (m *Machine) belie(b *entry.Belie) {
	if m.detector != nil {
		m.detector.Belie(track.EventID(*b))
	}
}

// News returns those of other shards' sightings that are worth committing here.
func (m *Machine) News(sightings []track.Sighting) (news []track.Sighting) {
	m.inspect(func(d *detect.Detector) { news = d.News(sightings) })
	return news
}

func (m *Machine) heed(s *entry.Sighting) {
	if m.detector != nil {
		m.detector.Heed(track.Sighting{Sent: track.EventID{Stream: s.Stream, Seq: s.Seq}, Time: s.Time, By: s.By, Timely: s.Timely})
	}
}

// UndeliveredDeadlines returns those that other shards are to be told, with each stream's together.
func (m *Machine) UndeliveredDeadlines() (deadlines []track.Deadline) {
	m.inspect(func(d *detect.Detector) { deadlines = d.Undelivered() })
	return deadlines
}

// NewDeadlines returns those of another shard's that are worth committing here.
func (m *Machine) NewDeadlines(deadlines []track.Deadline) (news []track.Deadline) {
	// The sender drops them all, so one that could not be looked at counts as news.
	for i, needless := range recallEach(m, deadlines, func(d *detect.Detector, deadline track.Deadline) bool { return !d.Heeds(deadline) && d.Err() == nil }) {
		if !needless {
			news = append(news, deadlines[i])
		}
	}
	return news
}

func (m *Machine) impose(d *entry.Deadline) {
	if m.detector != nil {
		m.detector.Impose(track.Deadline{Sent: d.Sent, By: d.By, Until: d.Until, Lead: d.Lead})
	}
}

func (m *Machine) dropDelivered(d *entry.Delivered) {
	if m.detector != nil {
		m.detector.Delivered(d.Stream, d.Serial)
	}
}

// Handoff adds to a chunk's memo, which may be nil, the doubt that a copy from its position on must inherit.
func (m *Machine) Handoff(process string, pos uint64, memo []byte) []byte {
	handoff := memo
	m.recall(func(d *detect.Detector) { handoff = d.Handoff(process, pos, memo) })
	return handoff
}

// RelayStart returns where to copy a relay from, for a shard that wants the event at a position, has yet to decide a time, and has the given Lag.
func (m *Machine) RelayStart(process string, wanted uint64, time, lag int64) (pos uint64) {
	m.recall(func(d *detect.Detector) { pos = d.RelayStart(process, wanted, time, lag) })
	return pos
}

// Lag bounds how far the clocks which are judged here are behind the verdicts' times, from one of those on.
func (m *Machine) Lag(time int64) (lag int64) {
	m.inspect(func(d *detect.Detector) { lag = d.Lag(time) })
	return lag
}
