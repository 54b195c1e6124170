package track

import (
	"slices"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/model/event"
)

// The receipt that accuses a clock may be saved in a store that lacks the sender, and so may the one that
// acquits it. Each store therefore keeps the latest that it has seen, for its caller to pass on to the others.

// Sighting is what a receipt shows of its sender's clock.
type Sighting struct {
	Sent EventID
	// Time is the stamp's reading, which is over farAhead past the cluster's time By which it had left.
	Time, By int64
	// Timely says instead that the message was not early, and followed such a one.
	Timely bool
}

func sightingOf(sent event.Stamp, by int64) Sighting {
	return Sighting{Sent: EventID{sent.Stream, sent.Seq}, Time: sent.Time, By: by}
}

func timelySighting(sent event.Stamp) Sighting {
	return Sighting{Sent: EventID{sent.Stream, sent.Seq}, Timely: true}
}

func (s *Sighting) stamp() event.Stamp {
	return event.Stamp{Stream: s.Sent.Stream, Seq: s.Sent.Seq, Full: !s.Timely, Time: s.Time}
}

// noteSighting keeps the latest of each sender.
func (t *Track) noteSighting(s Sighting) {
	i := slices.IndexFunc(t.sightings, func(known Sighting) bool { return known.Sent.Process == s.Sent.Process })
	if i < 0 {
		t.sightings = append(t.sightings, s)
	} else if earlierStamp(t.sightings[i].stamp(), s.stamp()) {
		t.sightings[i] = s
	}
}

// answerSightings replaces those of the frame's process for which it has a later message that was timely.
func (o *Offer) answerSightings() {
	for i, s := range o.Track.sightings {
		if s.Timely {
			continue
		}
		if timely, ok := o.answerTo(s.stamp()); ok {
			o.Track.sightings[i] = timelySighting(timely)
		}
	}
}

// News returns those of other stores' sightings that may begin or end a doubt here. It reads no events.
func (s *Store) News(sightings []Sighting) (news []Sighting) {
	for _, seen := range sightings {
		t := s.byName[seen.Sent.Process]
		if t == nil || !t.accusation.heeds(seen) {
			continue
		}
		if clock := t.latestClock(); clock == nil || !clock.Measured() {
			news = append(news, seen)
		}
	}
	return news
}

// heeds reports whether a sighting is news. Other stores go on telling of one that has been weighed here.
func (a *accusation) heeds(s Sighting) bool {
	if s.Timely {
		return a.proved.Full && earlierStamp(a.proved, s.stamp())
	}
	return earlierStamp(a.weighed, s.stamp()) && a.prefers(s.stamp())
}

// Heed takes in another store's sighting. It calls doubted as FollowUp does.
func (s *Store) Heed(seen Sighting, doubted func(from At)) {
	switch t := s.byName[seen.Sent.Process]; {
	case t == nil || !t.accusation.heeds(seen):
	case seen.Timely:
		t.acquitBy(seen.stamp())
	default:
		t.accuse(seen.stamp(), seen.By)
		t.weighClaim(doubted)
	}
}

func (s *Sighting) visit(c *serial.Codec) {
	seen := s.Sent.Seq != 0
	if c.Bools(&seen, &s.Timely); seen {
		c.String(&s.Sent.Process)
		serial.Ints(c, &s.Sent.Incarnation, &s.Sent.Seq)
		serial.Ints(c, &s.Time, &s.By)
	}
}
