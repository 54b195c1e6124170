package bench

import (
	"bufio"
	"context"
	"io"
	"math/rand/v2"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// In a trace, clocks do not drift and vouch for their offsets, and every message
// takes the same time.
const (
	traceBound = int64(50 * time.Microsecond)
	traceDelay = int64(200 * time.Microsecond)
)

// trace makes the towers' events as JSON Lines, in simulated time, for the
// interfaces that take text. It keeps the truth for the referee.
type trace struct {
	*plan
	random *rand.Rand
	now    int64
	towers []tracedTower
	states []event.State
	truth  towers.Record
	line   []byte
}

type tracedTower struct {
	event.Event
	skew, changed int64
	channel       int32
	// seen and believed hold the newest seq and channel heard from each neighbour.
	seen     []uint64
	believed []int32
}

func newTrace(p *plan) (*trace, error) {
	// It is posted faster than it happened, and a cluster doubts events from the future. So it lies wholly in the past.
	length := int64(float64(p.Events) / p.offered() * float64(time.Second))
	t := &trace{plan: p, random: rand.New(rand.NewPCG(p.Seed, 0)), now: towers.Now() - 2*length}
	for channel := range p.load.Channels {
		state, err := jsonl.ParseState(p.rule.json(channel))
		if err != nil {
			return nil, err
		}
		t.states = append(t.states, state)
	}
	for i, name := range p.load.Graph.Names {
		degree := len(p.load.Graph.Neighbours[i])
		tower := tracedTower{skew: int64((t.random.Float64() - 0.5) * float64(p.load.Spread)), seen: make([]uint64, degree), believed: make([]int32, degree)}
		tower.Stream = event.Stream{Process: name, Incarnation: uint64(t.now / int64(time.Second))}
		tower.Offset = event.Range{Lo: tower.skew - traceBound, Hi: tower.skew + traceBound}
		t.towers = append(t.towers, tower)
	}
	return t, nil
}

// write makes the whole trace. A line is valid only during the call.
func (t *trace) write(emit func(tower int, line []byte) error) error {
	for i := range t.Events + len(t.towers) {
		t.now += 1 + int64(t.random.ExpFloat64()*1e9/t.offered())
		tower := t.random.IntN(len(t.towers))
		switch {
		case i < len(t.towers):
			tower = i
		case i >= t.Events:
			tower = i - t.Events
		}
		if err := emit(tower, t.change(tower, i >= t.Events)); err != nil {
			return err
		}
	}
	return nil
}

// change makes a tower's next event: a new channel, or the end of its stream.
func (t *trace) change(index int, last bool) []byte {
	tower := &t.towers[index]
	tower.Seq, tower.Time, tower.changed = tower.Seq+1, t.now+tower.skew, t.now
	tower.HasOffset, tower.HasState, tower.Last = tower.Seq == 1 && !t.NoBounds, !last, last
	newest := t.listen(index)
	if tower.HLC = (event.HLC{L: tower.Time}); !newest.Less(tower.HLC) {
		tower.HLC = event.HLC{L: newest.L, C: newest.C + 1}
	}
	tower.channel = towers.Pick(t.random, t.load.Channels, tower.believed)
	tower.State = t.states[tower.channel]
	t.truth.Changes = append(t.truth.Changes, towers.Change{
		Tower: int32(index), Channel: tower.channel, Incarnation: tower.Incarnation, Seq: tower.Seq,
		Reading: tower.Time, At: t.now, Due: t.now, Heard: int32(len(tower.Received)), Refused: last,
	})
	t.line = jsonl.AppendEvent(t.line[:0], &tower.Event)
	return t.line
}

// listen takes the neighbours' messages that have arrived, and returns the
// newest HLC that the tower knows of.
func (t *trace) listen(index int) event.HLC {
	tower := &t.towers[index]
	newest := tower.HLC
	tower.Received = tower.Received[:0]
	for i, from := range t.load.Graph.Neighbours[index] {
		other := &t.towers[from]
		if other.Seq == tower.seen[i] || other.changed+traceDelay > t.now {
			continue
		}
		if tower.seen[i] = other.Seq; t.random.Float64() >= t.load.Talk {
			continue
		}
		tower.believed[i] = other.channel
		tower.Received = append(tower.Received, event.Stamp{Stream: other.Stream, Seq: other.Seq, Full: true, Time: other.Time, HLC: other.HLC})
		t.truth.Heard = append(t.truth.Heard, towers.Heard{Seq: other.Seq, From: int32(from)})
		if newest.Less(other.HLC) {
			newest = other.HLC
		}
	}
	return newest
}

// judge scores all the verdicts on the trace.
func (t *trace) judge(ctx context.Context, verdicts io.Reader, result *Result) error {
	j := referee.New(t.refereeConfig())
	s := j.Subscribe()
	lines := bufio.NewScanner(verdicts)
	for lines.Scan() {
		s.Take(lines.Bytes(), t.now)
	}
	t.truth.Through = t.now + int64(2*referee.Deadline)
	if err := j.Advance(ctx, []*towers.Record{&t.truth}); err != nil {
		return err
	}
	j.Conclude()
	result.takeScore(j.Score(), nil)
	return lines.Err()
}
