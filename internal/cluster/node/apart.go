package node

import (
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Nodes that start from old backups may run while all who know
// better are away. When the two sides meet, the newer roster must not undo what the older has saved
// meanwhile. So a folder records when its node last began to save events, and a roster when the
// cluster last grew. A folder needs no clock to know that it has saved since, if the roster
// lacks its last run. None of these is enough by itself to refuse a roster.

// aloneFile marks the folder of a node that has run alone beside its cluster.
const aloneFile = "alone"

var errRanAlone = errors.New("this node has run alone on an old folder, while a larger cluster had it as a member, and that " +
	"cluster lacks what it has saved since; to rejoin, start it on an empty folder; --trust-disk runs it alone again, so that its events can be read")

const (
	askApart  = transport.Method[apartQuestion, apartAnswer]("apart")
	tellApart = transport.Method[*placement.Roster, none]("superseded")
)

// apartQuestion asks a shard's holder how it stands to a newer roster's Grown and Runs.
type apartQuestion struct {
	Shard int
	Grown int64
	Runs  placement.Runs
	Entry replica.Landmark
}

type apartAnswer struct {
	// Version is that of its roster. Apart says that it has saved what the newer one may not know of.
	Version      uint64
	Apart, Ready bool
	// Unlisted says that the Runs do not rule that out, and Outdated that they show it to be a backup.
	Unlisted, Outdated bool
	// Voters are its replica's, if that is open.
	Voters []uint64
	Uptime time.Duration
	// Found is what its log shows of the Entry.
	Found replica.Finding
}

func (n *Node) answerApart(_ context.Context, q apartQuestion) (apartAnswer, error) {
	v := n.view.Load()
	h, runs := v.replica(q.Shard), *n.saving.runs.Load()
	var found replica.Finding
	if h != nil {
		found = h.Replica.Find(q.Entry)
	}
	return apartAnswer{
		Version: v.rosterVersion(), Apart: n.saving.apart(v.rosterVersion(), q.Grown, q.Runs), Ready: h != nil && h.Ready(),
		Unlisted: q.Runs.MayLack(runs), Outdated: q.Runs.Outdate(runs), Voters: v.voters(q.Shard), Uptime: time.Since(n.began), Found: found,
	}, nil
}

func (v *view) voters(shard int) []uint64 {
	h := v.replica(shard)
	if h == nil {
		return v.aside[shard]
	}
	return slices.Sorted(slices.Values(h.Replica.Status().Voters))
}

// lived returns the roster with each move as far as the node's own replica has seen it go. A backup from
// the middle of one names the newcomers, and yet may have run without them.
func (v *view) lived() *placement.Roster {
	r := v.roster
	for shard, seats := range v.roster.Shards {
		if len(seats.Coming) == 0 {
			continue
		}
		voters := v.voters(shard)
		if v.replica(shard) == nil && voters == nil {
			voters = slices.DeleteFunc(seats.All(), func(id uint64) bool { return slices.Contains(seats.Coming, id) })
		}
		if slices.Contains(voters, v.id) {
			r = r.Seating(shard, voters)
		}
	}
	return r
}

func (n *Node) ranApart(v *view, newer *placement.Roster) bool {
	return n.saving.apart(v.roster.Version, newer.Grown, newer.Runs[v.id])
}

// vouchedFor reports whether each shard in which the node has saved lately has a fellow with the newer
// roster, or a newcomer with what it saved. It has then saved with the cluster, as a member does that has just returned.
func (n *Node) vouchedFor(ctx context.Context, v *view, newer *placement.Roster) bool {
	own, shards := v.lived(), n.saving.shardsApart(v.roster.Version, newer.Grown, newer.Runs[v.id])
	return newer.ID(n.cfg.Address) != 0 && !slices.Contains(inParallel(len(shards), func(i int) bool {
		return shards[i] >= len(own.Shards) || n.poll(ctx, own, newer, shards[i], false).ahead > 0 || n.findSaved(ctx, v, newer, shards[i]) == replica.Holds
	}), false)
}

// mayLoseBy reports whether a newer roster may undo what the node has saved, or what others have while it lagged.
func (n *Node) mayLoseBy(v *view, newer *placement.Roster) bool {
	switch own := v.roster; {
	case own == nil || newer.Version <= own.Version:
		return false
	case own.AloneBeside(newer):
		return n.ranApart(v, newer)
	default:
		return len(own.SplitBy(newer))+len(v.lived().MovedBy(newer)) > 0
	}
}

// shuns reports whether a replica may lead a history which the node has doubts about.
func (n *Node) shuns(v *view, shard int, from uint64) bool {
	newer := n.doubted.Load()
	return from > v.roster.LastID || newer != nil && newer.Version > v.roster.Version && slices.Contains(v.lived().Strangers(newer, shard), from)
}

// ruling is what becomes of a doubted roster.
type ruling int

const (
	take ruling = iota
	putOff
	// undecided is for backups that may or may not have run.
	undecided
	// replaced is undecided for nodes that have all left the cluster.
	replaced
	refuse
)

// rule asks the holders of the shards that a doubted roster changes.
func (n *Node) rule(ctx context.Context, v *view, newer *placement.Roster) ruling {
	own := v.lived()
	left := own.LeftBy(newer)
	apart := n.ranApart(v, newer) && !n.vouchedFor(ctx, v, newer)
	shards := slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, own.MovedBy(newer)))))
	return slices.Max(append(inParallel(len(shards), func(i int) ruling {
		holders := own.Shards[shards[i]].Holders
		holds, quorum := slices.Contains(holders, v.id), len(holders)/2+1
		t := n.poll(ctx, own, newer, shards[i], len(v.roster.Shards[shards[i]].Coming) > 0)
		// A shard splits or moves only once most of its holders have that roster. If they have not, they are from backups.
		wentOn := t.behind >= quorum && t.apart > 0
		if n.ranThrough(v, newer, shards[i]) {
			t.gone, t.unknown = 0, 0
		}
		if n.cfg.TrustDisk {
			// The silent fellow may be dead, and nothing shows that the node is a backup.
			t.unknown = 0
		}
		if t.unknown > 0 && n.hasUnlisted(v, newer, shards[i]) && n.findSaved(ctx, v, newer, shards[i]) == replica.Holds {
			t.unknown = 0
		}
		mayHave := t.apart+n.awaited(newer, t, holds, apart) >= quorum || t.unvouched() >= quorum
		switch isLeft := slices.Contains(left, shards[i]); {
		case isLeft && wentOn:
			return refuse
		case isLeft && holds && t.unlisted >= quorum && t.members == 0:
			return replaced
		case isLeft && holds && t.unlisted >= quorum:
			return undecided
		case isLeft && mayHave && !n.runsWithout(ctx, own, newer, shards[i]):
			return putOff
		case !isLeft && holds && t.ahead == 0 && (wentOn || mayHave) && t.ready < t.behind+t.silent:
			// One newcomer's copy gives way to a group that runs without it, but may outvote one that is starting.
			return putOff
		case !isLeft && !holds && apart && t.ahead == 0 && (wentOn || mayHave):
			// The holders go first. By two small moves the node could reach a roster that they refuse.
			return putOff
		}
		return take
	}), take))
}

