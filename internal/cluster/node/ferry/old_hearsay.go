package ferry

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A message that contradicts two processes' offsets concerns every shard that judges either. So a
// shard has each sender's home check the messages that it cannot, and tells the home of any process
// that it finds belied. It learns of the others from the homes of the processes that it copies.
// Word of a receipt that shows its sender's clock to be far ahead, or right again, goes the same way.
// All is worked out afresh from the logs each time, and nothing is sent while clocks are measured, agree, report no offsets and have dragged no HLC far.

const conferEvery = 500 * time.Millisecond

// Rumours is what a shard has for another: messages that its processes sent, their events that are belied, sightings of their clocks, and deadlines.
type Rumours struct {
	Messages  []track.Message
	Belied    []track.EventID
	Sightings []track.Sighting
	Deadlines []track.Deadline
}

// Findings is the answer. Awaited lists the messages whose sending is not saved yet.
type Findings struct {
	Contradicting, Awaited []track.Message
	Belied                 []track.EventID
	Sightings              []track.Sighting
}

// Examine is the home shard's side.
func Examine(ctx context.Context, home *host.Group, r Rumours) (found Findings, err error) {
	found.Contradicting, found.Awaited = home.Machine.Check(r.Messages)
	belied := slices.Clone(r.Belied)
	for _, m := range found.Contradicting {
		belied = append(belied, m.Sent)
	}
	here := home.Machine.Hearsay()
	found.Belied, found.Sightings = here.Belied, here.Sightings
	return found, errors.Join(belie(ctx, home, here.Trusted, belied), heed(ctx, home, r.Sightings), impose(ctx, home, r.Deadlines))
}

// heed commits those of the sightings that are news.
func heed(ctx context.Context, g *host.Group, sightings []track.Sighting) error {
	news := g.Machine.News(sightings)
	if len(news) == 0 {
		return nil
	}
	return g.Commit(ctx, g.Build(func(b *entry.Builder) {
		for _, s := range news {
			b.Sighting(entry.Sighting{Stream: s.Sent.Stream, Seq: s.Sent.Seq, Time: s.Time, By: s.By, Timely: s.Timely})
		}
	}), func(*shard.Outcome) {})
}

// belie commits those of the events whose processes are still trusted.
func belie(ctx context.Context, g *host.Group, trusted []string, events []track.EventID) error {
	if len(events) == 0 {
		return nil
	}
	trusted = slices.Sorted(slices.Values(trusted))
	events = slices.DeleteFunc(events, func(id track.EventID) bool {
		_, found := slices.BinarySearch(trusted, id.Process)
		return !found
	})
	if len(events) == 0 {
		return nil
	}
	return g.Commit(ctx, g.Build(func(b *entry.Builder) {
		for _, id := range events {
			b.Belie(entry.Belie(id))
		}
	}), func(*shard.Outcome) {})
}

// conference is one shard's dealings with one home. Each goes at its own pace, so a home that is down delays no other.
type conference struct {
	busy sync.Mutex
	// checked holds the sampled messages that the home has settled.
	checked map[track.Message]bool
}

// keepConferring exchanges rumours and findings, until ctx ends.
func (im *Importer) keepConferring(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	conferences := map[int]*conference{}
	for ctxtime.Sleep(ctx, conferEvery) {
		// In this order, a receipt's deadline never overtakes its sighting, which is more exact.
		deadlines := im.Group.Machine.UndeliveredDeadlines()
		hearsay := im.Group.Machine.Hearsay()
		byHome := im.sortRumours(hearsay, deadlines)
		for _, home := range slices.Sorted(maps.Keys(byHome)) {
			if conferences[home] == nil {
				conferences[home] = &conference{}
			}
			if c := conferences[home]; c.busy.TryLock() {
				calls.Go(func() {
					defer c.busy.Unlock()
					if err := im.confer(ctx, home, c, *byHome[home], hearsay.Trusted); err != nil {
						im.Log.Debug("no answer about clocks", "from", home, "error", err)
					}
				})
			}
		}
	}
}

// sortRumours has an entry, which may be empty, for each other shard whose findings matter.
func (im *Importer) sortRumours(h track.Hearsay, deadlines []track.Deadline) map[int]*Rumours {
	layout, _ := im.Layout()
	byHome := map[int]*Rumours{}
	about := func(process string) *Rumours {
		home := layout.Home(process)
		if byHome[home] == nil {
			byHome[home] = &Rumours{}
		}
		return byHome[home]
	}
	for _, process := range slices.Concat(h.Trusted, h.Unmeasured) {
		about(process)
	}
	for _, m := range h.Unchecked {
		r := about(m.Sent.Process)
		r.Messages = append(r.Messages, m)
	}
	for _, id := range h.Belied {
		r := about(id.Process)
		r.Belied = append(r.Belied, id)
	}
	for _, s := range h.Sightings {
		r := about(s.Sent.Process)
		r.Sightings = append(r.Sightings, s)
	}
	for _, d := range deadlines {
		about(d.Sent.Process).addDeadline(d)
	}
	delete(byHome, im.Shard)
	return byHome
}

func (im *Importer) confer(ctx context.Context, home int, c *conference, r Rumours, trusted []string) error {
	ctx, cancel := context.WithTimeout(ctx, inquiryWait)
	defer cancel()
	checked := map[track.Message]bool{}
	for _, m := range r.Messages {
		checked[m] = true
	}
	r.Messages = slices.DeleteFunc(r.Messages, func(m track.Message) bool { return c.checked[m] })
	found, err := im.Confer(ctx, home, r)
	if err != nil {
		return err
	}
	for _, m := range found.Awaited {
		delete(checked, m)
	}
	for _, m := range found.Contradicting {
		found.Belied = append(found.Belied, m.Received)
	}
	if err = belie(ctx, im.Group, trusted, found.Belied); err == nil {
		c.checked = checked
	}
	return errors.Join(err, heed(ctx, im.Group, found.Sightings), noteDelivered(ctx, im.Group, r.Deadlines))
}
