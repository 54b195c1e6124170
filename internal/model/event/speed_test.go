package event_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// fleet is towers in a ring, each of which changes its state 2,000 times a second and tells its neighbours.
type fleet struct {
	name                 string
	neighbours, channels int
	// talk is the share of messages that are sent, and full that of stamps which keep their time.
	talk, full float64
	// perFrame is the mean number of events in a frame.
	perFrame int
	state    func(channel int) []event.Field
}

func channelState(channel int) []event.Field {
	return []event.Field{{Name: "channel", Value: event.Value{Kind: event.Int, Bits: uint64(channel)}}}
}

func stringState(channel int) []event.Field {
	return []event.Field{{Name: "band", Value: event.Value{Kind: event.String, Text: fmt.Sprint("channel-", channel)}}}
}

func mixedState(channel int) []event.Field {
	return slices.Concat(channelState(channel), stringState(channel), []event.Field{{Name: "on", Value: event.Value{Kind: event.Bool, Bits: 1}}})
}

var fleets = []fleet{
	{"tidewell4", 6, 64, 1, 0, 4, channelState},
	{"tidewell10", 6, 64, 1, 0, 10, channelState},
	{"tidewell80", 6, 64, 1, 0, 80, channelState},
	{"peak20", 6, 4096, 0.1, 0, 20, channelState},
	{"peak80", 6, 4096, 0.1, 0, 80, channelState},
	{"string", 6, 64, 1, 0, 10, stringState},
	{"fields", 6, 64, 1, 0, 10, mixedState},
	{"full", 6, 64, 1, 0.2, 10, channelState},
	{"hub", 60, 4096, 0.1, 0, 80, channelState},
}

const fleetSize = 64

// frames returns each flush of all towers in turn, and the number of events. A tower's incarnation is its index.
func (f fleet) frames() (frames []event.Frame, events int) {
	const meanGap, length = 500_000, 2_000_000_000
	random := rand.New(rand.NewPCG(1, 0))
	var towers [fleetSize]struct {
		event.Event
		encoder event.Encoder
		offset  int64
	}
	for i := range towers {
		towers[i].Stream, towers[i].offset = event.Stream{Process: fmt.Sprint("tower-", i), Incarnation: uint64(i)}, 1<<60+random.Int64N(4_000_000)
	}
	for now, flushed := int64(0), int64(0); now < length; now += 1 + int64(random.ExpFloat64()*meanGap/fleetSize) {
		i := random.IntN(fleetSize)
		t := &towers[i]
		t.Seq, t.Time, t.HasState = t.Seq+1, now+t.offset, true
		t.HLC.C++
		if t.Time > t.HLC.L {
			t.HLC = event.HLC{L: (t.Time/event.HLCGrain + 1) * event.HLCGrain}
		}
		t.State, _ = event.NewState(f.state(random.IntN(f.channels))...)
		t.encoder.Add(&t.Event)
		t.Received = t.Received[:0]
		for n := -f.neighbours / 2; n <= f.neighbours/2; n++ {
			to := &towers[(i+n+fleetSize)%fleetSize]
			if n == 0 || random.Float64() >= f.talk {
				continue
			}
			to.Received = slices.DeleteFunc(to.Received, func(s event.Stamp) bool { return s.Stream == t.Stream })
			to.Received = append(to.Received, event.Stamp{Stream: t.Stream, Seq: t.Seq, Full: random.Float64() < f.full, Time: t.Time, HLC: t.HLC})
			if to.HLC.Less(t.HLC) {
				to.HLC = t.HLC
			}
		}
		if now-flushed < int64(f.perFrame)*meanGap {
			continue
		}
		flushed = now
		for i := range towers {
			if e := &towers[i].encoder; e.Len() > 0 {
				events += e.Len()
				frames = append(frames, e.Cut(nil))
			}
		}
	}
	// Bodies lie side by side in a log entry.
	entry := make([]byte, 0, 64*events)
	for i := range frames {
		entry = append(entry, frames[i].Body...)
		frames[i].Body = entry[len(entry)-len(frames[i].Body):]
	}
	return frames, events
}

func BenchmarkUnpack(b *testing.B) {
	for _, f := range fleets {
		b.Run(f.name, func(b *testing.B) {
			frames, events := f.frames()
			var unpackers [fleetSize]event.Unpacker
			var tables [fleetSize]event.Table
			var batch event.Batch
			size := 0
			for b.Loop() {
				size = 0
				for i := range frames {
					frame := &frames[i]
					if frame.Key {
						tables[frame.Incarnation].Reset()
					}
					if err := unpackers[frame.Incarnation].Unpack(frame, &tables[frame.Incarnation], &batch); err != nil {
						b.Fatal(err)
					}
					size += len(frame.Body)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*events), "ns/event")
			b.ReportMetric(float64(size)/float64(events), "B/event")
		})
	}
}
