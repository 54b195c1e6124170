package node

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A shard that holds its judging for a change of rules goes on only once the control shard has settled that change: it
// has been made, or it never can be. An attempt reads a key of the control shard's store before its holds, and
// commits only if nobody has written that key since. So a shard that tires of waiting has the key written.

const (
	fenceKey = "rules-fence"
	// holdWait is how long a change waits for the shards to commit its holds, and settleAfter how long they then wait for it.
	holdWait, settleAfter = 2 * time.Second, 3 * time.Second
)

var (
	holdCall  = shardCall[entry.Hold, int64]{"hold", holdWait}
	fenceCall = shardCall[versions, news]{"fence", newsWait}
)

// fence returns the write that voids each attempt which has begun so far, but for one in its own entry.
func (h *held) fence() entry.Put {
	_, version := h.Machine.Get(fenceKey)
	return entry.Put{Key: fenceKey, IfVersion: version}
}

// holdShards stops the judging of the shards, and returns the end of all that they have decided.
func (n *Node) holdShards(ctx context.Context, shards []int, hold entry.Hold) (floor int64, _ error) {
	ctx, cancel := n.briefly(ctx, holdWait)
	defer cancel()
	failures := make([]error, len(shards))
	floors := inParallel(len(shards), func(i int) (floor int64) {
		floor, failures[i] = holdCall.insist(ctx, n, shards[i], hold)
		return floor
	})
	if i := slices.IndexFunc(failures, func(err error) bool { return err != nil }); i >= 0 {
		return 0, api.Errorf(api.CodeNoQuorum, "shard %d did not stop its judging in time: %v", shards[i], failures[i])
	}
	return slices.Max(append(floors, math.MinInt64)), nil
}

// holdJudging returns the shard's floor once the hold is committed.
func (h *held) holdJudging(ctx context.Context, until entry.Hold) (int64, error) {
	won, err := h.awaitControl(ctx, func(b *entry.Builder) { b.Hold(until) })
	if err == nil && !won {
		err = api.Errorf(api.CodeNoQuorum, "it has yet to learn what became of an earlier change of rules")
	}
	return h.Machine.Floor(), err
}

// watchHolds settles each hold whose change does not come.
func (h *held) watchHolds(ctx context.Context) {
	var seen entry.Release
	for since, warned := time.Now(), false; ctxtime.Sleep(ctx, tendEvery); {
		if hold := h.Machine.Holding(); hold == 0 || hold != seen {
			seen, since, warned = hold, time.Now(), false
		}
		if time.Since(since) < settleAfter {
			continue
		}
		if err := h.settleHold(ctx, seen); err != nil && !warned && !errors.Is(err, context.Canceled) {
			warned = true
			h.log.Warn("the rules that a change touches are not judged until shard 0 says what became of it", "error", err)
		}
	}
}

func (h *held) settleHold(ctx context.Context, hold entry.Release) error {
	v := h.n.view.Load()
	fresh, err := fenceCall.ask(ctx, h.n, controlShard, versions{v.rosterVersion(), v.rules.Version})
	if err != nil {
		return err
	}
	if err := h.n.learnInTime(ctx, fresh); err != nil {
		return err
	}
	if h.n.view.Load().rules.Version < fresh.Rules.Version {
		return errors.New("this node has yet to take the new rules")
	}
	if err := h.catchUpWithRules(ctx); err != nil {
		return err
	}
	_, err = h.commitControl(ctx, func(b *entry.Builder) { b.Release(hold) })
	return err
}

// fenceChanges returns news that no change which was under way at the call can add to.
func (h *held) fenceChanges(ctx context.Context, has versions) (news, error) {
	if err := h.Barrier(ctx); err != nil {
		return news{}, err
	}
	// If it loses, another write has done the same.
	fence := h.fence()
	if _, err := h.commitControl(ctx, func(b *entry.Builder) { b.Put(fence) }); err != nil {
		return news{}, err
	}
	if h.n.view.Load().rules.Version < h.Machine.Rules().Version {
		return news{}, errNotServing
	}
	return h.n.tellNews(ctx, has)
}
