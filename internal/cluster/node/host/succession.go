package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A replica of a new release rehearses the log while the old judge is in charge. Once most of the shard's
// replicas are new, the one with the newest checkpoint proposes a handover. Any order of these is safe,
// since the log decides: all that is chosen here is when, and who.

const (
	// surveyEvery is how often the replicas ask about each other, while their judges differ.
	surveyEvery = 50 * time.Millisecond
	// An heir waits for a second replica to rehearse from its checkpoint, so that they check each other and one
	// may die. It waits up to twinWait while the old judge still serves, which outlasts a copy whose lender restarts, and
	// the next. If none serves, the one with the newest checkpoint waits up to urgentWait, and any other up to deputyWait.
	twinWait, urgentWait, deputyWait = 20 * time.Second, 200 * time.Millisecond, 5 * time.Second
	// A rehearsal lasts restsPerCopy times as long as it took to catch up, or longestRest, before a newer checkpoint is copied only to shorten it.
	restsPerCopy, longestRest = 10, 10 * time.Minute
)

var errLogOnly = errors.New("its replica there does not judge during the upgrade")

// Standing is what a replica tells the others of its part in a change of judge.
type Standing struct {
	shard.Standing
	// CaughtUp says that its machine is level with the log, and Serving that it also judges and answers.
	CaughtUp, Serving bool
}

// Standing is for another replica.
func (g *Group) Standing() Standing {
	caughtUp := g.Replica.Status().Ready
	return Standing{g.Machine.Succession(), caughtUp, g.Serving()}
}

// LogOnly reports whether the replica's judge is not the one in charge.
func (g *Group) LogOnly() bool { return g.Machine.Succession().Role.LogOnly() }

// StandsBy reports whether the replica is LogOnly, stores and votes, and has nothing more to do while another judges.
func (g *Group) StandsBy() bool { return g.standsBy.Load() && g.LogOnly() }

// Rehearsal says what a replica that rehearses is waiting for, or nothing.
func (g *Group) Rehearsal() string {
	switch s := g.Machine.Succession(); {
	case s.Role != shard.Rehearsing:
		return ""
	case s.Failure != "":
		return fmt.Sprintf("judge %d cannot take over from this checkpoint, and needs a newer one: %s", s.Own, s.Failure)
	case s.InCharge == s.Own:
		return "waiting to copy a checkpoint from after the handover"
	case s.Unsure:
		return "waiting for a checkpoint from after the last split or change of rules, or to hear from every replica that there is none"
	default:
		return fmt.Sprintf("judge %d is in charge, and hands over to this node's judge %d once most replicas have that", s.InCharge, s.Own)
	}
}

// provisional is a replica.Config's.
func (g *Group) provisional() (floor uint64, is bool) {
	s := g.Machine.Succession()
	return max(s.Floor, g.wantedFloor.Load()), s.Role == shard.Rehearsing
}

// survey is how a shard's replicas stand. others holds the voters that have answered.
type survey struct {
	own    Standing
	others map[uint64]Standing
	voters int
}

// find returns another replica of which something holds, or 0.
func (s survey) find(holds func(Standing) bool) uint64 {
	for id, other := range s.others {
		if holds(other) {
			return id
		}
	}
	return 0
}

func (s survey) serving() uint64 { return s.find(func(o Standing) bool { return o.Serving }) }

// sole reports whether the replica must save verdicts that no other has reached, since the upgrade has left no other that could.
func (s survey) sole() bool {
	return s.own.Serving && s.serving() == 0 && s.find(func(o Standing) bool { return o.Role.LogOnly() }) != 0
}

// handoverDue reports whether the shard should go to some replica with this one's judge.
func (s survey) handoverDue() bool {
	if s.own.Role != shard.Rehearsing {
		return false
	}
	if s.own.InCharge == s.own.Own {
		// It is too late for the old judge, so this is due only if the heirs are gone.
		return s.find(func(o Standing) bool { return o.Own == s.own.Own && (!o.Role.LogOnly() || o.Since < s.own.Since) }) == 0
	}
	alike := 1
	for _, other := range s.others {
		if other.Own == s.own.Own {
			alike++
		}
	}
	return alike > s.voters/2
}

// newest returns the latest entry from which a replica with this one's judge rehearses.
func (s survey) newest() uint64 {
	from := s.own.From
	for _, other := range s.others {
		if other.Own == s.own.Own && other.Role == shard.Rehearsing {
			from = max(from, other.From)
		}
	}
	return from
}

