package check

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

const screenEpsilon = 5000

// told is an event with the offset in force, and the indexes of the events that it follows directly.
type told struct {
	event.Event
	offset  *event.Range
	follows []int
}

// gossip has five processes whose clocks are 100 ns apart. Some give offsets, of which a share are false.
func gossip(random *rand.Rand, lies float64) (events []told) {
	newest := map[int]int{}
	for i := range 150 {
		p := random.IntN(5)
		e := told{Event: event.Event{Stream: event.Stream{Process: fmt.Sprint("p", p), Incarnation: 1}, Seq: 1, Time: int64(1e6 + 100*i + 100*p)}}
		e.HLC.L = e.Time
		for _, from := range []int{p, random.IntN(5)} {
			j, begun := newest[from]
			if !begun || slices.Contains(e.follows, j) {
				continue
			}
			before := &events[j]
			if !before.HLC.Less(e.HLC) {
				e.HLC = event.HLC{L: before.HLC.L, C: before.HLC.C + 1}
			}
			e.follows = append(e.follows, j)
			if from == p {
				e.Seq, e.offset = before.Seq+1, before.offset
			} else {
				e.Received = []event.Stamp{{Stream: before.Stream, Seq: before.Seq}}
			}
		}
		if p != 2 && random.IntN(8) == 0 {
			by := int64(100 * p)
			if random.Float64() < lies {
				by += random.Int64N(3000) - 1500
			}
			e.HasOffset, e.Offset = true, event.Range{Lo: by - 10, Hi: by + 10}
			e.offset = new(e.Offset)
		}
		newest[p], events = i, append(events, e)
	}
	return events
}

// contradicted tries every event that the one at an index follows through a message.
func contradicted(events []told, index int) bool {
	e, seen := &events[index], map[int]bool{}
	var visit func(i int) bool
	visit = func(i int) bool {
		x := &events[i]
		if seen[i] || x.Process == e.Process || x.HLC.L < e.Time-screenEpsilon {
			return false
		}
		seen[i] = true
		return x.offset != nil && x.Time-x.offset.Hi > e.Time-e.offset.Lo || slices.ContainsFunc(x.follows, visit)
	}
	return e.offset != nil && slices.ContainsFunc(e.follows, visit)
}

// screenedLines returns each event's mark, when each process's lines lag by up to some number.
func screenedLines(t *testing.T, random *rand.Rand, events []told, lag int) (consistent []bool) {
	t.Helper()
	lags, lines := map[string]int{}, make([]int, len(events))
	for i := range lines {
		lines[i], lags[events[i].Process] = i, random.IntN(lag)
	}
	slices.SortStableFunc(lines, func(a, b int) int { return a + lags[events[a].Process] - b - lags[events[b].Process] })
	batches := func(yield func(batch, error) bool) {
		for block := range slices.Chunk(lines, 1+random.IntN(10)) {
			var f framer
			for _, i := range block {
				if err := f.add(&events[i].Event, len(f.numbers), true); err != nil {
					t.Fatal(err)
				}
			}
			frames := f.flush(nil)
			for _, made := range frames {
				for i, line := range made.Lines {
					made.Lines[i] = block[line]
				}
			}
			yield(batch{frames: frames}, nil)
		}
	}
	consistent = make([]bool, len(events))
	for b, err := range screened(batches, screenEpsilon) {
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range b.frames {
			for _, i := range f.Lines {
				consistent[i] = f.consistent
			}
		}
	}
	return consistent
}

func TestTheScreenClearsNoContradictedReceipt(t *testing.T) {
	defer func(most int) { heldEvents = most }(heldEvents)
	t.Setenv("TMPDIR", t.TempDir())
	found := 0
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		heldEvents = []int{0, 2, 1000}[seed%3]
		events := gossip(random, 0.3)
		for i, consistent := range screenedLines(t, random, events, 1+random.IntN(60)) {
			if !contradicted(events, i) {
				continue
			}
			found++
			if consistent {
				t.Fatalf("seed %d: event %d was cleared", seed, i)
			}
		}
	}
	if found < 1000 {
		t.Fatalf("only %d receipts were contradicted", found)
	}
}

func TestTrueOffsetsNeedNoSearchInAnyOrder(t *testing.T) {
	defer func(most int) { heldEvents = most }(heldEvents)
	t.Setenv("TMPDIR", t.TempDir())
	for seed := range uint64(200) {
		heldEvents = []int{20, 1000}[seed%2]
		random := rand.New(rand.NewPCG(seed, 0))
		events := gossip(random, 0)
		for i := range events {
			if e := &events[i]; e.Seq == 1 && !e.HasOffset {
				e.HasOffset, e.Offset = true, event.Range{Hi: 400}
			}
		}
		// One process's last events are missing.
		kept := random.Uint64N(40)
		events = slices.DeleteFunc(events, func(e told) bool { return e.Process == "p3" && e.Seq > kept })
		if i := slices.Index(screenedLines(t, random, events, 200), false); i >= 0 {
			t.Fatalf("seed %d: event %d is suspect", seed, i)
		}
	}
}
