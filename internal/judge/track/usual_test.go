package track

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/model/event"
)

const ms = int64(time.Millisecond)

// fickle is a process whose clock and bounds are mostly good, and now and then go wrong in any way.
type fickle struct {
	*rand.Rand
	event.Event
	encoder                 event.Encoder
	now, ahead, width, wall int64
}

func (p *fickle) seldom() bool { return p.IntN(150) == 0 }

// anySize is from a few microseconds to a few seconds, either way.
func (p *fickle) anySize() int64 { return (p.Int64N(8000*ms) - 4000*ms) >> p.IntN(20) }

func (p *fickle) addEvent() {
	p.now += p.Int64N(ms)
	p.Step, p.Gap, p.HasOffset = 0, p.seldom(), p.IntN(3000) == 0
	if p.IntN(400) == 0 {
		step := p.anySize()
		p.ahead, p.Step = p.ahead+step, step*p.Int64N(2)
	} else if p.seldom() {
		p.ahead, p.Step = 0, -p.ahead*p.Int64N(2)
	}
	p.Seq, p.Time, p.Offset = p.Seq+1, p.now+p.ahead, event.Range{Lo: p.ahead - ms, Hi: p.ahead + ms}
	p.HLC, p.HasState = event.HLC{L: max(p.HLC.L+1, p.Time+p.Int64N(8*ms))}, p.IntN(4) > 0
	p.Received = []event.Stamp{{Stream: event.Stream{Process: "other", Incarnation: 1}, Seq: p.Seq}}
	// Some stamps keep their times, and a few of those are early.
	if stamp := &p.Received[0]; p.Seq%3 == 0 || p.Incarnation%2 == 0 {
		stamp.Full, stamp.Time, stamp.HLC.L = true, p.Time+int64(p.Seq%7)*ms, p.HLC.L-1
	}
	p.encoder.Add(&p.Event)
}

func (p *fickle) frame() event.Frame {
	if p.seldom() {
		p.Incarnation, p.Seq, p.encoder = p.Incarnation+1, 0, event.Encoder{}
	}
	for range 1 + p.IntN(8) {
		p.addEvent()
	}
	if p.IntN(20) == 0 {
		p.width = 16 * ms >> p.IntN(8)
	}
	if p.seldom() {
		p.wall += p.anySize() >> 8
	}
	f := p.encoder.Cut(nil)
	f.Measured = event.Measurement{Arrived: p.now + p.wall + ms, Slewing: p.seldom()}
	if p.IntN(40) == 0 {
		return f
	}
	m := &f.Measured
	m.N, m.Wall, m.Acked = 2, p.wall, f.Seq-1-p.Uint64N(min(f.Seq, 10))
	for i := range m.N {
		m.Bounds[i] = event.Bound{Ref: uint64(i + 1), Range: event.Range{Lo: p.ahead - p.Int64N(p.width), Hi: p.ahead + p.Int64N(p.width)}}
	}
	if p.seldom() {
		m.Bounds[0].Ref = []uint64{event.CarriedRef, 3}[p.IntN(2)]
	}
	return f
}

func checkpointOf(s *Store) []byte {
	codec := serial.Writer(21, nil)
	s.Visit(codec, workerpool.New(1))
	return codec.Bytes()
}

func TestShortPathsChangeNothing(t *testing.T) {
	t.Parallel()
	const seeds, frames = 200, 400
	steady := 0
	for seed := range uint64(seeds) {
		p := &fickle{Rand: rand.New(rand.NewPCG(seed, 1)), now: 1_790_000_000_000 * ms, width: ms}
		p.Stream = event.Stream{Process: "p", Incarnation: 1}
		short, long := NewStore(&MemoryHistory{}, 5*time.Millisecond), NewStore(&MemoryHistory{}, 5*time.Millisecond)
		long.longWay = true
		for n := range frames {
			f := p.frame()
			got, want := Offer{Frame: &f}, Offer{Frame: &f}
			short.Add(&got)
			long.Add(&want)
			if got.Status != Saved || want.Status != Saved {
				t.Fatalf("seed %d, frame %d: %v, %v", seed, n, got.Err, want.Err)
			}
			a, b := got.Track.tail.Load(), want.Track.tail.Load()
			from, last := int(got.Pos-a.base), len(a.Points)-1
			for part, same := range map[string]bool{
				"events":     reflect.DeepEqual(a.Points[from:], b.Points[from:]),
				"clocks":     reflect.DeepEqual(a.Clocks(from, last), b.Clocks(from, last)),
				"outline":    a.Outline == b.Outline && a.plain == b.plain && a.odd.omitted == b.odd.omitted,
				"beliefs":    got.Track.writer.head == want.Track.writer.head && got.Track.writer.State == want.Track.writer.State,
				"checkpoint": bytes.Equal(checkpointOf(short), checkpointOf(long)),
			} {
				if !same {
					t.Fatalf("seed %d, frame %d: the %s differ", seed, n, part)
				}
			}
			if got.Track.writer.steady(&event.Record{Time: p.Time}) {
				steady++
			}
		}
	}
	if steady < seeds*frames/3 {
		t.Errorf("only %d frames left their process steady", steady)
	}
}
