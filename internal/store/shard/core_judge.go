package shard

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/cause"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
	"github.com/skewmon/skewmon/internal/store/shard/released"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// coreJudge drives package core's engine. The engine only judges: which frames are saved, who is given up on and what
// expires are decided here, from the log alone.
type coreJudge struct {
	m       *Machine
	engine  core.Engine
	senders *senders.Table
	// versions has the rules that the engine may still refer to. newest is the last to be given.
	versions map[uint64]ruleVersion
	newest   *rules.Set
	limits   silenceLimits
	// lost counts the verdicts of lost time.
	lost uint64

	// reached is the greatest label of any event, but not beyond the cluster's time when it was saved.
	reached int64
	// closed, unless it is 0, is the end of a rule that another shard has dropped.
	closed int64
	// behind says that the last step left work. Expiry turns on that, so the machine's gauge, which a restart clears, will not do.
	behind bool
	// patrolled is when silences were last looked at.
	patrolled time.Duration
	expiry    coreExpiry
	rounds    rounds
	inquiries inquiries
	slews     bytime.Slews
	restored  restoredTime
}

type ruleVersion struct {
	source []byte
	set    *rules.Set
}

func (m *Machine) openJudge(newest *Rules, checkpoint []byte) (err error) {
	j := &coreJudge{m: m, senders: senders.New(), newest: newest.Set, reached: column.Dawn}
	j.versions = map[uint64]ruleVersion{newest.Version: {slices.Clone(newest.Source), newest.Set}}
	j.limits.set(column.Dawn, newest.Set.MaxSilence)
	config := core.Config{
		Rules: newest.Set, Version: newest.Version, History: coreHistory{j}, Archive: coreArchive{j}, Room: m.roomForVerdicts, Ownership: j.ownership(), Cores: workerpool.Cores(),
		Emit:      j.emit,
		Foresee:   m.verdicts.Foresee,
		Ask:       func(legs []cause.Leg) { m.outcome.Questions = append(m.outcome.Questions, legs...) },
		EmitGroup: func(g *verdict.GroupClear) { m.emitGroup(g) },
	}
	switch {
	case checkpoint == nil:
		j.engine, err = core.New(config)
	case released.Holds(checkpoint):
		err = j.inherit(config, checkpoint)
	default:
		err = j.restore(config, checkpoint)
	}
	if err == nil {
		m.judge, m.senders = j, j.senders
	}
	return err
}

// ownership follows the machine's share, which a change of rules replaces without moving a predicate.
func (j *coreJudge) ownership() core.Ownership {
	share := &j.m.share
	if share.Owns == nil {
		return core.Ownership{Shard: share.Shard}
	}
	o := core.Ownership{Shard: share.Shard, Owns: func(rule string, processes []string) bool { return share.Owns(rule, processes) }}
	if share.Copied != nil && share.Gathers != nil {
		o.Elsewhere = func(process string) bool { return share.Copied(process) && !share.Gathers(process) }
		o.Copied = j.m.copies
	}
	if share.Place != nil {
		// A shard's hubs have a place of their own.
		o.Place, o.Places = func(process string) int32 { return int32(share.Place(process)) }, 2*share.Shards
	}
	return o
}

func (j *coreJudge) divide(bool) { j.engine.Divide(j.ownership()) }

func (j *coreJudge) setRules(next *dated) (since int64) {
	if next.Skips {
		j.skip(next)
	}
	j.m.share, j.newest = j.m.shareOf(next.set, next.Placement), next.set
	j.versions[next.Version] = ruleVersion{slices.Clone(next.Source), next.set}
	since = j.engine.SetRules(next.Version, next.set, next.From)
	j.limits.set(since, next.set.MaxSilence)
	return since
}

// skip leaves the time of the lost versions before one unjudged, and says so.
func (j *coreJudge) skip(next *dated) {
	if max(next.SkipsFrom, j.floor()) >= next.From {
		return
	}
	// No version of a user's has this number.
	none, number := next.set.Settings(), ^next.Version
	j.versions[number] = ruleVersion{none.Marshal(), none}
	from := j.engine.SetRules(number, none, next.SkipsFrom)
	j.lost++
	j.m.emit(&verdict.Verdict{
		Predicate: timeline.Named(verdict.LostRule(j.m.share.Shard, j.lost), []string{verdict.Anything}, none.Epsilon),
		Status:    verdict.Uncertain, Reason: verdict.Gap, From: from, To: next.From, Ended: true,
		Message: "the shard missed the rules of this time, and they are no longer kept",
	})
}

func (j *coreJudge) floor() int64 { return j.engine.Progress().Floor }

func (j *coreJudge) tick(elapsed time.Duration) {
	j.senders.Tick(elapsed)
	j.engine.Tick(elapsed)
	if now := j.senders.Now(); j.m.mayGiveUp() && now-j.patrolled >= min(patrolEvery, j.leastSilence()) {
		j.patrolled = now
		j.patrol()
		j.patrolUnbegun()
	}
}

func (j *coreJudge) step(extra int) (more bool, err error) {
	for more = true; more && extra >= 0; extra-- {
		more, err = j.engine.Step()
	}
	j.behind = more
	return more, err
}
