package check

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// Beside a few epsilons, events are read from before a period for the relays of its first matches, and from
	// after it for the measurements that confirm its last.
	readBefore, readAfter = time.Second / 4, time.Second
	// The detector runs once each process has had about a chunk, within these numbers of events.
	leastTaken, mostTaken = 1 << 16, 1 << 20
	// mostReadBack is how many more events are read to follow chains from before a period: a few seconds' work.
	mostReadBack = 1 << 24
)

// Backtest judges a period of a cluster's history by other rules. Its frames reach the detector as they were saved, and each
// process's first comes with what the cluster knew of its clock, as when one shard begins to copy from another.
type Backtest struct {
	Rules  *rules.Set
	Period past.Period
	Source past.Source
	// Quiet and Emit are as for RunShowing. Emit gets the verdicts that cover any of the period.
	Quiet func(*verdict.Verdict) bool
	Emit  func(*verdict.Verdict)
	// Progress is told of events as they are read.
	Progress func(events int)
}

// Plan finds the events to read. Its holes are those of the period itself.
func (b *Backtest) Plan(ctx context.Context) (past.Plan, error) {
	plan, err := b.planFrom(ctx, b.Period.From)
	first := plan.FirstUnsearched(b.Rules.Epsilon)
	if err != nil || first >= b.Period.From {
		return plan, err
	}
	// A chain that is not followed leaves doubt until a message or a measurement ends it, which may be never.
	longer, err := b.planFrom(ctx, first)
	if err == nil && longer.Events() > plan.Events()+mostReadBack {
		return plan, nil
	}
	return longer, err
}

func (b *Backtest) planFrom(ctx context.Context, from int64) (past.Plan, error) {
	// A stretch that reaches into the period may have most of its length on either side.
	reach := 4*b.Rules.Epsilon + b.Rules.LongestFor()
	wider := past.Between(from-int64(reach+readBefore), b.Period.To+int64(reach+readAfter))
	plan, err := b.Source.Plan(ctx, past.Selection{Period: wider, Bracketed: true})
	if err == nil && !plan.Holes.Undecided.Empty() {
		plan.Holes.Undecided, err = b.undecidedAmongNamed(ctx, wider, plan.Excerpts)
	}
	plan.Joins = true
	plan.Holes = past.Holes{Expired: plan.Holes.Expired.Clip(b.Period), Undecided: plan.Holes.Undecided.Clip(b.Period)}
	return plan, err
}

// undecidedAmongNamed leaves out the processes that are read only as relays. A verdict that needs one of those says so itself.
func (b *Backtest) undecidedAmongNamed(ctx context.Context, p past.Period, all []past.Excerpt) (past.Period, error) {
	onEdge, of := map[string]bool{}, past.Selection{Period: p}
	for _, edge := range b.Rules.AllEdges() {
		onEdge[edge[0]], onEdge[edge[1]] = true, true
	}
	for _, x := range all {
		if onEdge[x.Process] || slices.ContainsFunc(b.Rules.Rules, func(r rules.Rule) bool { return r.Over != rules.Neighbours && r.Includes(x.Process) }) {
			of.Processes = append(of.Processes, x.Process)
		}
	}
	if len(of.Processes) == 0 {
		return past.Period{}, nil
	}
	named, err := b.Source.Plan(ctx, of)
	return named.Holes.Undecided, err
}

// Run judges a plan's events. The summary counts only the verdicts of the period.
func (b *Backtest) Run(ctx context.Context, plan *past.Plan) (Summary, error) {
	shown := window{Period: b.Period, emit: b.Emit, begun: map[string]*verdict.Verdict{}}
	c := newChecker(b.Rules, usefulCores(), shown.take)
	c.quiet = b.Quiet
	defer c.history.store.close()
	feed, taken := chunkFeed{checker: c, lines: make([]int, event.MaxFrameEvents)}, 0
	for pieces, err := range plan.Read(ctx, b.Source) {
		before := c.Events
		if err := cmp.Or(err, feed.save(pieces)); err != nil {
			return shown.Summary, err
		}
		b.Progress(c.Events - before)
		if c.Events-taken < min(max(len(plan.Excerpts)*event.KeyEvents, leastTaken), mostTaken) {
			continue
		}
		if err := c.decide(ctx); err != nil {
			return shown.Summary, err
		}
		c.detector.Trim()
		taken = c.Events
	}
	if err := c.decide(ctx); err != nil {
		return shown.Summary, err
	}
	err := c.finish(b.Rules)
	shown.finish(func(v *verdict.Verdict) bool {
		lives, _ := c.detector.Extents(v.Processes) // The checker has met any failure already.
		return slices.ContainsFunc(lives, func(life event.Range) bool { return life.Hi <= shown.From })
	})
	shown.Events, shown.Processes = c.Events, c.Processes
	return shown.Summary, err
}

// chunkFeed saves a cluster's chunks. Their events are on no lines.
type chunkFeed struct {
	*checker
	lines   []int
	pending []frame
}

func (c *chunkFeed) save(pieces []past.Piece) error {
	for _, piece := range pieces {
		pos := piece.Pos
		for i, saved := range piece.Frames {
			f := frame{Frame: jsonl.Frame{Frame: saved, Lines: c.lines}}
			joins := i == 0 && pos <= piece.Of.First
			for _, m := range piece.Of.Marks {
				if pos <= m.Last && m.First < pos+uint64(f.Count) && (joins || pos <= m.First) {
					f.Include(m.Standing)
				}
			}
			var err error
			switch {
			case joins && pos > 0:
				err = c.saveAlone(f, piece.Memo)
			case f.Standing != event.Standing{}:
				err = c.saveAlone(f, nil)
			default:
				c.pending = append(c.pending, f)
			}
			if err != nil {
				return err
			}
			pos += uint64(f.Count)
		}
	}
	return c.flush()
}

func (c *chunkFeed) saveAlone(f frame, memo []byte) error {
	if memo != nil && f.Seq > 1 {
		c.rotations.streams = append(c.rotations.streams, rotation{Stream: f.Stream, seq: f.Seq})
	}
	err := cmp.Or(c.flush(), c.offer([]frame{f}, memo))
	c.stand(&f)
	return err
}

func (c *chunkFeed) flush() error {
	frames := c.pending
	c.pending = c.pending[:0]
	return c.offer(frames, nil)
}
