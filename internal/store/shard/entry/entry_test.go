package entry

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// typical is a frame as the SDK's traffic gives it: the other bounds follow the first.
func typical(rng *rand.Rand) event.Frame {
	seq := 1_000_000 + rng.Uint64N(1000)
	f := event.Frame{Seq: seq, Count: 10, Body: make([]byte, 90), Measured: event.Measurement{N: 4, Wall: 1 << 60, Acked: seq - 20}}
	f.Measured.Arrived = 1<<60 + rng.Int64N(20)*event.ArrivalGrain
	lo := (1<<50 + rng.Int64N(4000)) * Grain
	hi := lo + (50+rng.Int64N(200))*Grain
	for i := range int64(4) {
		f.Measured.Bounds[i] = event.Bound{Ref: uint64(i+1) << 60, Range: event.Range{Lo: lo + i<<40, Hi: hi + i<<40 + i*Grain}}
	}
	f.Measured.Estimate, f.Measured.Estimated = lo+rng.Int64N(50)*Grain, true
	return f
}

// jittered is a typical frame whose other bounds stray a little.
func jittered(rng *rand.Rand) event.Frame {
	f := typical(rng)
	for i := 1; i < f.Measured.N; i++ {
		f.Measured.Bounds[i].Lo += rng.Int64N(3) * Grain
		f.Measured.Bounds[i].Hi += rng.Int64N(40) * Grain
	}
	return f
}

func wild(rng *rand.Rand) event.Frame {
	number := func() int64 {
		return []int64{0, -1, Grain, math.MinInt64, math.MaxInt64, int64(rng.Uint64())}[rng.IntN(6)]
	}
	f := event.Frame{Seq: uint64(number()), Count: int(number()), Key: rng.IntN(2) == 0, Body: make([]byte, rng.IntN(300))}
	f.Measured = event.Measurement{N: rng.IntN(event.MaxBounds + 1), Wall: number(), Acked: uint64(number()), Arrived: number(), Sequel: number() & math.MaxInt64, History: rng.IntN(2) == 0, Checked: number(), Slewing: rng.IntN(2) == 0}
	for i := range f.Measured.N {
		f.Measured.Bounds[i] = event.Bound{Ref: rng.Uint64N(2), Range: event.Range{Lo: number(), Hi: number()}}
	}
	if f.Measured.N > 0 && rng.IntN(2) == 0 {
		f.Measured.Estimate, f.Measured.Estimated = number(), true
	}
	return f
}

func readAlone(data []byte, at *Frame) (f Frame, err error) {
	err = f.Read(data[at.Offset:][:at.Size], func(offset int) *Template {
		return ReadTemplate(data[offset:min(offset+MaxTemplateBytes, len(data))])
	})
	return f, err
}

func TestFramesComeBackExactly(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var b Builder
	var d Decoder
	for round := range uint64(300) {
		b.Start(ID{7, round})
		want := make([]Frame, 40)
		for i := range want {
			f := &want[i]
			f.Frame = []func(*rand.Rand) event.Frame{typical, jittered, wild}[rng.IntN(3)](rng)
			if f.Handle = Handle(rng.IntN(3)); f.Handle == 0 {
				f.Stream = event.Stream{Process: "tour-é", Incarnation: rng.Uint64()}
			}
			f.Memo = [][]byte{nil, {}, {1, 2}}[rng.IntN(3)]
			b.Frame(&f.Frame, f.Handle, f.Memo)
		}
		data := b.Bytes()
		if err := d.Open(data); err != nil || d.ID != (ID{7, round}) {
			t.Fatal(d.ID, err)
		}
		for _, w := range want {
			got := *d.Next().(*Frame)
			w.Offset, w.Size = got.Offset, got.Size
			alone, err := readAlone(data, &got)
			alone.Offset, alone.Size = got.Offset, got.Size
			if err != nil || !reflect.DeepEqual(got, w) || !reflect.DeepEqual(alone, w) {
				t.Fatalf("wrote %+v\nread  %+v\nalone %+v, %v", w, got, alone, err)
			}
		}
		if item := d.Next(); item != nil || d.Err() != nil {
			t.Fatal(item, d.Err())
		}
	}
}