// patience is how long a handover may wait for the replicas to rehearse from one checkpoint.
func (s survey) patience() time.Duration {
	if s.serving() != 0 {
		return twinWait
	}
	return deputyWait
}

// inherits reports whether the replica should propose a handover that has been due for some time.
func (s survey) inherits(waited time.Duration) bool {
	own := s.own
	heardAll := len(s.others) == s.voters-1 && s.find(func(o Standing) bool { return o.Role == shard.Unopened }) == 0
	switch {
	case !own.CaughtUp || own.Failure != "":
		return false
	case own.Unsure:
		return heardAll && s.find(func(o Standing) bool { return o.From > own.From }) == 0
	case waited >= s.patience() || s.voters == 1:
		return true
	case s.newest() > own.From:
		return false
	}
	twin := s.find(func(o Standing) bool { return o.Own == own.Own && o.From == own.From && o.CaughtUp })
	return twin != 0 && own.InCharge < own.Own || waited >= urgentWait && s.serving() == 0
}

func (g *Group) survey(ctx context.Context) survey {
	s, voters := survey{others: map[uint64]Standing{}}, g.Replica.Status().Voters
	if g.cfg.Survey != nil {
		answers := g.cfg.Survey(ctx)
		for _, id := range voters {
			if answer, answered := answers[id]; answered {
				s.others[id] = answer
			}
		}
	}
	s.own, s.voters = g.Standing(), len(voters)
	return s
}

// succession is the state of watchSuccession.
type succession struct {
	// found is the newest verdict as of the last look.
	found uint64
	// notDueAt is when a handover was last seen not to be due, and proposedAt when one was last proposed.
	notDueAt, proposedAt time.Duration
	// rehearsed and behind are as of the last survey.
	rehearsed, behind bool
	// caughtUpAt is when the rehearsal last was, and restsUntil the earliest time for another copy that is not needed.
	caughtUpAt, restsUntil time.Duration
}

// floor returns an entry that the replica should copy a checkpoint for, beside its machine's own Floor, or 0.
func (w *succession) floor(s survey, due bool, now time.Duration) uint64 {
	if s.own.CaughtUp && w.behind {
		w.restsUntil = now + min(restsPerCopy*(now-w.caughtUpAt), longestRest)
	}
	w.behind = !s.own.CaughtUp
	if s.own.CaughtUp {
		w.caughtUpAt = now
	}
	switch {
	case due && now-w.notDueAt < s.patience():
		return s.newest()
	case !due && now >= w.restsUntil:
		return s.own.Stale
	}
	return 0
}

// watchSuccession asks nothing of the others while the replica judges, and its verdicts are being saved.
func (g *Group) watchSuccession(ctx context.Context) {
	var w succession
	for ctxtime.Sleep(ctx, surveyEvery) {
		unsaved := g.Serving() && g.Saved() < w.found
		_, w.found = g.Machine.Verdicts().Bounds()
		if unsaved || g.sole.Load() || g.LogOnly() || w.rehearsed {
			g.heedSurvey(g.survey(ctx), &w)
		} else {
			w.notDueAt = g.now()
		}
	}
}

func (g *Group) heedSurvey(s survey, w *succession) {
	now, due, serving := g.now(), s.handoverDue(), s.serving()
	if w.rehearsed && s.own.Role == shard.Judging {
		g.cfg.Replica.Logger.Info("the shard has been handed over to this node's judge", "judge", s.own.Own, "entry", s.own.Since)
	}
	w.rehearsed = s.own.Role == shard.Rehearsing
	g.sole.Store(s.sole())
	g.standsBy.Store(s.own.Role.LogOnly() && serving != 0 && s.others[serving].Own != s.own.Own && !due && g.Replica.Status().Stores)
	if s.own.Role.LogOnly() && serving != 0 {
		g.Replica.TransferLeader(serving)
	}
	if !due {
		w.notDueAt = now
	}
	g.wantedFloor.Store(w.floor(s, due, now))
	if due && s.inherits(now-w.notDueAt) && now-w.proposedAt >= commitRetry {
		handover := entry.Handover{Judge: s.own.Own, From: s.own.From, Since: s.own.Since}
		if g.Replica.Propose(g.Build(func(b *entry.Builder) { b.Handover(handover) })) == nil {
			w.proposedAt = now
		}
	}
}
