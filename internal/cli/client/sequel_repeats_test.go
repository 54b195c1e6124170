package client

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// A node drops a repeat with its sequel, so every frame with a new event must tell of the file's end by itself.
func TestRepeatedLinesHideNoFilesEnd(t *testing.T) {
	const end = 60
	for seed := range uint64(50) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var lines []string
		isNew := map[int]bool{}
		for i := range 2 * end {
			lines = append(lines, fmt.Sprintf(`{"process":"p%d","seq":%d,"time":%[2]d}`+"\n", i%2, i/2+1))
			isNew[len(lines)] = true
			if dice.IntN(4) == 0 {
				from := dice.IntN(len(lines))
				lines = append(lines, lines[from:min(from+1+dice.IntN(5), len(lines))]...)
			}
		}
		sequels := ReadSequels(strings.NewReader(strings.Join(lines, "")))
		for from := 0; from < len(lines); {
			to := min(from+1+dice.IntN(20), len(lines))
			var numbers []int
			for n := from; n < to; n++ {
				numbers = append(numbers, n+1)
			}
			for _, f := range framesOf(t, sequels.mark([]byte(strings.Join(lines[from:to], "")), numbers)) {
				last := int64(f.Seq) + int64(f.Count) - 1
				if isNew[from+f.Lines[len(f.Lines)-1]] && max(last, f.Measured.Sequel) != end {
					t.Fatalf("seed %d: the frame of %s up to %d has the sequel %d", seed, f.Process, last, f.Measured.Sequel)
				}
			}
			from = to
		}
	}
}

func framesOf(t *testing.T, request []byte) []jsonl.Frame {
	t.Helper()
	var framer jsonl.Framer
	var ev event.Event
	for lines := jsonl.NewReader(bytes.NewReader(request)); lines.Next(&ev) == nil; {
		if err := framer.Add(&ev, lines.Line()); err != nil {
			t.Fatal(err)
		}
	}
	return framer.Flush()
}
