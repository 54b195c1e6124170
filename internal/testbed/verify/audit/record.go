package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// point is a saved event. Towers do not restart, so seq is its index plus one.
type point struct {
	time     int64
	hlc      event.HLC
	measured *event.Measurement
	received []name
	// offset is the newest that the tower has reported, if any.
	offset *event.Range
}

type name struct {
	tower *tower
	index int
}

func (n name) point() *point { return &n.tower.points[n.index] }

// interval is a state of one tower. end is its greatest reading.
type interval struct {
	open, close name
	state       []byte
	end         int64
	// unfinished says that the stream stops in it, so that close is only its newest event.
	unfinished bool
}

type tower struct {
	points    []point
	intervals []interval
}

func read(ctx context.Context, c *client.Client, process string, towers map[string]*tower) error {
	body, err := c.Events(ctx, process)
	if err != nil {
		return err
	}
	defer body.Close()
	t, lines, measured := towers[process], jsonl.NewReader(body), new(event.Measurement)
	var open interval
	var offset *event.Range
	for ev := new(event.Event); ; {
		if err := lines.Next(ev); errors.Is(err, io.EOF) {
			if open.unfinished = open.state != nil; open.unfinished {
				t.intervals = append(t.intervals, open)
			}
			return nil
		} else if err != nil || ev.Seq != uint64(len(t.points))+1 {
			return errors.Join(fmt.Errorf("%s has no event %d", process, len(t.points)+1), err)
		}
		if ev.Measured.WithoutSequel() != *measured {
			measured = new(ev.Measured.WithoutSequel())
		}
		if ev.HasOffset {
			offset = new(ev.Offset)
		}
		p, here := point{time: ev.Time, hlc: ev.HLC, measured: measured, offset: offset}, name{t, len(t.points)}
		for _, stamp := range ev.Received {
			if from := towers[stamp.Process]; from != nil {
				p.received = append(p.received, name{from, int(stamp.Seq) - 1})
			}
		}
		t.points = append(t.points, p)
		if open.close, open.end = here, max(open.end, ev.Time); (ev.HasState || ev.Last) && open.state != nil {
			t.intervals, open.state = append(t.intervals, open), nil
		}
		if ev.HasState {
			open = interval{open: here, state: bytes.Clone(ev.State.Values), end: ev.Time}
		}
	}
}

// verdicts are one pair's: whether each alarm is proven, and the uncertain spans.
type verdicts struct {
	alarms    map[[2]int]bool
	repeats   int
	likely    int
	uncertain []event.Range
}

func readVerdicts(ctx context.Context, c *client.Client, edges [][2]string) (map[[2]string]verdicts, error) {
	all, processes := map[[2]string]verdicts{}, slices.Collect(maps.Keys(within(edges, edges, 0)))
	return all, c.Verdicts(ctx, client.Query{Processes: processes}, func(line []byte) error {
		v, _, err := jsonl.ParseVerdict(line)
		if err != nil {
			return err
		}
		if verdict.IsLost(v.Rule, v.Processes) {
			for _, edge := range edges {
				of := all[sorted(edge)]
				of.uncertain = append(of.uncertain, event.Range{Lo: v.From, Hi: v.To})
				all[sorted(edge)] = of
			}
			return nil
		}
		edge := sorted([2]string(v.Processes))
		of := all[edge]
		if of.alarms == nil {
			of.alarms = map[[2]int]bool{}
		}
		if v.Status == verdict.Uncertain {
			of.uncertain = append(of.uncertain, event.Range{Lo: v.From, Hi: v.To})
		} else {
			var opens [2]int
			for _, in := range v.Intervals {
				opens[slices.Index(edge[:], in.Process)] = int(in.Seq) - 1
			}
			if _, seen := of.alarms[opens]; seen {
				of.repeats++
			}
			if of.alarms[opens] = v.Proven; v.Likelihood() == verdict.Likely {
				of.likely++
			}
		}
		all[edge] = of
		return nil
	})
}

// doubts reports whether a reading is in or beside an uncertain span. The margin
// covers the difference between a tower's clock and the verdicts' times.
func (v verdicts) doubts(reading int64) bool {
	const margin = int64(100 * time.Millisecond)
	return slices.ContainsFunc(v.uncertain, func(r event.Range) bool { return r.Lo-margin < reading && reading < r.Hi+margin })
}
