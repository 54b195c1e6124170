package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A replica of a new release rehearses the log while the old judge is in charge. Once most of the shard's replicas are
// new, they copy the newest of their checkpoints. A handover cannot be undone, so it waits until most rehearse from
// that one: they then check each other, and one may die. Any order of these is safe, since the log decides.

const (
	// surveyEvery is how often the replicas ask about each other, while their judges differ.
	surveyEvery = 50 * time.Millisecond
	// goneAfter is how many surveys in a row a replica must miss to count as gone, which takes 3 s or more.
	// Surveys are counted, and not time, since the silence may be the asker's own pause.
	goneAfter = 60
	// A rehearsal lasts restsPerCopy times as long as it took to catch up, or longestRest, before a newer checkpoint is copied only to shorten it.
	restsPerCopy, longestRest = 10, 10 * time.Minute
	// Nothing expires in a rehearsal, so only a newer checkpoint frees room. It is copied once one of roomParts of
	// the free space has gone. That delays a handover which is due, so then it waits for one of dueRoomParts.
	roomParts, dueRoomParts = 5, 3
)

var errLogOnly = errors.New("its replica there does not judge during the upgrade")

// Standing is what a replica tells the others of its part in a change of judge.
type Standing struct {
	shard.Standing
	// CaughtUp says that its machine is level with the log, and Serving that it also judges and answers.
	CaughtUp, Serving bool
	// Checkpoint is the last entry of the one that it can lend, or 0.
	Checkpoint uint64
}

// Standing is for another replica.
func (g *Group) Standing() Standing {
	status := g.Replica.Status()
	return Standing{g.Machine.Succession(), status.Ready, g.Serving(), status.Checkpoint}
}

func (s Standing) rehearses() bool { return s.Role == shard.Rehearsing && s.Failure == "" }

// couldInherit reports whether a handover to the replica's checkpoint would have it judge at once.
func (s Standing) couldInherit() bool { return s.rehearses() && s.CaughtUp }

// Unchecked reports whether the replica saves verdicts that no second has reached.
func (g *Group) Unchecked() bool { return g.sole.Load() }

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
		return fmt.Sprintf("judge %d is in charge, and hands over to this node's judge %d once most replicas rehearse with that", s.InCharge, s.Own)
	}
}

// provisional is a replica.Config's.
func (g *Group) provisional() (floor uint64, is bool) {
	s := g.Machine.Succession()
	wanted := g.wanted.Load()
	if wanted.suffices {
		// There may be no checkpoint that reaches the machine's own floor.
		return wanted.floor, s.Role == shard.Rehearsing
	}
	return max(s.Floor, wanted.floor), s.Role == shard.Rehearsing
}

// wantedCopy is a checkpoint that includes entry floor. Any is copied from lender, unless that is 0.
type wantedCopy struct {
	floor, lender uint64
	// suffices says that a handover will name it.
	suffices bool
}

