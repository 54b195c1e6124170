package ferry

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

// bulky holds a stream's first states, of about 2 MB in all.
func bulky(s event.Stream, states uint64) *event.Frame {
	var e event.Encoder
	for seq := uint64(1); seq <= states; seq++ {
		state, _ := event.NewState(event.Field{Name: "note", Value: event.Value{Kind: event.String, Text: strings.Repeat(fmt.Sprint(seq%10), 15<<10)}})
		e.Add(&event.Event{Stream: s, Seq: seq, Time: int64(seq) * 1e6, HasState: true, State: state})
	}
	return new(e.Cut(nil))
}

func TestAReplyReadsLittleMoreHistoryThanItHolds(t *testing.T) {
	if testing.Short() {
		t.Skip("it copies 60 MB of states, which takes over a minute under the race detector")
	}
	t.Parallel()
	const processes, states = 32, 128
	c, behind := newCrossing(t, webPairs), places{}
	var last event.Stream
	for i := 0; len(behind) < processes; i++ {
		if s := (event.Stream{Process: fmt.Sprint("web-", i), Incarnation: 1}); c.layout.Home(s.Process) == 0 {
			behind[s.Process], last = Place{}, s
			c.save(c.home, bulky(s, states))
		}
	}
	held := 0
	group, _ := readGroup(c.home.Machine, slices.Collect(maps.Keys(behind)), behind, Undecided{}, historyBytes)
	for _, b := range group {
		for _, f := range b.frames {
			held += len(f.Body)
		}
	}
	if held == 0 || held > readBytes+event.MaxFrameBytes {
		t.Errorf("%d MiB are held at once", held>>20)
	}
	c.run()
	c.awaitCopy(last, states)
}
