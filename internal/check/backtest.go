package check

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Beside a few epsilons, events are read from before a period for the relays of its first matches, and from
// after it for the ends of its last.
const readBefore, readAfter = time.Second / 4, time.Second

// Backtest judges a period of a cluster's history by other rules. Its frames reach the judge as they were saved, and each
// process's first comes with what the cluster knew of its clock, as in an export.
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
	// A stretch that reaches into the period may have most of its length on either side.
	reach := 4*b.Rules.Epsilon + b.Rules.LongestFor()
	wider := past.Between(b.Period.From-int64(reach+readBefore), b.Period.To+int64(reach+readAfter))
	plan, err := b.Source.Plan(ctx, past.Selection{Period: wider, Bracketed: true})
	if err == nil && !plan.Holes.Undecided.Empty() {
		plan.Holes.Undecided, err = b.undecidedAmongNamed(ctx, wider, plan.Excerpts)
	}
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
	reader := chunkReader{openers: map[event.Stream]opener{}}
	c, err := newChecker(b.Rules, usefulCores(), b.Quiet, func(v *verdict.Verdict) { shown.take(reader.citeOpeners(v)) })
	if err != nil {
		return Summary{}, err
	}
	defer c.history.store.close()
	for pieces, err := range plan.Read(ctx, b.Source) {
		if err != nil {
			return shown.Summary, err
		}
		before := c.Events
		frames, err := reader.framesOf(pieces)
		if err := cmp.Or(err, c.save(frames)); err != nil {
			return shown.Summary, err
		}
		b.Progress(c.Events - before)
	}
	err = c.finish(b.Rules)
	shown.finish(func(v *verdict.Verdict) bool {
		return slices.ContainsFunc(v.Processes, func(name string) bool { return c.lives[name].last <= shown.From })
	})
	shown.Events, shown.Processes = c.Events, c.Processes
	return shown.Summary, err
}