// survey is how a shard's replicas stand. others holds the voters that have answered, and silent the rest.
type survey struct {
	own    Standing
	others map[uint64]Standing
	// free is the space on the replica's volume, while it rehearses.
	free   int64
	voters int
	silent []uint64
	// awaited says that a silent voter does not count as gone yet.
	awaited bool
	// learner says that the replica itself is no voter.
	learner bool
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

// self is the replica's own share of the voters.
func (s survey) self() int { return int(varint.Bit(!s.learner, 1)) }

// alike counts the voters: the replica itself, and the others with its judge of which something holds.
func (s survey) alike(holds func(Standing) bool) int {
	count := s.self()
	for _, other := range s.others {
		if other.Own == s.own.Own && holds(other) {
			count++
		}
	}
	return count
}

func always(Standing) bool { return true }

func (s survey) quorum() int { return s.voters/2 + 1 }

// seconds reports whether the replica reaches new verdicts. One that cannot write its log still serves the old ones.
func (s Standing) seconds() bool { return s.Serving && s.CaughtUp }

func (s survey) serving() uint64 {
	return cmp.Or(s.find(Standing.seconds), s.find(func(o Standing) bool { return o.Serving }))
}

// sole reports whether the replica must save verdicts that no other has reached, because none can, and one that
// runs has another judge. One of each judge is all that is left while the second of three nodes is replaced.
func (s survey) sole() bool {
	return s.own.Serving && s.find(Standing.seconds) == 0 && s.find(func(o Standing) bool { return o.Role.LogOnly() && o.Own != s.own.Own }) != 0
}

// handoverDue reports whether the shard should go to some replica with this one's judge.
func (s survey) handoverDue() bool {
	if s.own.Role != shard.Rehearsing {
		return false
	}
	if s.own.InCharge == s.own.Own {
		// It is too late for the old judge, so this is due only if the heirs are gone.
		return !s.awaited && s.find(func(o Standing) bool { return o.Own == s.own.Own && (!o.Role.LogOnly() || o.Since < s.own.Since) }) == 0
	}
	return s.alike(always) >= s.quorum()
}

// lender returns the replica that rehearses from the latest entry, or 0 if none is later than this one's.
func (s survey) lender() (lender uint64) {
	from := s.own.From
	for id, other := range s.others {
		if other.Own == s.own.Own && other.rehearses() && other.Checkpoint != 0 && other.From > from {
			lender, from = id, other.From
		}
	}
	return lender
}

// noneIsNewer reports whether every replica has said that it has judged no more of the log than this one.
func (s survey) noneIsNewer() bool {
	return len(s.others) == s.voters-s.self() && s.find(func(o Standing) bool { return o.Role == shard.Unopened || o.From > s.own.From }) == 0
}

// inherits reports whether the replica should propose a handover that is due.
func (s survey) inherits() bool {
	own := s.own
	if !own.couldInherit() || s.lender() != 0 || own.Unsure && !s.noneIsNewer() {
		return false
	}
	heirs := s.alike(func(o Standing) bool { return o.couldInherit() && o.From == own.From && o.Unsure == own.Unsure })
	// Fewer than a quorum have this judge only if earlier heirs are gone, and the old judge with them.
	return heirs >= min(s.quorum(), s.alike(always))
}

func (g *Group) survey(ctx context.Context) survey {
	s, voters := survey{others: map[uint64]Standing{}}, g.Replica.Status().Voters
	if g.cfg.Survey != nil {
		answers := g.cfg.Survey(ctx)
		for _, id := range voters {
			if answer, answered := answers[id]; answered {
				s.others[id] = answer
			} else if id != g.cfg.Replica.ID {
				s.silent = append(s.silent, id)
			}
		}
	}
	s.own, s.voters, s.learner = g.Standing(), len(voters), !slices.Contains(voters, g.cfg.Replica.ID)
	if s.own.Role == shard.Rehearsing {
		s.free, _, _ = g.cfg.Replica.FS.Space(g.cfg.Replica.Dir)
	}
	return s
}

// succession is the state of watchSuccession.
type succession struct {
	// found is the newest verdict as of the last look.
	found uint64
	// proposedAt is when a handover last was.
	proposedAt time.Duration
	// rehearsed and behind are as of the last survey.
	rehearsed, behind bool
	// caughtUpAt is when the rehearsal last was, and restsUntil the earliest time for another copy that is not needed.
	caughtUpAt, restsUntil time.Duration
	// mostFree is the most that the volume has had during the rehearsal that follows entry from.
	from     uint64
	mostFree int64
	// missed counts the surveys in a row that each silent voter has missed.
	missed map[uint64]int
}

// noteSilence returns the survey, with what the earlier ones say of its silent voters.
func (w *succession) noteSilence(s survey) survey {
	missed := map[uint64]int{}
	for _, id := range s.silent {
		missed[id] = w.missed[id] + 1
		s.awaited = s.awaited || missed[id] < goneAfter
	}
	w.missed = missed
	return s
}

// needsRoom goes by the volume, since the node's other rehearsals fill it too.
func (w *succession) needsRoom(s survey, due bool) bool {
	if s.own.From != w.from || s.own.Role != shard.Rehearsing {
		w.from, w.mostFree = s.own.From, 0
	}
	w.mostFree = max(w.mostFree, s.free)
	parts := int64(roomParts)
	if due {
		parts = dueRoomParts
	}
	return w.mostFree-s.free > w.mostFree/parts
}

// want returns the checkpoint that the replica should copy, if any.
func (w *succession) want(s survey, due bool, now time.Duration) wantedCopy {
	if s.own.CaughtUp && w.behind {
		w.restsUntil = now + min(restsPerCopy*(now-w.caughtUpAt), longestRest)
	}
	w.behind = !s.own.CaughtUp
	if s.own.CaughtUp {
		w.caughtUpAt = now
	}
	switch lender := s.lender(); {
	case w.needsRoom(s, due) && s.serving() != 0:
		return wantedCopy{floor: max(s.own.From, s.own.Checkpoint) + 1, lender: s.serving()}
	case s.own.Checkpoint == 0 && !s.own.CaughtUp && s.serving() != 0:
		// If its log has been begun anew, another rehearsal's checkpoint may need entries that it lacks.
		return wantedCopy{lender: s.serving()}
	case due:
		return wantedCopy{s.others[lender].Checkpoint, lender, lender != 0}
	case now >= w.restsUntil:
		return wantedCopy{floor: s.own.Stale, lender: s.serving()}
	}
	return wantedCopy{lender: s.serving()}
}

// watchSuccession asks nothing of the others while the replica judges, and its verdicts are being saved.
func (g *Group) watchSuccession(ctx context.Context) {
	var w succession
	for ctxtime.Sleep(ctx, surveyEvery) {
		unsaved := g.Serving() && g.Saved() < w.found
		_, w.found = g.Machine.Verdicts().Bounds()
		if unsaved || g.sole.Load() || g.LogOnly() || w.rehearsed {
			g.heedSurvey(w.noteSilence(g.survey(ctx)), &w)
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
	g.wanted.Store(new(w.want(s, due, now)))
	for _, id := range s.silent {
		g.Replica.LenderAway(id)
	}
	if due && s.inherits() && now-w.proposedAt >= commitRetry {
		handover := entry.Handover{Judge: s.own.Own, From: s.own.From, Since: s.own.Since, Changed: s.own.Changed}
		if g.Replica.Propose(g.Build(func(b *entry.Builder) { b.Handover(handover) })) == nil {
			w.proposedAt = now
		}
	}
}
