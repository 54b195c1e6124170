package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
)

// pastWait is how long a peer may take over a question about the past, which gives way to live events.
const pastWait = transport.MaxCallTime

var (
	windowCall = shardCall[pastQuery, windowReply]{"window", pastWait}
	totalsCall = shardCall[pastQuery, past.Report]{"totals", pastWait}
	spellsCall = shardCall[pastQuery, spellsReply]{"spells", pastWait}
)

func (n *Node) handlePast() {
	selectCall.handle(n, (*held).selectProcesses)
	describeCall.handle(n, ofOwn((*held).describeProcesses))
	statesCall.handle(n, ofOwn((*held).statesAt))
	planCall.handle(n, ofOwn((*held).planExport))
	chunksCall.handle(n, (*held).chunks)
	windowCall.handle(n, (*held).window)
	totalsCall.handle(n, (*held).totals)
	spellsCall.handle(n, (*held).spells)
	estateCall.handle(n, (*held).estate)
}

// askAll asks every shard, given how many there are. After a failure it asks them all again, since one may have split.
func askAll[Reply any](ctx context.Context, n *Node, ask func(shard, shards int) (Reply, error)) ([]Reply, error) {
	if _, err := n.routable(ctx); err != nil {
		return nil, err
	}
	return persist(ctx, func() ([]Reply, error) {
		replies := make([]Reply, n.view.Load().layout.Shards)
		return replies, cmp.Or(inParallel(len(replies), func(shard int) (err error) {
			replies[shard], err = ask(shard, len(replies))
			return err
		})...)
	})
}

// checkShards fails unless the replica has its part of just so many shards. The answers of all then add up to the whole.
func (h *held) checkShards(shards int) error {
	v, descent := h.n.view.Load(), h.Machine.Descent()
	if v.layout == nil || v.layout.Shards != shards || descent.Shard != h.shard || descent.Shards > shards {
		return errNotServing
	}
	for _, seats := range v.roster.Shards[descent.Parted:shards] {
		if seats.Split != nil && seats.Split.Parent == h.shard {
			return errNotServing
		}
	}
	return nil
}

type pastQuery struct {
	Filter      api.Filter
	Period      past.Period
	Top, Shards int
	Unkept      unkept
	// SavedOnly lets a replica that is in a tie answer.
	SavedOnly bool
}

func (q pastQuery) suitsTie(h *held) bool { return q.SavedOnly && h.Tied() }

