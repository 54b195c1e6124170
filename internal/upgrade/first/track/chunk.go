package track

import (
	"github.com/skewmon/skewmon/internal/model/event"
)

// Flags describe an event.
type Flags uint16

const (
	// Opens says that the event gives a state.
	Opens Flags = 1 << iota
	// Break says that the state was unknown since the previous event.
	Break
	// Unknown says that the state is unknown after this event.
	Unknown
	// Bad says that the clock was wrong at this event.
	Bad
	// Stepped says that the clock jumped since the previous event.
	Stepped
	// Torn says that the clock jumped since the open interval began.
	Torn
	// Dips says that an earlier event since the last jump has a greater reading.
	Dips
	// Early says that a message arrived more than epsilon before it was sent.
	Early

	// odd events need a closer look than their time and state.
	odd = Break | Unknown | Bad | Stepped | Dips | Early
)

// Point is one event.
type Point struct {
	// Time is the process's own reading.
	Time int64
	// Label is the reading corrected by the clock bounds. It never decreases
	// along a process, and is the time in which verdicts are given.
	Label int64
	HLC   event.HLC
	// open is the index of the event that opened the interval, or carried.
	open         uint16
	clock, shape uint16
	Flags        Flags
}

const carried = 1<<16 - 1

// Chunk is a decoded run of one incarnation's events, from a key frame on.
type Chunk struct {
	Points []Point

	track *Track
	// base is the position of Points[0].
	base uint64
	// plain is the index from which no event is odd.
	plain int
	// keys serves the first classifier, which is most often the only one.
	keys     keys
	Outline  Outline
	clocks   []Clock
	moreKeys []keys

	// seq is the number of Points[0] in its incarnation.
	seq, incarnation uint64
	// inherited is the seq that opened the state which Points[0] restates, when
	// the stream was joined in the middle of an interval.
	inherited uint64
	table     event.Table
	// carry holds the opening event of an interval from an earlier chunk.
	carry  *Chunk
	frames int
}

// full reports whether the next key frame starts another chunk.
func (c *Chunk) full() bool {
	return len(c.Points) >= event.KeyEvents || c.frames >= event.KeyFrames || c.Points[len(c.Points)-1].Time-c.Points[0].Time >= event.KeyTime
}

func (c *Chunk) holds(pos uint64) bool { return pos-c.base < uint64(len(c.Points)) }

// Clocks returns the clocks of the events from index i to j, both included.
func (c *Chunk) Clocks(i, j int) []Clock { return c.clocks[c.Points[i].clock : c.Points[j].clock+1] }

// Ready is the number of the chunk's events that may be judged.
func (c *Chunk) Ready() int {
	return int(min(uint64(len(c.Points)), max(c.track.ready, c.base)-c.base))
}

func (c *Chunk) state(i int) event.State {
	if i == 0 && c.inherited != 0 {
		return c.carry.state(0)
	}
	return event.State{Shape: c.table.Shapes[c.Points[i].shape], Values: c.table.ValuesOf(i)}
}
