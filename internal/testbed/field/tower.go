package field

import (
	"math/rand/v2"
	"slices"

	"github.com/skewmon/skewmon/internal/model/event"
)

// tower is a process, and its newest event.
type tower struct {
	event.Event
	encoder event.Encoder
	offset  int64
	inbox   []letter
	// knows has the channels that it has heard of, by neighbour.
	knows map[int]int
	// arrived is when its last frame did.
	arrived int64
}

type letter struct {
	due           int64
	from, channel int
	stamp         event.Stamp
}

// advance starts the tower's next event, with the stamps that are due by then.
func (t *tower) advance(at int64) {
	t.Seq, t.Time, t.Received = t.Seq+1, t0+at+t.offset, t.Received[:0]
	newest := t.HLC
	t.inbox = slices.DeleteFunc(t.inbox, func(l letter) bool {
		if l.due >= at {
			return false
		}
		if newest.Less(l.stamp.HLC) {
			newest = l.stamp.HLC
		}
		t.knows[l.from] = l.channel
		t.Received = slices.DeleteFunc(t.Received, func(s event.Stamp) bool { return s.Stream == l.stamp.Stream })
		t.Received = append(t.Received, l.stamp)
		return true
	})
	t.HLC = event.HLC{L: (t.Time/event.HLCGrain + 1) * event.HLCGrain}
	if !newest.Less(t.HLC) {
		t.HLC = event.HLC{L: newest.L, C: newest.C + 1}
	}
}

// choose takes a channel, and tries once more if a neighbour is known to have it.
func (t *tower) choose(random *rand.Rand, channels int) int {
	channel := random.IntN(channels)
	for _, taken := range t.knows {
		if taken == channel {
			return random.IntN(channels)
		}
	}
	return channel
}

// set finishes the event as a change of state.
func (t *tower) set(state event.State) {
	t.HasState, t.State = true, state
	t.encoder.Add(&t.Event)
}

// cut finishes the event as a heartbeat, which ends a frame.
func (t *tower) cut() event.Frame {
	t.HasState = false
	t.encoder.Add(&t.Event)
	return t.encoder.Cut(nil)
}