func TestTypicalHeadersAreSmall(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	var b Builder
	b.Start(ID{1 << 63, 1 << 20})
	const frames = 80
	for i := range frames {
		b.Frame(new(typical(rng)), Handle(7*i+1), nil)
	}
	each := float64(b.Len())/frames - 90
	if t.Logf("%.1f bytes a header", each); each > 17 {
		t.Error("that is over 17")
	}
}

func sample() ([]byte, []any) {
	tick, rules := Tick{Elapsed: time.Millisecond, Retain: time.Second, Disk: 300}, Rules{2, []byte("r"), -1, []byte("p"), Limits{}, Decision{}}
	put, silence := Put{"k", []byte("v"), 3}, Silence{"p", 1, 2, 3}
	frame := Frame{Offset: 33, Size: 12, Handle: 5, Frame: event.Frame{Seq: 9, Count: 2, Key: true, Body: []byte("bod")}}
	frame.Measured = event.Measurement{N: 1, Wall: 4, Acked: 6, Bounds: [4]event.Bound{{Ref: 8, Range: event.Range{Lo: -2, Hi: 3}}}}
	var b Builder
	b.Start(ID{1, 2})
	b.Tick(tick)
	b.Rules(rules)
	b.Put(put)
	b.Frame(&frame.Frame, frame.Handle, nil)
	b.Silence(silence)
	b.Steps(7)
	retire, contest := Retire{"a", 3}, Contest{"b", time.Second}
	b.Retire(retire)
	b.Contest(contest)
	return b.Bytes(), []any{&tick, &rules, &put, &frame, &silence, Steps(7), &retire, &contest}
}

func TestResiduesAreStable(t *testing.T) {
	const golden = "050000" + "800200010000020000" + "180101010301000000" + "58010101030100002800" + "380101010301000000060a00" + "48010101030100001100"
	var b Builder
	b.Start(ID{})
	for _, second := range []event.Range{{}, {Lo: -Grain, Hi: 5 * Grain}, {Lo: 3 * Grain, Hi: 5 * Grain}, {Lo: 2, Hi: -3}} {
		b.Frame(&event.Frame{Seq: 1, Count: 1, Measured: event.Measurement{N: 2, Bounds: [4]event.Bound{{Ref: 1}, {Ref: 2, Range: second}}}}, 1, nil)
	}
	if got := hex.EncodeToString(b.Bytes()); got != golden {
		t.Errorf("the format changed, so Version must too:\n%s\n%s", got, golden)
	}
}

func TestFormatIsStable(t *testing.T) {
	const golden = "050102" + "81c0843d8094ebdc03ac02" + "82020101720170" + "83016b017603" + "80010808030a" + "190509021b03000003626f64" + "860170010203" + "8507" + "88016103" + "8901628094ebdc03"
	data, items := sample()
	if got := hex.EncodeToString(data); got != golden {
		t.Fatalf("the format changed, so Version must too:\n%s\n%s", got, golden)
	}
	var d Decoder
	if err := d.Open(data); err != nil {
		t.Fatal(err)
	}
	for _, want := range items {
		if got := d.Next(); !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	if data[0]++; d.Open(data) == nil {
		t.Error("a later version was accepted")
	}
}

func FuzzDecoder(f *testing.F) {
	data, _ := sample()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var d Decoder
		if d.Open(data) != nil {
			return
		}
		for item := d.Next(); item != nil; item = d.Next() {
			got, ok := item.(*Frame)
			if !ok {
				continue
			}
			alone, err := readAlone(data, got)
			if err != nil || !reflect.DeepEqual(alone.Frame, got.Frame) {
				t.Fatalf("%+v reads alone as %+v, %v", got, alone, err)
			}
		}
	})
}

func TestATickKeepsWhatPrecedesIt(t *testing.T) {
	var b Builder
	var d Decoder
	want := Tick{Elapsed: time.Millisecond, Uncopied: time.Hour, Spare: 1, Ceiling: 2, Undelivered: 3, Restored: 4}
	b.Start(ID{})
	b.Tick(want)
	if err := d.Open(b.Bytes()); err != nil {
		t.Fatal(err)
	}
	if got := d.Next(); !reflect.DeepEqual(got, &want) {
		t.Errorf("got %+v", got)
	}
}
