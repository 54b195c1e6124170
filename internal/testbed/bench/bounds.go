package bench

import (
	"context"
	"io"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
)

// The widths of the clock bounds are read back from a few towers' saved events.
// Machines share boundEvents, down to fewestEvents each, since all read at once.
const (
	boundTowers  = 6
	boundEvents  = 40_000
	fewestEvents = 1000
	boundWithin  = 5 * time.Second
)

func (r *run) measureBounds(ctx context.Context, result *Result) {
	ctx, cancel := context.WithTimeout(ctx, boundWithin)
	defer cancel()
	c := r.nodes.client(r.Host)
	defer c.Close()
	first, end := r.load.Split.Range(len(r.load.Graph.Names))
	widths := referee.NewDelays()
	for tower := end - 1; tower >= first; tower -= (end-first)/boundTowers + 1 {
		events, err := c.Events(ctx, r.load.Graph.Names[tower])
		if err != nil {
			r.logf("The clock bounds could not be read back: %v", err)
			break
		}
		addWidths(widths, events, max(fewestEvents, boundEvents/result.Hosts))
		events.Close()
	}
	result.BoundP50, result.BoundP99 = widths.ValueAtPercentile(50), widths.ValueAtPercentile(99)
}

// addWidths records each state's widest bound. Two towers on different nodes
// are compared through a reference that is remote for at least one of them.
func addWidths(widths referee.Delays, events io.Reader, most int) {
	var ev event.Event
	reader := jsonl.NewReader(events)
	for n := 0; n < most && reader.Next(&ev) == nil; n++ {
		var widest int64
		for _, b := range ev.Measured.Proper() {
			widest = max(widest, b.Width())
		}
		if ev.HasState && len(ev.Measured.Proper()) > 0 {
			widths.Add(time.Duration(widest))
		}
	}
}
