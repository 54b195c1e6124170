package lookback

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/parallel"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/memos"
)

const (
	// processesAtOnce bounds the work of one call about many processes, and chunkBytes the answer to one for chunks.
	processesAtOnce = 2048
	chunkBytes      = 8 << 20
	heartbeatsLag   = 2 * time.Second
)

// SelectQuery names processes as a rule would, in a cluster of so many Shards.
type SelectQuery struct {
	Processes []string
	Shards    int
}

// Selected is those of a shard's own processes, and the time in which it may have forgotten others.
type Selected struct {
	Names   []string
	Expired past.Period
}

// Select finds the shard's own among some processes.
func (h Replica) Select(ctx context.Context, q SelectQuery) (Selected, error) {
	wanted, err := rules.Selector(q.Processes)
	if err != nil {
		return Selected{}, api.Errorf(api.CodeBadInput, "%v", err)
	}
	if err := h.CatchUp(ctx); err != nil {
		return Selected{}, err
	}
	own := slices.DeleteFunc(slices.Clone(h.Machine.Processes()), func(name string) bool { return !wanted(name) || !h.Homes(name) })
	return Selected{own, h.Machine.Expired()}, h.checkShards(q.Shards)
}

// askOfProcesses puts a question about the selected processes to their homes. It also joins what all shards
// say of the selection, but for the names.
func askOfProcesses[Reply any](ctx context.Context, hist *History, call Call[past.Selection, Reply], of past.Selection) (replies []Reply, all Selected, _ error) {
	type answer struct {
		Selected
		replies []Reply
	}
	answers, err := askAll(ctx, hist, func(shard, shards int) (a answer, err error) {
		a.Selected, err = hist.calls.Select(ctx, shard, SelectQuery{of.Processes, shards})
		for some := range slices.Chunk(a.Names, processesAtOnce) {
			reply, err := call(ctx, shard, past.Selection{Period: of.Period, Processes: some, Bracketed: of.Bracketed})
			if err != nil {
				return a, err
			}
			a.replies = append(a.replies, reply)
		}
		return a, err
	})
	unfound := slices.Clone(of.Processes)
	for _, a := range answers {
		replies, all.Expired = append(replies, a.replies...), all.Expired.Join(a.Expired.Clip(of.Period))
		unfound = slices.DeleteFunc(unfound, func(name string) bool { return slices.Contains(a.Names, name) })
	}
	if len(unfound) == 0 && len(of.Processes) > 0 {
		all.Expired = past.Period{}
	}
	return replies, all, err
}

// ofOwn answers about some processes, with all that was acknowledged of them.
func ofOwn[Reply any](ctx context.Context, h Replica, of past.Selection, answer func(shard.Pace) (Reply, error)) (reply Reply, err error) {
	if err := h.CatchUp(ctx); err != nil {
		return reply, err
	}
	reply, err = answer(func() func() error { return h.Cluster.Pace(ctx) })
	if !h.Homes(of.Processes...) {
		err = h.NotServing
	}
	return reply, err
}

// Describe is the shard's part of History.Processes.
func (h Replica) Describe(ctx context.Context, of past.Selection) ([]past.Process, error) {
	return ofOwn(ctx, h, of, func(pace shard.Pace) ([]past.Process, error) { return h.Machine.Lives(of.Processes, pace) })
}

// States is the shard's part of History.StatesAt.
func (h Replica) States(ctx context.Context, of past.Selection) ([]past.State, error) {
	return ofOwn(ctx, h, of, func(pace shard.Pace) ([]past.State, error) { return h.Machine.StatesAt(of.Processes, of.From, pace) })
}

// Plan is the shard's part of History.Plan.
func (h Replica) Plan(ctx context.Context, of past.Selection) (past.Plan, error) {
	return ofOwn(ctx, h, of, func(pace shard.Pace) (past.Plan, error) { return h.Machine.Plan(of, pace) })
}

// Processes implements api.History.
func (hist *History) Processes(ctx context.Context, processes []string) ([]past.Process, error) {
	parts, _, err := askOfProcesses(ctx, hist, hist.calls.Describe, past.Selection{Processes: processes})
	all := slices.DeleteFunc(slices.Concat(parts...), func(p past.Process) bool { return p.Kept == 0 })
	slices.SortFunc(all, func(a, b past.Process) int { return cmp.Compare(a.Name, b.Name) })
	return all, err
}

// StatesAt implements api.History.
func (hist *History) StatesAt(ctx context.Context, processes []string, at int64) ([]past.State, past.Holes, error) {
	instant := past.Instant(at)
	parts, selection, err := askOfProcesses(ctx, hist, hist.calls.States, past.Selection{Period: instant, Processes: processes})
	all, holes := slices.Concat(parts...), past.Holes{Expired: selection.Expired}
	slices.SortFunc(all, func(a, b past.State) int { return cmp.Compare(a.Process, b.Process) })
	for _, s := range all {
		if s.Doubt == past.Expired {
			holes.Expired = instant
		}
		if s.Doubt == past.Undecided {
			holes.Await(instant)
		}
	}
	return all, holes, err
}

