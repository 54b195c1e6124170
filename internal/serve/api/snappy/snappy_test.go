package snappy

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	strict "github.com/klauspost/compress/snappy"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

func unpack(t *testing.T, packed, want []byte) {
	t.Helper()
	if got, err := io.ReadAll(strict.NewReader(bytes.NewReader(packed))); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%d bytes came back as %d others, %v", len(want), len(got), err)
	}
}

// someLines has verdicts of every form, whose states have a text of some length.
func someLines(random *rand.Rand, count, padding int) (lines jsonl.Lines, apart []byte) {
	lines.Marked = true
	for i := range count {
		now := 1_790_000_000e9 + int64(i)*1e6
		v := verdict.Verdict{
			Predicate: &verdict.Predicate{Rule: "same-channel", Epsilon: 5 * time.Millisecond},
			Status:    verdict.Violated, From: now + random.Int64N(1e7), To: now + 1e7 + random.Int64N(1e7),
			Proven: random.IntN(9) == 0, Measured: random.IntN(2) == 0, Folded: random.IntN(5) == 0,
			Estimated: true, Overlap: random.Int64N(4e5) - 2e5,
		}
		if random.IntN(50) == 0 {
			v.Rule, v.Epsilon = "other/via/tower-1", time.Second
		}
		for side := range 2 {
			tower, start := i/3%600+side*random.IntN(25), v.From-random.Int64N(4e6)
			state, _ := event.NewState(
				event.Field{Name: "channel", Value: event.Value{Kind: event.Int, Bits: random.Uint64N(64)}},
				event.Field{Name: "note", Value: event.Value{Kind: event.String, Text: strings.Repeat("x", padding)}},
			)
			v.Processes = append(v.Processes, fmt.Sprint("tower-", tower))
			v.Intervals = append(v.Intervals, verdict.Interval{
				Stream: event.Stream{Process: v.Processes[side], Incarnation: 1_790_000_000_123_456 + uint64(tower*7919%9000)},
				Seq:    uint64(6000 + i + tower), Start: start, End: start + random.Int64N(1e6), Open: random.IntN(20) == 0, State: state,
			})
		}
		if random.IntN(20) == 0 {
			v = verdict.Verdict{Predicate: v.Predicate, Status: verdict.Uncertain, Reason: verdict.Gap, From: v.From, To: v.To}
		}
		cursor := fmt.Sprintf("k3fz.%x~9xk2", 100_000+i)
		lines.Add(&v, []byte(cursor))
		apart = jsonl.AppendVerdict(apart, &v, cursor)
	}
	return lines, apart
}

func TestMarkedLinesComeBackAndAreNearlyAsSmallAsASearchMakesThem(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, padding := range []int{0, 40, 3000} {
		for _, count := range []int{0, 1, 2, 7, 100, 1000} {
			lines, apart := someLines(random, count, padding)
			if !bytes.Equal(lines.Text, apart) {
				t.Fatal("lines that are written together differ from those written apart")
			}
			packed := Append(nil, lines.Text, lines.Marks)
			unpack(t, packed, lines.Text)
			if searched := len(s2.EncodeSnappy(nil, lines.Text)); len(packed) > 600+searched*3/2 {
				t.Errorf("%d lines padded by %d take %d bytes, and %d after a search", count, padding, len(packed), searched)
			}
		}
	}
}

func TestAnyMarksGiveTheSameTextBack(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		text := make([]byte, random.IntN(1<<random.IntN(19)))
		for i, rarity := 0, 1+random.IntN(100); i < len(text); i++ {
			if random.IntN(rarity) == 0 {
				text[i] = byte(random.Uint32())
			}
		}
		var marks []jsonl.Mark
		for at, step := 0, 4+random.IntN(100); at < len(text)+step; at += random.IntN(step) - 1 {
			marks = append(marks, jsonl.Mark{At: uint32(at), Kind: jsonl.MarkKind(random.IntN(jsonl.MarkKinds))})
		}
		unpack(t, Append(nil, text, marks), text)
	}
}
