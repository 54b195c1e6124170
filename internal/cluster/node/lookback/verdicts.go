package lookback

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/parallel"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
)

// askAll asks every shard, given how many there are. After a failure it asks them all again, since one may have split.
func askAll[Reply any](ctx context.Context, hist *History, ask func(shard, shards int) (Reply, error)) ([]Reply, error) {
	if _, err := hist.cluster.Routable(ctx); err != nil {
		return nil, err
	}
	return persist(ctx, hist.cluster, func() ([]Reply, error) {
		replies := make([]Reply, hist.cluster.View().Layout.Shards)
		return replies, cmp.Or(parallel.Map(len(replies), func(shard int) (err error) {
			replies[shard], err = ask(shard, len(replies))
			return err
		})...)
	})
}

// checkShards fails unless the replica has its part of just so many shards. The answers of all then add up to the whole.
func (h Replica) checkShards(shards int) error {
	v, descent := h.Cluster.View(), h.Machine.Descent()
	if v.Layout == nil || v.Layout.Shards != shards || descent.Shard != h.Shard || descent.Shards > shards {
		return h.NotServing
	}
	for _, seats := range v.Roster.Shards[descent.Parted:shards] {
		if seats.Split != nil && seats.Split.Parent == h.Shard {
			return h.NotServing
		}
	}
	return nil
}

// Query asks a shard about the verdicts of a period.
type Query struct {
	Filter      api.Filter
	Period      past.Period
	Top, Shards int
	Unkept      unkept
	// SavedOnly lets a replica that is in a tie answer.
	SavedOnly bool
}

// SuitsTie reports whether a replica answers though it is in a tie.
func (q Query) SuitsTie(h Replica) bool { return q.SavedOnly && h.Tied() }

// wants selects predicates. A member's doubt concerns each other process of its group, or any if the rule is gone.
func (q *Query) wants(set *rules.Set) func(rule string, processes []string) bool {
	partners := map[string][]string{}
	for i := 0; set != nil && i < len(set.Rules); i++ {
		r := &set.Rules[i]
		partners[r.Name] = slices.DeleteFunc(slices.Clone(q.Filter.Processes), func(process string) bool { return !r.Includes(process) })
	}
	return func(rule string, processes []string) bool {
		if verdict.IsMember(rule, processes) {
			name, _, _ := strings.Cut(rule, "/via/")
			others, inForce := partners[name]
			if !inForce {
				others = q.Filter.Processes
			}
			processes = slices.Concat(processes, others[:min(len(others), 1)])
		}
		return rule == verdict.Anything || q.Filter.Predicate(&verdict.Predicate{Rule: rule, Processes: processes})
	}
}

// byTime gives use a view, and another if expiry overtakes it. All of its verdicts are saved, except in a tie.
// It holds a place among turns meanwhile, unless that is nil.
func (h Replica) byTime(ctx context.Context, q *Query, summed past.Period, turns chan struct{}, use func(*bytime.View) error) error {
	for {
		if err := h.CatchUp(ctx); err != nil {
			return err
		}
		if err := h.useView(ctx, q, summed, turns, use); !errors.Is(err, bytime.ErrOvertaken) {
			return err
		}
	}
}

