package node

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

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

var (
	selectCall   = shardCall[selectQuery, selected]{"select", slowWait}
	describeCall = shardCall[past.Selection, []past.Process]{"describe", pastWait}
	statesCall   = shardCall[past.Selection, []past.State]{"states", pastWait}
	planCall     = shardCall[past.Selection, past.Plan]{"plan", pastWait}
	chunksCall   = shardCall[[]past.Ask, [][]past.Chunk]{"chunks", pastWait}
)

type selectQuery struct {
	Processes []string
	Shards    int
}

// selected is those of a shard's own processes, and the time in which it may have forgotten others.
type selected struct {
	Names   []string
	Expired past.Period
}

func (h *held) selectProcesses(ctx context.Context, q selectQuery) (selected, error) {
	wanted, err := rules.Selector(q.Processes)
	if err != nil {
		return selected{}, api.Errorf(api.CodeBadInput, "%v", err)
	}
	if err := h.catchUp(ctx); err != nil {
		return selected{}, err
	}
	own := slices.DeleteFunc(slices.Clone(h.Machine.Processes()), func(name string) bool { return !wanted(name) || !h.homes(name) })
	return selected{own, h.Machine.Expired()}, h.checkShards(q.Shards)
}

// askOfProcesses puts a question about the selected processes to their homes. It also joins what all shards
// say of the selection, but for the names.
func askOfProcesses[Reply any](ctx context.Context, n *Node, call shardCall[past.Selection, Reply], of past.Selection) (replies []Reply, all selected, _ error) {
	type answer struct {
		selected
		replies []Reply
	}
	answers, err := askAll(ctx, n, func(shard, shards int) (a answer, err error) {
		a.selected, err = selectCall.ask(ctx, n, shard, selectQuery{of.Processes, shards})
		for some := range slices.Chunk(a.Names, processesAtOnce) {
			reply, err := call.ask(ctx, n, shard, past.Selection{Period: of.Period, Processes: some, Bracketed: of.Bracketed})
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
func ofOwn[Reply any](answer func(*held, past.Selection, shard.Pace) (Reply, error)) func(*held, context.Context, past.Selection) (Reply, error) {
	return func(h *held, ctx context.Context, of past.Selection) (reply Reply, err error) {
		if err := h.catchUp(ctx); err != nil {
			return reply, err
		}
		reply, err = answer(h, of, func() func() error { return h.n.Pace(ctx) })
		if !h.homes(of.Processes...) {
			err = errNotServing
		}
		return reply, err
	}
}

func (h *held) describeProcesses(of past.Selection, pace shard.Pace) ([]past.Process, error) {
	return h.Machine.Lives(of.Processes, pace)
}

func (h *held) statesAt(of past.Selection, pace shard.Pace) ([]past.State, error) {
	return h.Machine.StatesAt(of.Processes, of.From, pace)
}

func (h *held) planExport(of past.Selection, pace shard.Pace) (past.Plan, error) {
	return h.Machine.Plan(of, pace)
}

// Processes implements api.History.
func (n *Node) Processes(ctx context.Context, processes []string) ([]past.Process, error) {
	parts, _, err := askOfProcesses(ctx, n, describeCall, past.Selection{Processes: processes})
	all := slices.DeleteFunc(slices.Concat(parts...), func(p past.Process) bool { return p.Kept == 0 })
	slices.SortFunc(all, func(a, b past.Process) int { return cmp.Compare(a.Name, b.Name) })
	return all, err
}

// StatesAt implements api.History.
func (n *Node) StatesAt(ctx context.Context, processes []string, at int64) ([]past.State, past.Holes, error) {
	instant := past.Instant(at)
	parts, selection, err := askOfProcesses(ctx, n, statesCall, past.Selection{Period: instant, Processes: processes})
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
func (n *Node) Plan(ctx context.Context, of past.Selection) (past.Plan, error) {
	parts, selection, err := askOfProcesses(ctx, n, planCall, of)
	plan := past.Plan{Holes: past.Holes{Expired: selection.Expired}}
	for _, part := range parts {
		plan.Include(part)
	}
	// A range with no end stops where the running processes have got to, unless any is further behind than its heartbeats explain.
	if of.To == past.Latest && plan.Holes.Undecided.From > max(of.From, n.present()-int64(heartbeatsLag)) {
		plan.Holes = past.Holes{Expired: plan.Holes.Expired}
	}
	return plan, err
}

// Chunks implements past.Source.
func (n *Node) Chunks(ctx context.Context, asks []past.Ask) ([][]past.Chunk, error) {
	if _, err := n.routable(ctx); err != nil {
		return nil, err
	}
	return persist(ctx, func() ([][]past.Chunk, error) {
		layout, answers := n.view.Load().layout, make([][]past.Chunk, len(asks))
		parts, places := map[int][]past.Ask{}, map[int][]int{}
		var homes []int
		for i, ask := range asks {
			home := layout.Home(ask.Process)
			if parts[home] == nil {
				homes = append(homes, home)
			}
			parts[home], places[home] = append(parts[home], ask), append(places[home], i)
		}
		return answers, cmp.Or(inParallel(len(homes), func(i int) error {
			part, err := chunksCall.ask(ctx, n, homes[i], parts[homes[i]])
			for j, chunks := range part {
				answers[places[homes[i]][j]] = chunks
			}
			return err
		})...)
	})
}

func (h *held) chunks(ctx context.Context, asks []past.Ask) ([][]past.Chunk, error) {
	kept := h.Machine.Kept(asks)
	if mayLack(kept, asks) {
		if err := h.catchUp(ctx); err != nil {
			return nil, err
		}
		kept = h.Machine.Kept(asks)
	}
	r, answers := chunkReader{held: h, pace: h.n.Pace(ctx)}, make([][]past.Chunk, len(asks))
	for i, ask := range asks {
		var err error
		answers[i], err = r.read(ask, &kept[i])
		switch {
		case !h.homes(ask.Process):
			return nil, errNotServing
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
	*held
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
			c, err = r.Machine.Chunk(ask.Process, pos)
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
