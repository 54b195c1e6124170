//go:build ignore

// Audit reads a cluster's saved events back after a run of `skewmon bench`, finds
// the violations of a.channel == b.channel by the four tests, and compares them with
// the cluster's verdicts. It needs no true clock, and shares only the JSON parser
// with the monitor.
//
//	go run experiments/audit/main.go NODE:PORT TOPOLOGY PART/PARTS
//
// It audits one of PARTS equal runs of the topology's lines, counted from 1, and
// reads the towers within three hops of those for relays.
package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"runtime"
	"slices"
	"sort"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	epsilon   = int64(5 * time.Millisecond)
	relayHops = 3
	// farthest is more than any clock of a run steps, so intervals further apart
	// than it need not be compared.
	farthest = int64(time.Second)
)

// point is a saved event. Towers do not restart, so seq is its index plus one.
type point struct {
	time     int64
	hlc      event.HLC
	measured *event.Measurement
	received []name
}

type name struct {
	tower *tower
	index int
}

func (n name) point() *point { return &n.tower.points[n.index] }

// interval is a closed one. end is its greatest reading.
type interval struct {
	open, close name
	state       []byte
	end         int64
}

type tower struct {
	points    []point
	intervals []interval
}

func main() {
	var part, parts int
	if len(os.Args) == 4 {
		fmt.Sscanf(os.Args[3], "%d/%d", &part, &parts)
	}
	if part < 1 || part > parts {
		log.Fatal("usage: audit NODE:PORT TOPOLOGY PART/PARTS")
	}
	edges, err := topology.Load(os.Args[2])
	if err != nil {
		log.Fatal(err)
	}
	chosen := edges[(part-1)*len(edges)/parts : part*len(edges)/parts]
	c, near := client.New(os.Args[1:2], secure.Client{}), within(edges, chosen, 0)
	towers := map[string]*tower{}
	for process := range within(edges, chosen, relayHops) {
		towers[process] = &tower{}
	}
	var work errgroup.Group
	work.SetLimit(runtime.NumCPU())
	var published map[[2]string]verdicts
	work.Go(func() (err error) {
		published, err = readVerdicts(c, slices.Collect(maps.Keys(near)))
		return err
	})
	for process := range towers {
		work.Go(func() error { return read(c, process, towers) })
	}
	if err := work.Wait(); err != nil {
		log.Fatal(err)
	}
	found := make([]map[string]int, len(chosen))
	for i, edge := range chosen {
		edge = sorted(edge)
		work.Go(func() error {
			found[i] = audit(towers[edge[0]], towers[edge[1]], published[edge])
			return nil
		})
	}
	work.Wait()
	printCounts(found)
	printWidths(towers, near)
}

func printCounts(found []map[string]int) {
	total := map[string]int{"pairs of towers": len(found)}
	for _, counts := range found {
		for what, n := range counts {
			total[what] += n
		}
	}
	for _, what := range slices.Sorted(maps.Keys(total)) {
		fmt.Printf("%9d %s\n", total[what], what)
	}
}

// printWidths gives the spread of each event's widest bound.
func printWidths(towers map[string]*tower, near map[string]bool) {
	widths, unbounded := hdrhistogram.New(1, time.Hour.Microseconds(), 3), 0
	for process := range near {
		for _, p := range towers[process].points {
			var widest int64
			for _, b := range p.measured.Proper() {
				widest = max(widest, b.Width())
			}
			if len(p.measured.Proper()) == 0 || widths.RecordValue(widest/1000) != nil {
				unbounded++
			}
		}
	}
	fmt.Printf("%9d events with bounds, %d without; width in µs: p50 %d, p90 %d, p99 %d\n", widths.TotalCount(), unbounded,
		widths.ValueAtPercentile(50), widths.ValueAtPercentile(90), widths.ValueAtPercentile(99))
}

func sorted(edge [2]string) [2]string { return [2]string{min(edge[0], edge[1]), max(edge[0], edge[1])} }

func within(edges, chosen [][2]string, hops int) map[string]bool {
	near := map[string]bool{}
	for _, e := range chosen {
		near[e[0]], near[e[1]] = true, true
	}
	for range hops {
		before := maps.Clone(near)
		for _, e := range edges {
			if before[e[0]] || before[e[1]] {
				near[e[0]], near[e[1]] = true, true
			}
		}
	}
	return near
}

