package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/node/host"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// A replica whose disk or link has failed still answers calls, from an old state or not at all.
// So a call goes to one that is sound, and leaves one that stops being so. Only if none is sound,
// as during an election, does it go to any that serves.

// checkEvery is how often a call that is under way checks on its replica.
const checkEvery = 250 * time.Millisecond

var soundCall = shardCall[none, none]{"sound", checkEvery}

var errOvertaken = errors.New("its replica there has stopped, and another has not")

// sound reports whether the replica is in touch with a quorum, can write, and keeps up.
func (h *held) sound() bool { return h.Ready() && h.fresh() }

// isSound asks a peer about its replica of a shard. Nil is this node.
func (n *Node) isSound(ctx context.Context, p *peer, shard int) bool {
	out, err := soundCall.askAt(ctx, n, p, addressed[none]{Shard: shard, IfSound: true})
	return err == nil && !out.Declined
}

// reaches reports whether the node is in touch with a sound replica of a shard.
func (n *Node) reaches(ctx context.Context, shard int) bool {
	return slices.ContainsFunc(n.replicasOf(shard), func(p *peer) bool { return n.isSound(ctx, p, shard) })
}

func (c shardCall[Request, Reply]) try(ctx context.Context, n *Node, q addressed[Request]) (reply Reply, _ error) {
	var refused error
	problem, replicas := errors.New("none is in touch"), n.replicasOf(q.Shard)
	urgent := isUrgent(q.Request)
	if urgent {
		favour(replicas, q.Shard)
	}
	for _, q.IfSound = range []bool{true, false} {
		var declined []*peer
		for _, p := range replicas {
			switch out, err := c.attempt(ctx, n, p, q); {
			case err != nil && ctx.Err() != nil:
				return reply, ctx.Err()
			case err != nil:
				problem = err
			case out.Declined:
				declined = append(declined, p)
			case out.Refusal == nil:
				if urgent && p != nil && p != replicas[0] {
					p.stoodIn[q.Shard].Store(socktime.Now())
				}
				return out.Reply, nil
			case !out.Refusal.Code.Temporary():
				return reply, out.Refusal
			case !q.IfSound || out.Sound && out.Refusal.Code == api.CodeOverloaded:
				// The others are no better off.
				return reply, host.Worse(out.Refusal, refused)
			default:
				refused = host.Worse(refused, out.Refusal)
			}
		}
		if replicas = declined; refused != nil {
			return reply, refused
		}
	}
	return reply, unavailableError{api.Errorf(api.CodeNoQuorum, "no replica of shard %d answers: %v", q.Shard, problem)}
}

// favour puts first the peer that has last stood in for another, unless that is in doubt or this node has a replica.
// Each call would otherwise go by way of the one that declines, or that lacks the session.
func favour(replicas []*peer, shard int) {
	for i, p := range replicas {
		if first := replicas[0]; first != nil && p.stoodIn[shard].Load() > first.stoodIn[shard].Load() && !p.suspect() && p.link.State().Lively {
			replicas[0], replicas[i] = p, first
		}
	}
}

// attempt is askAt, but gives up on a replica that is no longer sound once another is.
func (c shardCall[Request, Reply]) attempt(ctx context.Context, n *Node, p *peer, q addressed[Request]) (answered[Reply], error) {
	watched, end := context.WithCancelCause(ctx)
	defer end(nil)
	first := checkEvery
	if p != nil {
		// A check that is cut short closes its connection, which is dear to make again from afar.
		first += p.travel()
	}
	defer time.AfterFunc(first, func() {
		for n.isSound(watched, p, q.Shard) || !n.reaches(watched, q.Shard) || n.isSound(watched, p, q.Shard) {
			if !ctxtime.Sleep(watched, checkEvery) {
				return
			}
		}
		end(errOvertaken)
	}).Stop()
	out, err := c.askAt(watched, n, p, q)
	if err != nil && errors.Is(context.Cause(watched), errOvertaken) {
		n.abandoned.Store(socktime.Now())
		return out, errOvertaken
	}
	return out, err
}

// doubts reports whether a call about the shard may have gone unanswered since a little before an instant.
func (n *Node) doubts(shard int, since int64) bool {
	v := n.view.Load()
	recent := func(at int64) bool { return at != 0 && at > since-int64(suspectFor) }
	return recent(n.abandoned.Load()) ||
		slices.ContainsFunc(v.roster.Shards[shard].All(), func(id uint64) bool { return v.peers[id] != nil && recent(v.peers[id].failed.Load()) })
}
