// Package field computes in advance the frames of made-up networks of towers, so that a judge can be timed alone.
package field

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/topology"
)

const (
	ms = int64(time.Millisecond)
	t0 = 1_790_000_000_000 * ms
)

// field is a network whose towers take random channels, and tell their neighbours.
type field struct {
	graph    topology.Graph
	channels int
	// talk is the share of changes that a neighbour hears of.
	talk      float64
	unbounded bool
	// slack widens the bounds on each side, as after an outage.
	slack int64
	// vague widens the first tower's further.
	vague int64
	// estimated gives each frame its clock's true offset as the estimate.
	estimated bool
	// rate gives a tower's changes a second; the default is 2,000.
	rate func(tower int) float64
	// when replaces the condition. Each edge has a separation from 1 to 3.
	when string
	// keys, if set, gives each state a list of its channel and the two above, and two towers in three so many more of their own.
	keys *int
	// wide adds an `all` rule with this condition.
	wide string
	// group, if set, is the rest of the only rule, which is over all the towers.
	group string
	// lasts, if set, is every rule's `for`.
	lasts string
	// everyPair watches all pairs, and not only neighbours.
	everyPair bool
	// fast is how far ahead the first tower's clock is.
	fast int64
	// scatter widens the spread of all clocks. A stamp that arrives early then keeps its time, as the SDK's does.
	scatter int64
	// dragged is how far ahead all HLCs begin.
	dragged int64
	// flush is the time between a tower's frames.
	flush int64
	// rough gives each tower the bounds of its own path across a network, and now and then a poor measurement or a late frame.
	rough bool
	// lag gives how long a tower's frames take to arrive.
	lag func(tower int) int64
}

func (f field) rules() string {
	if f.group != "" {
		return fmt.Sprintf("epsilon: 5ms\nrules:\n  - {name: many, over: all, processes: [%s], %s}\n", strings.Join(f.graph.Names, ", "), f.group)
	}
	var edges []string
	for i, e := range f.graph.Edges() {
		edge := e[0] + ", " + e[1]
		if strings.Contains(f.when, "edge.") {
			edge += fmt.Sprintf(", {separation: %d}", 1+i%3)
		}
		edges = append(edges, "["+edge+"]")
	}
	over := "neighbours"
	if f.everyPair {
		over = "pairs, processes: ['tower-*']"
	}
	source := fmt.Sprintf("epsilon: 5ms\ntopology: [%s]\nrules:\n  - {name: clash, over: %s, when: '%s'}\n", strings.Join(edges, ", "), over, cmp.Or(f.when, "a.ch == b.ch"))
	if f.wide != "" {
		source += fmt.Sprintf("  - {name: every, over: all, processes: [%s], when: %s}\n", strings.Join(f.graph.Names, ", "), f.wide)
	}
	if f.lasts != "" {
		source = strings.ReplaceAll(source, "over:", "for: "+f.lasts+", over:")
	}
	return source
}

// moment is a tower's change of state, or the end of its frame.
type moment struct {
	at    int64
	tower int
	flush bool
}

func (f field) moments(random *rand.Rand, length int64) (moments []moment) {
	for i := range f.graph.Names {
		rate := 2000.0
		if f.rate != nil {
			rate = f.rate(i)
		}
		for at := int64(0); at < length; at += 1 + int64(random.ExpFloat64()*1e9/rate) {
			moments = append(moments, moment{at, i, false})
		}
		// Clients flush together, and each of three nodes proposes its share.
		for at := int64(i%3)*ms + 1 + random.Int64N(ms); at < length+f.flush; at += f.flush {
			moments = append(moments, moment{at, i, true})
		}
	}
	slices.SortStableFunc(moments, func(a, b moment) int { return cmp.Compare(a.at, b.at) })
	return moments
}

// frames returns those that arrive in each millisecond.
func (f field) frames(length int64) [][]event.Frame {
	random, towers := rand.New(rand.NewPCG(1, 2)), make([]tower, len(f.graph.Names))
	for i := range towers {
		towers[i].Stream = event.Stream{Process: f.graph.Names[i], Incarnation: uint64(i + 1)}
		towers[i].offset, towers[i].knows = random.Int64N(4*ms+f.scatter)-2*ms-f.scatter/2, map[int]int{}
		if f.dragged > 0 {
			towers[i].HLC.L = (t0 + f.dragged) / event.HLCGrain * event.HLCGrain
		}
	}
	towers[0].offset += f.fast
	batches := make([][]event.Frame, (length+f.flush)/ms+1)
	for _, m := range f.moments(random, length) {
		t := &towers[m.tower]
		t.advance(m.at)
		for i := range t.Received {
			s := &t.Received[i]
			s.Full = f.scatter > 0 && s.Time > t.Time+5*ms
		}
		if m.flush {
			frame := t.cut()
			f.measure(random, m.tower, t.offset, &frame)
			t.arrived = max(t.arrived, m.at+f.delay(random, m.tower))
			batch := &batches[min(int(t.arrived/ms), len(batches)-1)]
			*batch = append(*batch, frame)
			continue
		}
		channel := t.choose(random, f.channels)
		t.set(f.state(m.tower, channel, t.Seq))
		for _, n := range f.graph.Neighbours[m.tower] {
			if random.Float64() < f.talk {
				due := m.at + int64(random.ExpFloat64()*200_000)
				stamp := event.Stamp{Stream: t.Stream, Seq: t.Seq, Time: t.Time, HLC: t.HLC}
				towers[n].inbox = append(towers[n].inbox, letter{due, m.tower, channel, stamp})
			}
		}
	}
	return batches
}

func (f field) state(tower, channel int, seq uint64) event.State {
	fields := []event.Field{{Name: "ch", Value: event.Value{Kind: event.Int, Bits: uint64(channel)}}}
	if f.keys != nil {
		var list event.ListBuilder
		for i := range uint64(3 + *f.keys*min(tower%3, 1)) {
			key := uint64(channel) + i
			if i >= 3 {
				key = uint64(tower+1)<<20 + seq/2 + i
			}
			_ = list.Add(event.Value{Kind: event.Int, Bits: key}) // The loads' lists are within the limit.
		}
		fields = append(fields, event.Field{Name: "keys", Value: list.Value()})
	}
	state, _ := event.NewState(fields...)
	return state
}

// measure gives a frame its bounds against three nodes.
func (f field) measure(random *rand.Rand, tower int, offset int64, frame *event.Frame) {
	slack := f.slack
	if tower == 0 {
		slack += f.vague
	}
	if f.rough {
		slack += 600_000 + int64(tower*7919%500)*1000 + int64(random.ExpFloat64()*50_000)
		if random.IntN(200) == 0 {
			slack += 2 * ms
		}
	}
	for i := 0; i < 3 && !f.unbounded; i++ {
		bounds := event.Range{Lo: offset - slack - 20_000 - random.Int64N(40_000), Hi: offset + slack + 20_000 + random.Int64N(40_000)}
		frame.Measured.N, frame.Measured.Bounds[i] = i+1, event.Bound{Ref: uint64(i + 1), Range: bounds}
	}
	frame.Measured.Acked = frame.Seq - 1
	if f.estimated {
		frame.Measured.Estimated, frame.Measured.Estimate = true, offset
	}
}

// delay is how long a tower's next frame takes to arrive.
func (f field) delay(random *rand.Rand, tower int) (delay int64) {
	if f.lag != nil {
		delay = f.lag(tower)
	}
	if f.rough && random.IntN(20) == 0 {
		delay += random.Int64N(6 * ms)
	}
	return delay
}
