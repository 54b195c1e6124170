package node

import (
	"context"
	"errors"

	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// A client sends its next request only once this one is saved. So a refusal holds up all of the client's
// processes, in every shard, also those that have nothing refused. That time is not their silence.
// If a full shard waits for one of them, only the next request can clear it, so this one may overdraw.

var (
	overdrawCall = shardCall[[]event.Frame, none]{"overdraw", api.QuorumTimeout}
	stakeCall    = shardCall[host.Ends, host.Stake]{"stake", quickWait}
	holdUpCall   = shardCall[host.Ends, none]{"hold-up", quickWait}
)

// reconsider returns the answer to a request that has been refused for now, and holds up several processes.
func (n *Node) reconsider(ctx context.Context, refusal error, mayWait, wait host.Ends, overdraw func() error) error {
	// A shard without a quorum may have used up the request's time.
	ctx = context.WithoutCancel(ctx)
	stake := n.stakeIn(ctx, wait)
	if codeOf(refusal) == api.CodeDiskFull && (stake.Awaits || stake.Holds && stake.Relents) {
		refusal = overdraw()
	}
	// A full shard refuses everyone, so it does not wait for the end of another's outage.
	if refusal != nil && (!stake.Awaits || codeOf(refusal) == api.CodeOverloaded) {
		n.tellHeldUp(ctx, mayWait)
	}
	return refusal
}

func codeOf(refusal error) api.Code {
	if e, ok := errors.AsType[*api.Error](refusal); ok {
		return e.Code
	}
	return api.CodeNoQuorum
}

// stakeIn asks every shard, since any may wait for a copy. One that does not answer is asked again at the resend.
func (n *Node) stakeIn(ctx context.Context, ends host.Ends) (all host.Stake) {
	ctx, cancel := n.briefly(ctx, quickWait)
	defer cancel()
	for _, s := range inParallel(n.view.Load().layout.Shards, func(shard int) host.Stake {
		s, _ := stakeCall.ask(ctx, n, shard, ends)
		return s
	}) {
		all = host.Stake{Holds: all.Holds || s.Holds, Awaits: all.Awaits || s.Awaits, Relents: all.Relents || s.Relents}
	}
	return all
}

func (n *Node) tellHeldUp(ctx context.Context, ends host.Ends) {
	ctx, cancel := n.briefly(ctx, quickWait)
	defer cancel()
	layout := n.view.Load().layout
	byHome := make([]host.Ends, layout.Shards)
	for process, end := range ends {
		home := layout.Home(process)
		if byHome[home] == nil {
			byHome[home] = host.Ends{}
		}
		byHome[home][process] = end
	}
	inParallel(len(byHome), func(home int) (err error) {
		if len(byHome[home]) > 0 {
			_, err = holdUpCall.ask(ctx, n, home, byHome[home])
		}
		return err
	})
}

func (h *held) overdraw(ctx context.Context, frames []event.Frame) (none, error) {
	return false, h.Overdraw(ctx, frames, h.hearPoster)
}

func (h *held) stake(_ context.Context, ends host.Ends) (host.Stake, error) {
	return h.StakeIn(ends), nil
}

func (h *held) holdUp(_ context.Context, ends host.Ends) (none, error) {
	h.HoldUp(ends)
	return false, nil
}