// wants selects predicates. A member's doubt concerns each other process of its group, or any if the rule is gone.
func (q *pastQuery) wants(set *rules.Set) func(rule string, processes []string) bool {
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
func (h *held) byTime(ctx context.Context, q *pastQuery, summed past.Period, use func(*bytime.View) error) error {
	for {
		if err := h.catchUp(ctx); err != nil {
			return err
		}
		before, pace := h.checkShards(q.Shards), h.n.Pace(ctx)
		view, err := h.Machine.ByTime(q.wants(h.Machine.Rules().Set), h.lacked(q.Unkept), summed, pace)
		if err := cmp.Or(before, err, h.checkShards(q.Shards)); err != nil {
			return err
		}
		if !q.suitsTie(h) {
			if err := h.awaitVerdict(ctx, view.Last); err != nil {
				return err
			}
		}
		if err := view.Complete(); err != nil {
			return err
		}
		if err := use(view); !errors.Is(err, bytime.ErrOvertaken) {
			return cmp.Or(err, pace())
		}
	}
}

func (h *held) awaitVerdict(ctx context.Context, ordinal uint64) error {
	ctx, cancel := context.WithTimeout(ctx, electionWait)
	defer cancel()
	return h.AwaitSaved(ctx, ordinal)
}

// present is the cluster's time. Nothing after it is decided, even where no predicate waits.
func (n *Node) present() int64 { return n.clock.View().Wall(socktime.Now()) }

func (n *Node) future(p past.Period) past.Holes {
	if p.To == past.Latest && p.From < n.present() {
		return past.Holes{}
	}
	return past.Holes{Undecided: p.Clip(past.Between(n.present(), past.Latest))}
}

type windowReply struct {
	Lasting []uint64
	Last    uint64
	Holes   past.Holes
}

func (h *held) window(ctx context.Context, q pastQuery) (reply windowReply, _ error) {
	err := h.byTime(ctx, &q, past.Period{}, func(view *bytime.View) (err error) {
		reply.Last = view.Last
		reply.Lasting, reply.Holes, err = view.Lasting(q.Period, q.Filter.Kind(verdict.Clear, false, verdict.Unrated))
		if h.fillUnkept(q.Unkept, &reply.Holes); err == nil && q.suitsTie(h) {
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
func (n *Node) Window(ctx context.Context, filter api.Filter, p past.Period) (past.Window, past.Holes, error) {
	return n.window(ctx, filter, p, false)
}

// SavedWindow implements api.History.
func (n *Node) SavedWindow(ctx context.Context, filter api.Filter, p past.Period) (past.Window, past.Holes, error) {
	return n.window(ctx, filter, p, true)
}

func (n *Node) window(ctx context.Context, filter api.Filter, p past.Period, savedOnly bool) (past.Window, past.Holes, error) {
	u := n.findUnkept(ctx)
	replies, err := askAll(ctx, n, func(shard, shards int) (windowReply, error) {
		return windowCall.ask(ctx, n, shard, pastQuery{Filter: filter, Period: p, Shards: shards, Unkept: u.among(shards), SavedOnly: savedOnly})
	})
	w, holes, roster := past.Window{Period: p, Lasting: make([][]uint64, len(replies))}, n.future(p), n.view.Load().roster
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
	starts, err := n.startingPoints("")
	for shard, ordinals := range w.Lasting {
		if slices.Sort(ordinals); len(ordinals) > 0 && shard < len(starts) && int64(ordinals[0]) <= starts[shard].after {
			holes.Expired = holes.Expired.Join(p.Clip(past.Between(past.Earliest, n.present())))
		}
	}
	return w, holes, err
}

// totals answers only with the period, if that must be rounded.
func (h *held) totals(ctx context.Context, q pastQuery) (report past.Report, _ error) {
	err := h.byTime(ctx, &q, q.Period, func(view *bytime.View) (err error) {
		report = past.Report{Period: bytime.Round(q.Period, view.Expired)}
		if report.Period == q.Period {
			report, err = view.Report(q.Period, h.n.present())
			h.fillUnkept(q.Unkept, &report.Holes)
		}
		return err
	})
	if q.Top > 0 {
		report.Rank(q.Top)
	}
	return report, err
}

// Report implements api.History. If any shard must round the period, all do.
func (n *Node) Report(ctx context.Context, filter api.Filter, p past.Period, top int) (past.Report, error) {
	for u := n.findUnkept(ctx); ; {
		parts, err := askAll(ctx, n, func(shard, shards int) (past.Report, error) {
			return totalsCall.ask(ctx, n, shard, pastQuery{Filter: filter, Period: p, Top: top, Shards: shards, Unkept: u.among(shards)})
		})
		whole := past.Report{Period: p, Holes: n.future(p)}
		for _, part := range parts {
			whole.Period, whole.Totals = whole.Period.Join(part.Period), append(whole.Totals, part.Totals...)
			whole.Holes.Include(part.Holes)
		}
		if err != nil || whole.Period == p {
			pace := n.Pace(ctx)
			whole.Merge()
			whole.Rank(top)
			return whole, cmp.Or(err, pace())
		}
		p = whole.Period
	}
}

type spellsReply struct {
	past.Spells
	// TooMany is no error of the call, which would be made again.
	TooMany bool
}

func (h *held) spells(ctx context.Context, q pastQuery) (reply spellsReply, _ error) {
	err := h.byTime(ctx, &q, past.Period{}, func(view *bytime.View) (err error) {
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
func (n *Node) Spells(ctx context.Context, filter api.Filter, p past.Period) (past.Spells, error) {
	u := n.findUnkept(ctx)
	parts, err := askAll(ctx, n, func(shard, shards int) (spellsReply, error) {
		return spellsCall.ask(ctx, n, shard, pastQuery{Filter: filter, Period: p, Shards: shards, Unkept: u.among(shards)})
	})
	whole := past.Spells{Holes: n.future(p)}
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