// Plan implements past.Source.
func (hist *History) Plan(ctx context.Context, of past.Selection) (past.Plan, error) {
	parts, selection, err := askOfProcesses(ctx, hist, hist.calls.Plan, of)
	plan := past.Plan{Holes: past.Holes{Expired: selection.Expired}}
	for _, part := range parts {
		plan.Include(part)
	}
	// A range with no end stops where the running processes have got to, unless any is further behind than its heartbeats explain.
	if of.To == past.Latest && plan.Holes.Undecided.From > max(of.From, hist.cluster.Present()-int64(heartbeatsLag)) {
		plan.Holes = past.Holes{Expired: plan.Holes.Expired}
	}
	return plan, err
}

// Chunks implements past.Source.
func (hist *History) Chunks(ctx context.Context, asks []past.Ask) ([][]past.Chunk, error) {
	if _, err := hist.cluster.Routable(ctx); err != nil {
		return nil, err
	}
	return persist(ctx, hist.cluster, func() ([][]past.Chunk, error) {
		layout, answers := hist.cluster.View().Layout, make([][]past.Chunk, len(asks))
		parts, places := map[int][]past.Ask{}, map[int][]int{}
		var homes []int
		for i, ask := range asks {
			home := layout.Home(ask.Process)
			if parts[home] == nil {
				homes = append(homes, home)
			}
			parts[home], places[home] = append(parts[home], ask), append(places[home], i)
		}
		return answers, cmp.Or(parallel.Map(len(homes), func(i int) error {
			part, err := hist.calls.Chunks(ctx, homes[i], parts[homes[i]])
			for j, chunks := range part {
				answers[places[homes[i]][j]] = chunks
			}
			return err
		})...)
	})
}

// Chunks reads the events of the shard's own processes.
func (h Replica) Chunks(ctx context.Context, asks []past.Ask) ([][]past.Chunk, error) {
	kept := h.Machine.Kept(asks)
	if mayLack(kept, asks) {
		if err := h.CatchUp(ctx); err != nil {
			return nil, err
		}
		kept = h.Machine.Kept(asks)
	}
	r, answers := chunkReader{Replica: h, pace: h.Cluster.Pace(ctx)}, make([][]past.Chunk, len(asks))
	for i, ask := range asks {
		var err error
		answers[i], err = r.read(ask, &kept[i])
		switch {
		case !h.Homes(ask.Process):
			return nil, h.NotServing
		case errors.Is(err, history.ErrExpired) && ask.Seq != 0:
			answers[i] = []past.Chunk{{End: 1}}
		case errors.Is(err, history.ErrExpired):
			return nil, api.Errorf(api.CodeExpired, "events of process %q expired while they were being read; start at a later time", ask.Process)
		case err != nil:
			return nil, err
		}
	}
	return answers, nil
}

// mayLack reports whether the replica may be behind any of the asks.
func mayLack(kept []shard.Kept, asks []past.Ask) bool {
	for i, ask := range asks {
		k := &kept[i]
		if ask.Seq == 0 && ask.Pos+ask.Events > k.Events || ask.Incarnation > k.Incarnation || ask.Incarnation == k.Incarnation && ask.Seq >= k.NextSeq {
			return true
		}
	}
	return false
}

// chunkReader answers one call, and has read size bytes for it.
type chunkReader struct {
	Replica
	pace func() error
	size int
}

func (r *chunkReader) read(ask past.Ask, kept *shard.Kept) (chunks []past.Chunk, _ error) {
	if !kept.Saved {
		return []past.Chunk{{End: math.MaxUint64}}, nil
	}
	if kept.Snapshot == nil || kept.Pos >= kept.Events {
		// The process has been forgotten.
		return nil, history.ErrExpired
	}
	pos := kept.Pos
	oldest, end := kept.Extent()
	if ask.Seq != 0 && pos < oldest {
		return []past.Chunk{{Pos: pos, End: oldest}}, nil
	}
	for end = pos + min(max(ask.Events, 1), end-pos); pos < end && r.size < chunkBytes; {
		c, err := kept.Locate(pos).Read()
		if err != nil {
			c, err = r.Machine.ChunkOf(ask.Process, kept.Incarnation, pos)
		}
		if err := cmp.Or(err, r.pace()); err != nil {
			return nil, err
		}
		chunk := past.Chunk{Pos: c.Pos, End: c.End, After: past.Earliest, Frames: c.Frames}
		if label, ok := memos.LabelBefore(c.Memo); ok {
			chunk.After = label
		}
		chunks, pos, r.size = append(chunks, chunk), c.End, r.size+chunk.Size()
	}
	return chunks, nil
}