func read(c *client.Client, process string, towers map[string]*tower) error {
	body, err := c.Events(context.Background(), process)
	if err != nil {
		return err
	}
	defer body.Close()
	t, lines, measured := towers[process], jsonl.NewReader(body), new(event.Measurement)
	var open interval
	for ev := new(event.Event); ; {
		if err := lines.Next(ev); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || ev.Seq != uint64(len(t.points))+1 {
			return errors.Join(fmt.Errorf("%s has no event %d", process, len(t.points)+1), err)
		}
		if ev.Measured != *measured {
			measured = new(ev.Measured)
		}
		p, here := point{time: ev.Time, hlc: ev.HLC, measured: measured}, name{t, len(t.points)}
		for _, stamp := range ev.Received {
			if from := towers[stamp.Process]; from != nil {
				p.received = append(p.received, name{from, int(stamp.Seq) - 1})
			}
		}
		t.points = append(t.points, p)
		if open.close, open.end = here, max(open.end, ev.Time); (ev.HasState || ev.Last) && open.state != nil {
			t.intervals = append(t.intervals, open)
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
	uncertain []event.Range
}

func readVerdicts(c *client.Client, processes []string) (map[[2]string]verdicts, error) {
	all := map[[2]string]verdicts{}
	return all, c.Verdicts(context.Background(), client.Query{Processes: processes}, func(line []byte) error {
		v, _, err := jsonl.ParseVerdict(line)
		if err != nil {
			return err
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
			of.alarms[opens] = v.Proven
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

func audit(a, b *tower, published verdicts) map[string]int {
	counts := map[string]int{"WRONG: reported twice": published.repeats}
	byState := map[string][]interval{}
	for _, y := range b.intervals {
		byState[string(y.state)] = append(byState[string(y.state)], y)
	}
	for _, x := range a.intervals {
		same := byState[string(x.state)]
		same = same[sort.Search(len(same), func(i int) bool { return same[i].end > x.open.point().time-farthest }):]
		for _, y := range same {
			if y.open.point().time > x.end+farthest {
				break
			}
			start, opens := max(x.open.point().time, y.open.point().time), [2]int{x.open.index, y.open.index}
			overlaps := start-min(x.end, y.end) <= epsilon
			if !overlaps && start-min(x.end, y.end) > 20*epsilon {
				continue
			}
			proven, reported := published.alarms[opens]
			if delete(published.alarms, opens); reported || overlaps {
				counts[judge(x, y, overlaps, reported, proven, published.doubts(start))]++
			}
		}
	}
	counts["WRONG: cites no two matching intervals near in time"] += len(published.alarms)
	return counts
}

func judge(x, y interval, overlaps, reported, proven, doubted bool) string {
	refuted := surelyBefore(x.close, y.open) || surelyBefore(y.close, x.open)
	ordered := (reported || !refuted) && (happenedBefore(x.close, y.open) || happenedBefore(y.close, x.open))
	switch {
	case !reported && (refuted || ordered):
		return "rightly not reported: within epsilon, but fails test 3 or 4"
	case !reported && doubted:
		return "not reported, in or beside an uncertain span"
	case !reported:
		return "MISSED: passes all four tests"
	case !overlaps:
		return "WRONG: fails test 2"
	case ordered:
		return "WRONG: fails test 3"
	case refuted:
		return "WRONG: fails test 4"
	case !proven:
		return "right: possible"
	case y.outlasts(x.open) && x.outlasts(y.open):
		return "right: proven"
	case min(x.end, y.end)-max(x.open.point().time, y.open.point().time) > epsilon:
		return "right: proven by the declared epsilon"
	default:
		log.Printf("unproven: %v and %v", x, y)
		return "WRONG: proven without the evidence"
	}
}

// outlasts reports whether the interval's end surely follows an event. Any of its own
// events may show that, since a later one can have looser bounds.
func (in interval) outlasts(start name) bool {
	for n := in.close; n.index >= in.open.index; n.index-- {
		if surelyBefore(start, n) {
			return true
		}
	}
	return happenedBefore(start, in.close)
}

func (in interval) String() string {
	open, end := in.open.point(), in.close.point()
	return fmt.Sprintf("seq %d at %d %v to seq %d at %d %v", in.open.index+1, open.time, open.measured.Proper(), in.close.index+1, end.time, end.measured.Proper())
}

// surelyBefore takes the worst case of the bounds against any shared reference.
func surelyBefore(a, b name) bool {
	p, q := a.point(), b.point()
	for _, i := range p.measured.Proper() {
		for _, j := range q.measured.Proper() {
			if i.Ref == j.Ref && p.time-i.Lo <= q.time-j.Hi {
				return true
			}
		}
	}
	return false
}

// happenedBefore walks back from b. An event with an HLC below a's cannot follow a.
func happenedBefore(a, b name) bool {
	floor, seen := a.point().hlc, map[name]bool{}
	for stack := []name{b}; len(stack) > 0; {
		n := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if n.tower == a.tower && n.index >= a.index {
			return true
		}
		if n.index >= 0 && n.index < len(n.tower.points) && !seen[n] && !n.point().hlc.Less(floor) {
			seen[n] = true
			stack = append(append(stack, name{n.tower, n.index - 1}), n.point().received...)
		}
	}
	return false
}
