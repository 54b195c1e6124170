package host

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/store/shard"
)

// Every replica judges for itself, so one with another build, or bad memory, could give
// other verdicts under the same cursors. Replicas therefore compare their digests, and
// one serves only while no other digest has as many replicas behind it as its own.
// Being the leader counts for nothing.
//
// Nothing will ever show which is right in a tie of three. So one of them copies another's checkpoint,
// and those two then outvote the third. The saved verdicts are in the log, and stand whichever is copied.

const (
	// compareEvery is the longest that a replica serves without comparing.
	compareEvery = 100 * time.Millisecond
	// tieWait is how long two that differ both serve, while a third catches up.
	tieWait = 200 * time.Millisecond
	// Before a repair, the others get time to save a checkpoint from after the difference.
	// That pause doubles while repairs keep being needed, since each copies the whole shard's index.
	firstRepairPause, longestRepairPause = 250 * time.Millisecond, time.Minute
	// longestTiePause bounds it in a tie, during which the shard gives only saved verdicts.
	longestTiePause = 2 * time.Second
	// repairsLapse is how long a repair must last for the pause to start afresh.
	repairsLapse = 10 * time.Minute
)

// Question asks a replica for its digest at an entry.
type Question struct {
	Index uint64
	// Checkpoint says that the asker is about to copy one.
	Checkpoint bool
}

// Answer is a replica's digest at the entry asked about, or at its newest if that is
// older. Index is 0 if it cannot say.
type Answer struct {
	Index uint64
	shard.Digest
}

// Answer is for another replica. It is given also while this one does not serve.
func (g *Group) Answer(q Question) (a Answer) {
	if q.Checkpoint {
		g.Machine.RequestCheckpoint()
	}
	a.Index, a.Digest = g.Machine.Digest(q.Index)
	return a
}

// comparison is how the replicas stood at one entry.
type comparison struct {
	own Answer
	// allies counts the others with the same digest, and behind those that have yet to get there.
	allies, behind int
	// rivals is the largest group with another digest.
	rivals []uint64
	rival  shard.Digest
	// present counts the others that have got there, and seniors those of them that keep their state in a tie.
	present, seniors int
}

func (c *comparison) outvoted() bool { return len(c.rivals) > 1+c.allies }
func (c *comparison) disputed() bool { return len(c.rivals) >= 1+c.allies }

// yields reports whether the replica is the one to give way in a tie. Between two, a third can still decide.
func (c *comparison) yields() bool {
	return c.disputed() && !c.outvoted() && c.present >= 2 && c.seniors == c.present
}

// compare checks each other replica at the newest entry that both have applied, and
// takes a vote if one differs. To agree only before entry since shows nothing.
func (g *Group) compare(ctx context.Context, since uint64) comparison {
	c := comparison{own: g.Answer(Question{Index: math.MaxUint64})}
	for _, theirs := range g.cfg.Ask(ctx, Question{Index: c.own.Index}) {
		switch ours := g.Answer(Question{Index: theirs.Index}); {
		case ours.Index == 0:
		case ours != theirs:
			return g.vote(ctx, theirs.Index)
		case theirs.Index >= since:
			c.allies++
		}
	}
	return c
}

// SecondedEnd returns the newest verdict's ordinal, once another replica has reached the same, if there is one. It waits only a little.
func (g *Group) SecondedEnd(ctx context.Context) (last uint64, seconded bool) {
	own := g.Answer(Question{Index: math.MaxUint64})
	_, last = g.Machine.Verdicts().Bounds()
	for began := g.now(); g.cfg.Alone == nil || !g.cfg.Alone(); {
		if count(g.cfg.Replica.ID, own, g.cfg.Ask(ctx, Question{Index: own.Index})).allies > 0 {
			return last, last == own.Verdicts
		}
		if g.now()-began > tieWait || !ctxtime.Sleep(ctx, commitCheck) {
			return 0, false
		}
	}
	return last, true
}

// vote compares all replicas at one entry. It waits a little for one that could break a tie.
func (g *Group) vote(ctx context.Context, index uint64) comparison {
	for began := g.now(); ; {
		c := count(g.cfg.Replica.ID, g.Answer(Question{Index: index}), g.cfg.Ask(ctx, Question{Index: index}))
		if !c.disputed() || c.outvoted() || c.behind == 0 || g.now()-began > tieWait || !ctxtime.Sleep(ctx, commitCheck) {
			return c
		}
	}
}