// ranThrough reports whether the node's replica has served, in a run that began before the cluster grew. It
// was then cut off or frozen, and is no backup.
func (n *Node) ranThrough(v *view, newer *placement.Roster, shard int) bool {
	h, ago := v.replica(shard), time.Since(time.Unix(0, newer.Grown))
	return h != nil && h.Serving() && ago > 0 && ago < time.Since(n.began) && !newer.Runs[v.id].Lack(*n.saving.runs.Load())
}

// runsWithout reports whether the newcomers to a shard that the node still holds are ready, and started before it.
// After a restore they could not be, since they would have to hear from the node, which has shunned them from its start.
func (n *Node) runsWithout(ctx context.Context, own, newer *placement.Roster, shard int) bool {
	strangers := newer.Addresses(own.Strangers(newer, shard))
	if n.cfg.TrustDisk || len(strangers) < 2 || slices.Contains(own.SplitBy(newer), shard) || !newer.Shards[shard].Has(own.ID(n.cfg.Address)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, canvassWait/2)
	defer cancel()
	return !slices.Contains(inParallel(len(strangers), func(i int) bool {
		a, err := askApart.Call(ctx, n.calls, strangers[i], apartQuestion{Shard: shard})
		return err == nil && a.Ready && a.Uptime > time.Since(n.began)
	}), false)
}

// awaited counts the silent holders that the node waits for. Those that have left the newer roster may never
// answer, so it needs a reason to think that they will, and no word from a fellow that the newer is right.
func (n *Node) awaited(newer *placement.Roster, t headcount, holds, apart bool) int {
	switch member := newer.ID(n.cfg.Address) != 0; {
	case !apart && (!holds || n.cfg.TrustDisk):
		return 0
	case n.cfg.TrustDisk, member && t.ahead > 0, !apart && t.silent == 0:
		return t.silent
	}
	return t.silent + t.gone
}

// headcount counts a shard's holders.
type headcount struct {
	// Those behind have the node's own roster. Those that do not answer are silent, or gone if they have left the newer.
	behind, ahead, silent, gone int
	// These are among those behind: members of the newer roster, and the rest as in apartAnswer.
	members, apart, ready, unlisted, outdated int
	// unknown are the silent ones for which the newer roster has no runs.
	unknown int
}

// unvouched counts the holders that may have saved events together in runs which the newer roster cannot know of.
func (t headcount) unvouched() int {
	switch {
	case t.unlisted == 0:
		return 0
	case t.outdated > 0:
		return t.unlisted + t.silent
	}
	return t.unlisted + t.unknown
}

