package event_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/event"
)

func randomState(random *rand.Rand) event.State {
	fields := []event.Field{
		{Name: "n", Value: event.Value{Kind: event.Int, Bits: random.Uint64() >> random.IntN(64)}},
		{Name: "text", Value: event.Value{Kind: event.String, Text: strings.Repeat("é", random.IntN(90))}},
		{Name: "on", Value: event.Value{Kind: event.Bool, Bits: 1}},
		{Name: "x", Value: event.Value{Kind: event.Float, Bits: random.Uint64()}},
		{Name: "nothing"},
	}
	state, _ := event.NewState(fields[:1+random.IntN(len(fields))]...)
	return state
}

// randomStream uses every field, with both the usual and the awkward values.
func randomStream(seed uint64, n int) []event.Event {
	random := rand.New(rand.NewPCG(seed, 0))
	rarely := func() bool { return random.IntN(10) == 0 }
	events, time, hlc := make([]event.Event, n), int64(1_790_000_000_000_000_000), event.HLC{L: 1 << 60}
	for i := range events {
		time += random.Int64N(2_000_000) - 500_000
		switch hlc.C++; {
		case rarely():
			hlc = event.HLC{L: hlc.L + 1 + random.Int64N(1<<40), C: random.Uint64() >> 1}
		case !rarely():
			hlc = event.HLC{L: hlc.L + event.HLCGrain*(1+random.Int64N(200))}
		}
		ev := event.Event{Stream: event.Stream{Process: "p", Incarnation: seed}, Seq: uint64(i + 1), Time: time, Gap: rarely(), Last: i == n-1}
		if ev.HasState = !rarely(); ev.HasState {
			ev.State = randomState(random)
		}
		if ev.HasOffset = rarely(); ev.HasOffset {
			ev.Offset, ev.Step = event.Range{Lo: -random.Int64N(1 << 50), Hi: 5}, random.Int64N(100)-50
		}
		if !rarely() {
			ev.HLC = hlc
			for range random.IntN(10) {
				s := event.Stamp{Stream: event.Stream{Process: fmt.Sprint("q", random.IntN(40)), Incarnation: 1}, Seq: uint64(i + 1 + random.IntN(9))}
				if s.Full = rarely(); s.Full {
					s.Time, s.HLC = time+random.Int64N(1<<40), event.HLC{L: hlc.L - 1, C: random.Uint64()}
				}
				ev.Received = append(ev.Received, s)
			}
		}
		events[i] = ev
	}
	return events
}