func (h Replica) useView(ctx context.Context, q *Query, summed past.Period, turns chan struct{}, use func(*bytime.View) error) error {
	if turns != nil {
		select {
		case turns <- struct{}{}:
			defer func() { <-turns }()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	before, pace := h.checkShards(q.Shards), h.Cluster.Pace(ctx)
	view, err := h.Machine.ByTime(q.wants(h.Machine.Rules().Set), h.lacked(q.Unkept), summed, pace)
	if err := cmp.Or(before, err, h.checkShards(q.Shards)); err != nil {
		return err
	}
	if !q.SuitsTie(h) {
		if err := h.AwaitVerdict(ctx, view.Last); err != nil {
			return err
		}
	}
	if err := view.Complete(); err != nil {
		return err
	}
	return cmp.Or(use(view), pace())
}

func (hist *History) future(p past.Period) past.Holes {
	if p.To == past.Latest && p.From < hist.cluster.Present() {
		return past.Holes{}
	}
	return past.Holes{Undecided: p.Clip(past.Between(hist.cluster.Present(), past.Latest))}
}

// WindowReply lists the verdicts that last into a period, of those up to Last.
type WindowReply struct {
	Lasting []uint64
	Last    uint64
	Holes   past.Holes
}

// Window is the shard's part of History.Window.
func (h Replica) Window(ctx context.Context, q Query) (reply WindowReply, _ error) {
	err := h.byTime(ctx, &q, past.Period{}, nil, func(view *bytime.View) (err error) {
		reply.Last = view.Last
		reply.Lasting, reply.Holes, err = view.Lasting(q.Period, q.Filter.Kind(verdict.Clear, false, verdict.Unrated))
		if h.fillUnkept(q.Unkept, &reply.Holes); err == nil && q.SuitsTie(h) {
			// How far it has decided is in dispute, and so is any end that is not saved.
			var unended []uint64
			reply.Last = min(view.Last, h.Saved())
			unended, err = view.Unended(reply.Last, q.Period.From)
			reply.Lasting = append(reply.Lasting, unended...)
			reply.Holes.Await(q.Period)
		}
		return err
	})
	return reply, err
}

// Window implements api.History.
func (hist *History) Window(ctx context.Context, filter api.Filter, p past.Period) (past.Window, past.Holes, error) {
	return hist.window(ctx, filter, p, false)
}

// SavedWindow implements api.History.
func (hist *History) SavedWindow(ctx context.Context, filter api.Filter, p past.Period) (past.Window, past.Holes, error) {
	return hist.window(ctx, filter, p, true)
}

func (hist *History) window(ctx context.Context, filter api.Filter, p past.Period, savedOnly bool) (past.Window, past.Holes, error) {
	u := hist.findUnkept(ctx)
	replies, err := askAll(ctx, hist, func(shard, shards int) (WindowReply, error) {
		return hist.calls.Window(ctx, shard, Query{Filter: filter, Period: p, Shards: shards, Unkept: u.among(shards), SavedOnly: savedOnly})
	})
	w, holes, roster := past.Window{Period: p, Lasting: make([][]uint64, len(replies))}, hist.future(p), hist.cluster.View().Roster
	for shard, reply := range replies {
		w.Surveyed = append(w.Surveyed, reply.Last)
		holes.Include(reply.Holes)
		for _, ordinal := range reply.Lasting {
			// What a shard has inherited is read from the ancestor that decided it.
			from := shard
			for roster.Shards[from].Split != nil && ordinal <= roster.Shards[from].Gate() {
				from = roster.Shards[from].Split.Parent
			}
			w.Lasting[from] = append(w.Lasting[from], ordinal)
		}
	}
	if err != nil {
		return w, holes, err
	}
	// Once a child has expired anything, a reader skips what its parent keeps from before the split.
	starts, err := hist.cluster.Oldest()
	for shard, ordinals := range w.Lasting {
		if slices.Sort(ordinals); len(ordinals) > 0 && shard < len(starts) && int64(ordinals[0]) <= starts[shard] {
			holes.Expired = holes.Expired.Join(p.Clip(past.Between(past.Earliest, hist.cluster.Present())))
		}
	}
	return w, holes, err
}

// SpellsReply is a shard's spells, unless it has too many.
type SpellsReply struct {
	past.Spells
	// TooMany is no error of the call, which would be made again.
	TooMany bool
}

// Spells is the shard's part of History.Spells.
func (h Replica) Spells(ctx context.Context, q Query) (reply SpellsReply, _ error) {
	err := h.byTime(ctx, &q, past.Period{}, nil, func(view *bytime.View) (err error) {
		reply.Spells, err = view.Spells(q.Period)
		if reply.TooMany = errors.Is(err, bytime.ErrManySpells); reply.TooMany {
			return nil
		}
		h.fillUnkept(q.Unkept, &reply.Holes)
		return err
	})
	return reply, err
}

// Spells implements api.History.
func (hist *History) Spells(ctx context.Context, filter api.Filter, p past.Period) (past.Spells, error) {
	u := hist.findUnkept(ctx)
	parts, err := askAll(ctx, hist, func(shard, shards int) (SpellsReply, error) {
		return hist.calls.Spells(ctx, shard, Query{Filter: filter, Period: p, Shards: shards, Unkept: u.among(shards)})
	})
	whole := past.Spells{Holes: hist.future(p)}
	for _, part := range parts {
		if part.TooMany {
			return whole, api.Errorf(api.CodeBadInput, "%v", bytime.ErrManySpells)
		}
		whole.List, whole.Uncertain = append(whole.List, part.List...), whole.Uncertain.Join(part.Uncertain)
		whole.Holes.Include(part.Holes)
	}
	whole.Merge()
	return whole, err
}