func count(self uint64, own Answer, others map[uint64]Answer) comparison {
	c, groups := comparison{own: own}, map[shard.Digest][]uint64{}
	for _, id := range slices.Sorted(maps.Keys(others)) {
		theirs := others[id]
		if theirs.Index != own.Index {
			c.behind++
			continue
		}
		c.present++
		if theirs.Judge == own.Judge && cmp.Or(cmp.Compare(theirs.Saved, own.Saved), cmp.Compare(self, id)) > 0 {
			c.seniors++
		}
		if theirs == own {
			c.allies++
			continue
		}
		groups[theirs.Digest] = append(groups[theirs.Digest], id)
		if len(groups[theirs.Digest]) > len(c.rivals) {
			c.rivals, c.rival = groups[theirs.Digest], theirs.Digest
		}
	}
	return c
}

// describe says why a replica that is disputed does not serve.
func (g *Group) describe(c *comparison) string {
	var names []string
	for _, id := range c.rivals {
		names = append(names, g.cfg.Replica.Name(id))
	}
	switch others := strings.Join(names, " and "); {
	case c.own.Judge != c.rival.Judge:
		return fmt.Sprintf("this node judges by version %d, and %s by version %d: run the same release on all nodes", c.own.Judge, others, c.rival.Judge)
	case c.outvoted():
		return fmt.Sprintf("this replica's verdicts differ from those of %s, so it is copying theirs", others)
	case c.yields():
		return "this replica's verdicts differ from the others', and none have a majority, so it is copying another's to end the tie"
	default:
		return fmt.Sprintf("this replica's verdicts differ from those of %s, and no other replica has yet shown which are right", others)
	}
}

// agreement is the state of watchAgreement.
type agreement struct {
	// disputedAt is the entry at which the replica last differed.
	disputedAt        uint64
	repairedAt, pause time.Duration
}

// watchAgreement lets the replica serve for as long as it is not disputed.
func (g *Group) watchAgreement(ctx context.Context) {
	var a agreement
	for {
		wait, epoch := commitCheck, g.Epoch()
		if g.Serving() || g.caughtUp() {
			c := g.compare(ctx, a.disputedAt)
			if g.Epoch() == epoch {
				g.heed(ctx, &c, &a)
			}
			wait = compareEvery
		}
		if !ctxtime.Sleep(ctx, wait) {
			return
		}
	}
}

// heed acts on a comparison. Silence does not end a dispute: only another's agreement does.
func (g *Group) heed(ctx context.Context, c *comparison, a *agreement) {
	log, was := g.cfg.Replica.Logger, g.Dispute()
	if !c.disputed() {
		if was != "" && c.allies > 0 {
			log.Info("this replica's verdicts agree with the others' again", "entry", c.own.Index)
			g.dispute.Store(new(""))
			g.tied.Store(false)
		}
		if g.Dispute() == "" && !g.agreed.Load() {
			g.agreed.Store(true)
			g.nudge()
		}
		return
	}
	why := g.describe(c)
	a.disputedAt = c.own.Index
	g.dispute.Store(&why)
	g.tied.Store(!c.outvoted())
	g.withdraw()
	if why != was {
		log.Error(why, "entry", c.own.Index, "here", fmt.Sprintf("%+v", c.own.Digest), "there", fmt.Sprintf("%+v", c.rival))
	}
	if c.outvoted() || c.yields() {
		g.Replica.TransferLeader(c.rivals[0])
	}
	switch {
	case c.yields():
		g.repair(ctx, a, longestTiePause)
	case c.outvoted() && c.own.Judge == c.rival.Judge:
		g.repair(ctx, a, longestRepairPause)
	}
}

// repair replaces the replica's state with another's. Replaying its own log could only
// repeat the mistake.
func (g *Group) repair(ctx context.Context, a *agreement, longestPause time.Duration) {
	if g.now()-a.repairedAt > repairsLapse {
		a.pause = 0
	}
	a.pause = min(max(2*a.pause, firstRepairPause), longestPause)
	g.cfg.Ask(ctx, Question{Checkpoint: true})
	if ctxtime.Sleep(ctx, a.pause) {
		g.Replica.Rebuild()
	}
	a.repairedAt = g.now()
}

// Dispute says how the replica differs from the others, or nothing if it does not.
func (g *Group) Dispute() string { return *g.dispute.Load() }

// Tied reports whether the replica is disputed, and no others have prevailed. Its saved verdicts are the log's, so it may still give those.
func (g *Group) Tied() bool { return g.tied.Load() && !g.LogOnly() }