// busyStream is like an SDK's, but now and then a sender's seq leaps, or falls, or is near the limit.
func busyStream(seed uint64, n int) []event.Event {
	random := rand.New(rand.NewPCG(seed, 0))
	events, time, hlc := make([]event.Event, n), int64(1_790_000_000_000_000_000), event.HLC{L: 1 << 60}
	seqs := make([]uint64, []int{6, 40, 9000}[seed%3])
	for i := range events {
		time += random.Int64N(1 << random.IntN(30))
		if hlc.C++; random.IntN(3) == 0 {
			hlc = event.HLC{L: hlc.L + event.HLCGrain*(1+random.Int64N(130))}
		}
		ev := event.Event{Stream: event.Stream{Process: "p", Incarnation: 1}, Seq: uint64(i + 1), Time: time, HLC: hlc}
		if ev.HasState = random.IntN(8) > 0; ev.HasState && seed%2 == 0 {
			ev.State, _ = event.NewState(event.Field{Name: "n", Value: event.Value{Kind: event.Int, Bits: random.Uint64N(1 << random.IntN(34))}})
		} else if ev.HasState {
			ev.State, _ = event.NewState(event.Field{Name: "s", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", random.IntN(9))}})
		}
		for range random.IntN(8 + len(seqs)/200) {
			peer := random.IntN(len(seqs))
			seq := seqs[peer] + random.Uint64N(8)
			if random.IntN(200) == 0 {
				seq = []uint64{seq + 1<<19 - random.Uint64N(2000), seq / 2, event.MaxTime - 20}[random.IntN(3)]
			}
			seqs[peer] = min(max(seq, 1), event.MaxTime)
			ev.Received = append(ev.Received, event.Stamp{Stream: event.Stream{Process: fmt.Sprint("q", peer), Incarnation: 1}, Seq: seqs[peer]})
		}
		events[i] = ev
	}
	return events
}

func encode(events []event.Event, size int) (frames []event.Frame) {
	var e event.Encoder
	for i := range events {
		if e.Add(&events[i]); e.Len() == size || i == len(events)-1 {
			frames = append(frames, e.Cut(nil))
		}
	}
	return frames
}

func decode(frames []event.Frame) (events []event.Event, err error) {
	var d event.Decoder
	for i := range frames {
		for d.Open(&frames[i]); d.Next(); {
			events = append(events, d.Event().Clone())
		}
		if d.Err() != nil {
			return nil, d.Err()
		}
	}
	return events, nil
}

func TestFramesKeepEveryFact(t *testing.T) {
	for seed := range uint64(30) {
		want := randomStream(seed, 700)
		got, err := decode(encode(want, 1+int(seed)))
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: the events changed; error: %v", seed, err)
		}
	}
}

func TestBusyFramesKeepEveryStamp(t *testing.T) {
	for seed := range uint64(12) {
		events := busyStream(seed, 1500)
		if got, err := decode(encode(events, 1+int(seed)*20)); err != nil || !reflect.DeepEqual(got, events) {
			t.Fatalf("seed %d: the events differ, or %v", seed, err)
		}
	}
}

func TestDecodingCanStartAtAnyKeyFrame(t *testing.T) {
	events := randomStream(1, 3000)
	frames, keys := encode(events, 20), 0
	for i, f := range frames {
		got, err := decode(frames[i:])
		if f.Key != (err == nil) || f.Key && !reflect.DeepEqual(got, events[f.Seq-1:]) {
			t.Fatalf("from frame %d (key: %t): %v", i, f.Key, err)
		}
		if f.Key {
			keys++
		}
	}
	if keys < len(events)/(event.KeyEvents+20) {
		t.Fatalf("only %d key frames", keys)
	}
}

// Stored logs hold these bytes, so a change to them needs a new format version.
func TestBodyFormat(t *testing.T) {
	state, _ := event.NewState(event.Field{Name: "c", Value: event.Value{Kind: event.Int, Bits: 11}})
	p, q := event.Stream{Process: "p", Incarnation: 1}, event.Stream{Process: "q", Incarnation: 2}
	body := encode([]event.Event{
		{Stream: p, Seq: 1, Time: 100, HLC: event.HLC{L: event.HLCGrain}, HasState: true, State: state, Received: []event.Stamp{{Stream: q, Seq: 9}}},
		{Stream: p, Seq: 2, Time: 101, HLC: event.HLC{L: event.HLCGrain, C: 1}, HasState: true, State: state, Received: []event.Stamp{{Stream: q, Seq: 12}}},
	}, 2)[0].Body
	if got, want := fmt.Sprintf("% x", body), "06 a0 c8 01 0c 12 41 10 08 04 01 71 02 12 06 00 01 03 02 01 63 16 2e 00 02 16 16"; got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}

func TestEventsThatBreakTheRulesAreRefused(t *testing.T) {
	p := event.Stream{Process: "p"}
	first := event.Event{Stream: p, Seq: 1, HLC: event.HLC{L: 5}}
	for cause, second := range map[string]event.Event{
		"does not rise": {HLC: event.HLC{L: 5}},
		"no hlc":        {Received: []event.Stamp{{Stream: p, Seq: 1}}},
		"out of range":  {Time: -1},
		"malformed":     {HLC: event.HLC{L: 6}, Received: []event.Stamp{{Stream: p, Seq: 1, Full: true, HLC: event.HLC{L: 6}}}},
	} {
		if _, err := decode(encode([]event.Event{first, second}, 2)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("want an error with %q, got %v", cause, err)
		}
	}
}

func TestARefusalNamesItsEvent(t *testing.T) {
	for what, spoil := range map[string]func(before, ev *event.Event){
		"a falling hlc":   func(before, ev *event.Event) { ev.HLC.L = before.HLC.L - 1 },
		"a falling count": func(before, ev *event.Event) { before.HLC.C, ev.HLC = 1000, event.HLC{L: before.HLC.L, C: 999} },
		"a late time":     func(_, ev *event.Event) { ev.Time = event.MaxTime + 1 },
		"seq 0": func(_, ev *event.Event) {
			ev.Received = []event.Stamp{{Stream: event.Stream{Process: "q0", Incarnation: 1}}}
		},
		"too many stamps": func(_, ev *event.Event) {
			ev.Received = slices.Repeat([]event.Stamp{{Stream: ev.Stream, Seq: 1}}, event.MaxStamps+1)
		},
		"half a value": func(_, ev *event.Event) {
			ev.HasState, ev.State = true, event.State{Shape: "\x02\x01n", Values: []byte{0x80}}
		},
		"a value too many": func(_, ev *event.Event) {
			ev.HasState, ev.State = true, event.State{Shape: "\x01\x01b", Values: []byte{1, 1}}
		},
		"a bad shape":    func(_, ev *event.Event) { ev.HasState, ev.State = true, event.State{Shape: "\x09"} },
		"a bad offset":   func(_, ev *event.Event) { ev.HasOffset, ev.Offset = true, event.Range{Lo: 1} },
		"an earlier end": func(before, _ *event.Event) { before.Last = true },
	} {
		events := busyStream(0, 30)
		spoil(&events[23], &events[24])
		if _, err := decode(encode(events, 10)); err == nil || !strings.HasPrefix(err.Error(), "event 25 ") {
			t.Errorf("%s gave: %v", what, err)
		}
	}
}

// extremeStream has numbers of every width.
func extremeStream(seed uint64, n int) []event.Event {
	random := rand.New(rand.NewPCG(seed, 0))
	most := 1 + random.IntN(64)
	number := func() uint64 { return random.Uint64() >> (64 - most) >> random.IntN(3) }
	events := make([]event.Event, n)
	var hlc event.HLC
	for i := range events {
		hlc = event.HLC{L: hlc.L + 1 + int64(number()>>1)/int64(n), C: number()}
		stamp := event.Stamp{Stream: event.Stream{Process: fmt.Sprint("q", random.IntN(2))}, Seq: 1 + number()%event.MaxTime}
		events[i] = event.Event{Stream: event.Stream{Process: "p"}, Seq: uint64(i + 1), Time: int64(number() % event.MaxTime), HLC: hlc, Received: []event.Stamp{stamp}}
	}
	return events
}

func TestFramesKeepNumbersOfEveryWidth(t *testing.T) {
	for seed := range uint64(2000) {
		events := extremeStream(seed, 8)
		if got, err := decode(encode(events, 1+int(seed%8))); err != nil || !reflect.DeepEqual(got, events) {
			t.Fatalf("seed %d: the events differ, or %v", seed, err)
		}
	}
}

// The file has the third release's frames of these events, 50 to a frame: for each whether it is a key frame, and its body.
func earlierFrames(tb testing.TB) (frames []event.Frame, events []event.Event) {
	tb.Helper()
	stored, err := os.ReadFile("testdata/third-release.frames")
	if err != nil {
		tb.Fatal(err)
	}
	events = slices.Concat(randomStream(1, 100), busyStream(0, 600), busyStream(1, 100))
	r := varint.NewReader(stored)
	for part := range slices.Chunk(events, 50) {
		frames = append(frames, event.Frame{Stream: part[0].Stream, Seq: part[0].Seq, Count: len(part), Key: r.Byte() != 0, Body: r.Bytes()})
	}
	return frames, events
}

func TestFramesOfEarlierReleasesAreRead(t *testing.T) {
	earlier, events := earlierFrames(t)
	got, err := decode(slices.Concat(earlier, encode(events[:100], 7), earlier))
	if err != nil || !reflect.DeepEqual(got, slices.Concat(events, events[:100], events)) {
		t.Fatalf("the events differ, or %v", err)
	}
}

func TestABodyOfAnotherLengthIsRefused(t *testing.T) {
	frame := encode(randomStream(1, 20), 20)[0]
	whole := append(slices.Clone(frame.Body), 0, 0)
	for size := range whole {
		changed := frame
		changed.Body = whole[:size]
		if _, err := decode([]event.Frame{changed}); (err == nil) != (size == len(frame.Body)) {
			t.Fatalf("%d bytes of %d gave: %v", size, len(frame.Body), err)
		}
	}
}

// FuzzDecoder takes a key frame, and one that continues it.
func FuzzDecoder(f *testing.F) {
	earlier, _ := earlierFrames(f)
	f.Add(earlier[2].Body, earlier[3].Body, 50)
	for seed := range uint64(5) {
		for _, events := range [][]event.Event{randomStream(seed, 8), busyStream(seed, 20), extremeStream(seed, 6), listStream(seed, 8, 20)} {
			frames := encode(events, len(events)/2)
			f.Add(frames[0].Body, frames[1].Body, len(events)/2)
		}
	}
	f.Fuzz(func(t *testing.T, key, next []byte, count int) {
		p := event.Stream{Process: "p"}
		frames := []event.Frame{{Stream: p, Seq: 1, Count: count, Key: true, Body: key}, {Stream: p, Seq: uint64(1 + count), Count: count, Body: next}}
		for n := range frames {
			events, err := decode(frames[:n+1])
			if err != nil {
				return
			}
			if again, err := decode(encode(events, count)); err != nil || !reflect.DeepEqual(again, events) {
				t.Fatalf("accepted events do not survive encoding: %v", err)
			}
			if slices.ContainsFunc(events, func(ev event.Event) bool { return !wellFormed(ev.State) }) {
				t.Fatal("a state's values do not fit its shape")
			}
		}
	})
}

func wellFormed(s event.State) bool {
	columns, err := event.Columns(s.Shape)
	for _, c := range columns {
		size := event.ValueSize(c.Kind, s.Values)
		if size < 0 {
			return false
		}
		s.Values = s.Values[size:]
	}
	return err == nil && len(s.Values) == 0
}
