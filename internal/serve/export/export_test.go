package export

import (
	"context"
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
)

const processes, chunksEach, eventsEach = 4, 40, chunksEach * event.KeyEvents

// ring is a source of processes that each hear from the next at every event. That of the last is not saved.
type ring struct {
	past.Source
	read atomic.Int64
}

func timeOf(process int, seq uint64) int64 { return 1_790_000_000e9 + int64(seq)*1e6 + int64(process) }

func eventOf(process int, seq uint64) event.Event {
	stream := func(i int) event.Stream { return event.Stream{Process: fmt.Sprintf(`p,"%d`, i), Incarnation: 1} }
	ev := event.Event{Stream: stream(process), Seq: seq, Time: timeOf(process, seq), HLC: event.HLC{L: timeOf(process, seq)}, HasState: true}
	ev.State, _ = event.NewState(event.Field{Name: "n", Value: event.Value{Kind: event.Int, Bits: seq}})
	if seq > 1 {
		ev.Received = []event.Stamp{{Stream: stream(process + 1), Seq: seq - 1}}
	}
	return ev
}

func (r *ring) Chunks(_ context.Context, asks []past.Ask) (answers [][]past.Chunk, _ error) {
	for _, ask := range asks {
		var chunks []past.Chunk
		process, from := int(ask.Process[3]-'0'), max(ask.Pos+1, ask.Seq)-1
		for pos := from - from%event.KeyEvents; process < processes && pos < min(from+ask.Events, eventsEach); pos += event.KeyEvents {
			var e event.Encoder
			for i := range uint64(event.KeyEvents) {
				e.Add(new(eventOf(process, pos+i+1)))
			}
			chunks = append(chunks, past.Chunk{Pos: pos, End: pos + event.KeyEvents, After: timeOf(process, pos), Frames: []event.Frame{e.Cut(nil)}})
		}
		r.read.Add(int64(len(chunks)))
		if chunks == nil {
			chunks = []past.Chunk{{End: math.MaxUint64}}
		}
		answers = append(answers, chunks)
	}
	return answers, nil
}

func (r *ring) export(t *testing.T, o Options, count int) string {
	t.Helper()
	var plan past.Plan
	for i := range count {
		plan.Excerpts = append(plan.Excerpts, past.Excerpt{Process: eventOf(i, 1).Process, First: 7, End: eventsEach - 7, Time: timeOf(i, 8)})
	}
	var all strings.Builder
	if err := Write(t.Context(), r, &plan, o, func(text []byte, _ int) error { _, err := all.Write(text); return err }); err != nil {
		t.Fatal(err)
	}
	return all.String()
}

func TestStampsGetTheirReadingsFromChunksThatAreReadAboutOnce(t *testing.T) {
	for _, count := range []int{1, processes} {
		var source ring
		next := slices.Repeat([]uint64{8}, count)
		for line := range strings.Lines(source.export(t, Options{}, count)) {
			process := int(line[len(`{"process":"p,\"`)] - '0')
			want := eventOf(process, next[process])
			if s := &want.Received[0]; process+1 < processes {
				s.Full, s.Time, s.HLC.L = true, timeOf(process+1, s.Seq), timeOf(process+1, s.Seq)
			}
			if line != string(jsonl.AppendEvent(nil, &want)) {
				t.Fatalf("got %s, want %+v", line, want)
			}
			next[process]++
		}
		needed := int64(min(count+1, processes) * chunksEach)
		if slices.Min(next) != eventsEach-6 || slices.Max(next) != eventsEach-6 || source.read.Load() > needed*5/4 {
			t.Errorf("the export ends before %v, and has read %d chunks of %d", next, source.read.Load(), needed)
		}
	}
}

// A worker that was held up needs a sender's early chunks after the others have read ahead from later ones.
func TestReadingAheadStopsAtChunksThatAreAtHand(t *testing.T) {
	var source ring
	filler := NewStampFiller(&source)
	for _, back := range []uint64{3, 2, 1, 6, 5, 4} {
		ev := eventOf(0, (chunksEach-back)*event.KeyEvents+2)
		if err := filler.Fill(t.Context(), &ev); err != nil || ev.Received[0].Time != timeOf(1, ev.Seq-1) {
			t.Fatalf("event %d has the stamp %+v: %v", ev.Seq, ev.Received[0], err)
		}
	}
	if read := source.read.Load(); read != 6 {
		t.Errorf("it has read %d chunks for the last 6", read)
	}
}

func TestCSVQuotesNamesAndStates(t *testing.T) {
	rows, err := csv.NewReader(strings.NewReader(CSVHeader + new(ring).export(t, Options{CSV: true}, 1))).ReadAll()
	want := []string{`p,"0`, "1", "8", jsonl.FormatTime(timeOf(0, 8)), `{"n":8}`, "false", "false"}
	if err != nil || !slices.Equal(rows[1], want) {
		t.Errorf("got %.2q, %v", rows[:min(len(rows), 2)], err)
	}
}
