package event_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func listOf(kind event.Kind, numbers []int) event.Value {
	var list event.ListBuilder
	for _, n := range numbers {
		item := event.Value{Kind: kind, Bits: uint64(n), Text: fmt.Sprint("/locks/", n)}
		if kind == event.Float {
			item.Bits = math.Float64bits(float64(n) / 2)
		}
		_ = list.Add(item)
	}
	return list.Value()
}

// listStream changes a list of about so many items a little at a time, among events of other sorts.
func listStream(seed uint64, n, items int) []event.Event {
	random := rand.New(rand.NewPCG(seed, 9))
	events, keys := randomStream(seed, n), random.Perm(items)
	for i := range events {
		keys[random.IntN(items)] = random.IntN(1 << 20)
		if ev := &events[i]; ev.HasState && random.IntN(5) > 0 {
			list := listOf(event.Int+event.Kind((int(seed)+i/16)%3), keys[:[]int{0, 3, items, items, items}[random.IntN(5)]])
			ev.State, _ = event.NewState(event.Field{Name: "keys", Value: list}, event.Field{Name: "n", Value: event.Value{Kind: event.Int, Bits: uint64(i)}})
		}
	}
	return events
}

func TestFramesKeepLists(t *testing.T) {
	for seed := range uint64(12) {
		want := listStream(seed, 300, 100)
		if got, err := decode(encode(want, 1+int(seed*seed))); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("seed %d: the events changed; error: %v", seed, err)
		}
	}
}

// handovers makes n events, each of which gives up one of 500 keys or takes one.
func handovers(n int) []event.Event {
	random := rand.New(rand.NewPCG(1, 1))
	events, keys := make([]event.Event, n), random.Perm(500)
	for i := range events {
		if at := random.IntN(len(keys)); i%2 == 0 {
			keys = slices.Delete(keys, at, at+1)
		} else {
			keys = slices.Insert(keys, at, 500+i)
		}
		state, _ := event.NewState(event.Field{Name: "keys", Value: listOf(event.String, keys)})
		events[i] = event.Event{Stream: event.Stream{Process: "p"}, Seq: uint64(i + 1), Time: int64(i), HasState: true, State: state}
	}
	return events
}

func TestASmallChangeToALongListTakesFewBytes(t *testing.T) {
	events, keyFrames := handovers(400), 0
	frames := encode(events, 4)
	for _, f := range frames {
		if f.Key {
			keyFrames++
		} else if len(f.Body) > 60*f.Count {
			t.Fatalf("%d changes take %d bytes", f.Count, len(f.Body))
		}
	}
	if got, err := decode(frames); err != nil || !reflect.DeepEqual(got, events) || keyFrames != 3 {
		t.Fatalf("%d key frames; error: %v", keyFrames, err)
	}
}

func TestEditsCannotStandForVeryMuch(t *testing.T) {
	if _, err := decode(encode(handovers(500), 500)); err == nil {
		t.Fatal("one frame made over twice KeyBytes")
	}
}

func TestMalformedListsAreRefused(t *testing.T) {
	nan := string(event.AppendValue([]byte{byte(event.Float)}, event.Value{Kind: event.Float, Bits: math.Float64bits(math.NaN())}))
	long := "\x02" + strings.Repeat("\x01", event.MaxListBytes)
	for _, text := range []string{"\x02", "\x02\x80", "\x01\x01", "\x05\x00", "\x04\x02a", "\x03abc", nan, long, long[:300] + "\x80"} {
		ev := handovers(1)
		ev[0].State.Values = event.AppendValue(nil, event.Value{Kind: event.List, Text: text})
		if _, err := decode(encode(ev, 1)); err == nil {
			t.Errorf("%.20q was accepted", text)
		}
	}
}
