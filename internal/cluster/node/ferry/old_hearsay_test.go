package ferry

import (
	"context"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func newOldCrossing(t *testing.T) *crossing {
	t.Helper()
	c := newCrossingOn(t, shard.Judge{Version: detect.Version}, webPairs)
	c.importer.Confer = func(ctx context.Context, _ int, r Rumours) (Findings, error) { return Examine(ctx, c.home, r) }
	return c
}

// exchange saves a message that by both ends' offsets takes the given time.
func (c *crossing) exchange(from, to *host.Group, sender, receiver string, takes int64) {
	at := func(process string, time int64, count uint64) *event.Event {
		return &event.Event{
			Stream: event.Stream{Process: process, Incarnation: 1}, Seq: 1, Time: time, HLC: event.HLC{L: origin + 10*ms, C: count},
			HasOffset: true, Offset: event.Range{Lo: -ms / 10, Hi: ms / 10},
		}
	}
	sent, received := at(sender, origin, 0), at(receiver, origin+takes, 1)
	received.Received = []event.Stamp{{Stream: sent.Stream, Seq: 1, Full: true, Time: sent.Time, HLC: sent.HLC}}
	c.save(to, frameOf(received))
	c.save(from, frameOf(sent))
}

func beliedIn(g *host.Group, process string) bool {
	return slices.ContainsFunc(g.Machine.Hearsay().Belied, func(id track.EventID) bool { return id.Process == process })
}

func TestAContradictedOffsetIsDistrustedInEveryShardThatHasIt(t *testing.T) {
	t.Parallel()
	c := newOldCrossing(t)
	there, here := c.home, c.importer.Group
	c.exchange(there, here, c.named("honest-", 0), c.named("believer-", 1), ms)
	// The ends of this message never meet in one shard.
	sender, receiver := c.named("sender-", 0), c.named("receiver-", 1)
	c.exchange(there, here, sender, receiver, -3*ms)
	c.run()
	await.Until(t, "both ends to be belied", func() bool { return beliedIn(there, sender) && beliedIn(here, receiver) })

	// The shard that judges this sender never sees its message.
	c.exchange(there, there, c.member(), c.named("neighbour-", 0), -3*ms)
	await.Until(t, "the copy to be belied", func() bool { return beliedIn(here, c.member()) })
	if beliedIn(there, c.named("honest-", 0)) || beliedIn(here, c.named("believer-", 1)) {
		t.Error("a sound message has belied its ends")
	}
}

// speakers saves the events of unmeasured processes at their homes. A far clock has dragged all their HLCs.
type speakers struct {
	*crossing
	seqs map[string]uint64
	hlc  event.HLC
}

func newSpeakers(c *crossing) *speakers {
	return &speakers{c, map[string]uint64{}, event.HLC{L: origin + 20_000*ms}}
}

// save takes a reading and a time of arrival in milliseconds, and returns the event's stamp.
func (s *speakers) save(process string, time, arrived int64, received ...event.Stamp) event.Stamp {
	s.seqs[process]++
	s.hlc.C++
	ev := &event.Event{Stream: event.Stream{Process: process, Incarnation: 1}, Seq: s.seqs[process], Time: origin + time*ms, HLC: s.hlc, Received: received}
	f := frameOf(ev)
	f.Measured.Arrived = origin + arrived*ms
	s.crossing.save([]*host.Group{s.home, s.importer.Group}[s.layout.Home(process)], f)
	return event.Stamp{Stream: ev.Stream, Seq: ev.Seq, Full: true, Time: ev.Time, HLC: ev.HLC}
}

// The sender is 3 s fast, and its frames take as long. Only a receipt shows that, in a shard that may not judge it.
func TestALeadThatOnlyAReceiptShowsIsDoubtedInEveryShardThatHasItsSender(t *testing.T) {
	t.Parallel()
	for _, receiverHome := range []int{0, 1} {
		c := newOldCrossing(t)
		groups := []*host.Group{c.home, c.importer.Group}
		// Only shard 1 judges the members, and it has no copy of the stranger.
		sender, judging := c.named("stranger-", 0), groups[:1]
		if receiverHome == 0 {
			sender, judging = c.member(), groups
		}
		receiver, s := c.named("receiver-", receiverHome), newSpeakers(c)
		all := func(want track.Sighting) func() bool {
			return func() bool {
				return !slices.ContainsFunc(judging, func(g *host.Group) bool { return !slices.Contains(g.Machine.Hearsay().Sightings, want) })
			}
		}
		c.run()
		early := s.save(sender, 3000, 3001)
		s.save(receiver, 0, 1, early)
		await.Until(t, "the lead to be known", all(track.Sighting{Sent: track.EventID{Stream: early.Stream, Seq: early.Seq}, Time: early.Time, By: origin + ms}))
		timely := s.save(sender, 4000, 4001)
		s.save(receiver, 4001, 4002, timely)
		await.Until(t, "the doubt to end", all(track.Sighting{Sent: track.EventID{Stream: timely.Stream, Seq: timely.Seq}, Timely: true}))
	}
}

// The first receiver's frames are as late as the origin's, so only the next relay's receipt proves the lead.
func TestALeadCountsThatOnlyTwoRelaysInDifferentShardsShow(t *testing.T) {
	t.Parallel()
	for name, carry := range map[string]func(s *speakers, sent event.Stamp) []event.Stamp{
		"one late relay": func(s *speakers, sent event.Stamp) []event.Stamp {
			return []event.Stamp{s.save(s.named("first-", 0), 0, 3400, sent)}
		},
		"two late relays": func(s *speakers, sent event.Stamp) []event.Stamp {
			return []event.Stamp{s.save(s.named("second-", 0), 0, 3400, s.save(s.named("first-", 0), 0, 3400, sent))}
		},
		"beside a relay that is never saved": func(s *speakers, sent event.Stamp) []event.Stamp {
			first := s.save(s.named("first-", 0), 0, 3400, sent)
			s.hlc.C++
			return []event.Stamp{first, {Stream: event.Stream{Process: s.named("mute-", 0), Incarnation: 1}, Seq: 1, Full: true, Time: origin, HLC: s.hlc}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newOldCrossing(t)
			s := newSpeakers(c)
			far, next := c.named("far-", 0), c.named("next-", 1)
			// The drag is an old one, so the chain does not raise the HLC.
			s.save(next, -1, 0)
			s.save(next, 1, 2, carry(s, s.save(far, 3000, 3001))...)
			c.run()
			await.Until(t, "the origin's home to know that it is 3 s ahead", func() bool {
				return slices.ContainsFunc(c.home.Machine.Hearsay().Sightings, func(s track.Sighting) bool { return s.Sent.Process == far })
			})
		})
	}
}

func TestARelaysHomeIsToldOnlyOfAReceiptAtHomeThatMayShowALead(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		drag int64
		home int
		told bool
	}{
		"a far drag":             {20_000, 1, true},
		"a drag within a second": {900, 1, false},
		"a copy's receipt":       {20_000, 0, false},
	} {
		s := newSpeakers(newOldCrossing(t))
		s.hlc.L = origin + c.drag*ms
		relay := s.named("relay-", 0)
		sent := s.save(relay, 0, 1)
		f := frameOf(&event.Event{
			Stream: event.Stream{Process: s.named("receiver-", c.home), Incarnation: 1}, Seq: 1, Time: origin + ms,
			HLC: event.HLC{L: s.hlc.L, C: s.hlc.C + 1}, Received: []event.Stamp{sent},
		})
		f.Measured.Arrived = origin + 2*ms
		s.crossing.save(s.importer.Group, f)
		undelivered := s.importer.Group.Machine.UndeliveredDeadlines
		if got := undelivered(); (len(got) > 0) != c.told || c.told && got[0].Sent != sent {
			t.Errorf("%s: the home is to be told %+v", name, got)
		}
		s.run()
		await.Until(t, "the deadline to be dropped", func() bool { return len(undelivered()) == 0 })
	}
}