func head(is bool) int { return int(varint.Bit(is, 1)) }

func (n *Node) poll(ctx context.Context, own, newer *placement.Roster, shard int, moving bool) (t headcount) {
	ctx, cancel := context.WithTimeout(ctx, canvassWait/2)
	defer cancel()
	holders := own.Addresses(own.Shards[shard].Holders)
	for i, a := range inParallel(len(holders), func(i int) *apartAnswer {
		a, err := askApart.Call(ctx, n.calls, holders[i], apartQuestion{Shard: shard, Grown: newer.Grown, Runs: newer.Runs[own.ID(holders[i])]})
		if err != nil {
			return nil
		}
		return &a
	}) {
		switch {
		case a == nil && newer.ID(holders[i]) != 0:
			t.silent++
			t.unknown += head(newer.Runs[own.ID(holders[i])].Count == 0)
		case a == nil:
			t.gone++
		case a.Version > own.Version:
			t.ahead++
		case a.Version < own.Version:
		case moving && len(a.Voters) == 0:
			t.silent++
		case moving && !slices.Equal(a.Voters, slices.Sorted(slices.Values(own.Shards[shard].Holders))):
			// Its replica has seen more of the move, or less.
			t.ahead++
		default:
			t.behind++
			t.members += head(newer.ID(holders[i]) != 0)
			t.apart += head(a.Apart)
			t.ready += head(a.Ready)
			t.unlisted += head(a.Unlisted)
			t.outdated += head(a.Outdated)
		}
	}
	return t
}

// settleDoubts rules on the roster that learn has held back, until it is taken or refused.
func (n *Node) settleDoubts(ctx context.Context) {
	for ctxtime.Sleep(ctx, searchEvery) {
		v, newer := n.view.Load(), n.doubted.Load()
		switch {
		case newer == nil:
			continue
		case !n.mayLoseBy(v, newer):
			n.learn(news{Roster: newer})
		case v.roster.AloneBeside(newer):
			n.stopAlone()
		default:
			r := n.rule(ctx, v, newer)
			if r == take && n.ranApart(v, newer) && n.hearsOfLater(ctx, newer) {
				continue
			}
			if r == take {
				r = n.ruleOnLeaving(ctx, v, newer)
			}
			switch {
			// A fellow that is stopped must not end the wait for the operator.
			case r == take && (v.aside == nil || !newer.Runs[v.id].MayLack(*n.saving.runs.Load())):
				n.resume()
				n.learn(news{Roster: newer, sure: true})
			case r == refuse:
				n.resume()
				n.turnAway(ctx, v.lived(), newer)
			default:
				if why := whyAside[r]; why != "" {
					n.standAside(v.roster, why)
				}
				ctxtime.Sleep(ctx, gossipEvery)
				continue
			}
		}
		n.doubted.CompareAndSwap(newer, nil)
	}
}

// hearsOfLater asks a doubted roster's members for theirs, and reports whether a later one is now doubted in its place.
// A member that lags may offer the first of two small moves, which together are to be refused.
func (n *Node) hearsOfLater(ctx context.Context, newer *placement.Roster) bool {
	ctx, cancel := context.WithTimeout(ctx, canvassWait/4)
	defer cancel()
	latest := newer
	for _, theirs := range inParallel(len(newer.Members), func(i int) *placement.Roster {
		fresh, _ := n.fetchNews(ctx, newer.Members[i].Address) // One that is away has none.
		return fresh.Roster
	}) {
		if theirs != nil && theirs.Version > latest.Version {
			latest = theirs
		}
	}
	if latest == newer {
		return false
	}
	n.learn(news{Roster: latest})
	return n.doubted.Load() != newer
}

// turnAway stops the nodes whose rosters the node's own excludes.
func (n *Node) turnAway(ctx context.Context, own, newer *placement.Roster) {
	ctx, cancel := context.WithTimeout(ctx, canvassWait)
	defer cancel()
	inParallel(len(newer.Members), func(i int) error {
		_, err := tellApart.Call(ctx, n.calls, newer.Members[i].Address, own.Brief())
		return err // One that is away will offer its roster again.
	})
}

func (n *Node) hearApart(_ context.Context, theirs *placement.Roster) (none, error) {
	if roster := n.view.Load().roster; roster != nil && theirs.Excludes(roster) {
		n.halt(supersededFile, errSuperseded)
	}
	return false, nil
}

func (n *Node) stopAlone() {
	if !n.cfg.TrustDisk {
		n.halt(aloneFile, errRanAlone)
	}
}

// halt ends Run with an error, and marks the folder so that the next does not begin.
func (n *Node) halt(mark string, why error) {
	n.halting.Do(func() {
		n.halted = errors.Join(why, vfs.WriteFile(n.cfg.FS, path.Join(n.cfg.Dir, mark), nil))
		n.stop()
	})
}
