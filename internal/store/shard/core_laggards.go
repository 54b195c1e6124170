package shard

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/serial"
	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// coreExpiry is what the shard remembers of those that history has waited for.
type coreExpiry struct {
	// version is that of the newest rules, which were first seen at ruledAt. A process that has saved nothing is silent since then.
	version uint64
	ruledAt time.Duration
	// despairedAt is when the rules last stopped waiting for all such processes.
	despairedAt time.Duration
}

func (e *coreExpiry) visit(c *serial.Codec) {
	serial.Ints(c, &e.version)
	serial.Ints(c, &e.ruledAt, &e.despairedAt)
}

// patrolUnbegun stops keeping history for the listed processes that have saved nothing for as long as anyone is waited for.
func (j *coreJudge) patrolUnbegun() {
	e, now := &j.expiry, j.senders.Now()
	if version := j.m.Rules().Version; e.version != version {
		*e = coreExpiry{version, now, now}
	}
	if now-e.despairedAt < j.maxSilence() {
		return
	}
	e.despairedAt = now
	var unbegun []string
	for _, p := range j.engine.Progress().Processes {
		if p.Watermark == column.Dawn {
			unbegun = append(unbegun, p.Name)
		}
	}
	// That reads no history, so it cannot fail.
	_, _ = j.engine.Expire(core.Expiry{Unbegun: unbegun})
}

// press acts on the processes that keep history of the given age from expiring. They are
// the last to be refused, since their events are the cure, and are sealed if they stay silent.
// overdue says that the history is due, and has waited for longer than anyone is waited for.
func (j *coreJudge) press(laggards []core.Laggard, age time.Duration, overdue bool) error {
	m, silence := j.m, max(age/2, minSilence)
	if m.filled(steps) {
		silence = min(silence, fullSilence)
	}
	var lets core.Expiry
	var lags []lag
	favoured := map[string]Next{}
	for _, l := range laggards {
		info, _ := j.senders.Process(l.Name)
		favoured[l.Name] = Next{info.Incarnation, info.NextSeq}
		lags = append(lags, lag{l.Name, info.Events, l.Watermark, l.Until - l.Watermark, func(bool) { j.movePast(l, &lets) }})
		if l.Relay {
			lags[len(lags)-1].left = 0
		}
		if m.retention.nears(m.keptBytes(), overdrawnAt) && info.Events > 0 {
			j.movePast(l, &lets)
		}
	}
	m.moveStragglers(lags, m.patienceWithStragglers(silence, overdue))
	for _, l := range laggards {
		// A copy's home may still take the events of the time that a seal here would close.
		if s := j.senders.Find(l.Name); m.filled(sealAt) || s != nil && s.GivenUp && !m.copies(s.Name) {
			j.dismiss(l, silence, &lets)
		}
	}
	m.gauges.laggards.Store(&favoured)
	if len(lets.Unbegun) == 0 && lets.Abandoned == 0 {
		return nil
	}
	_, err := j.engine.Expire(lets)
	return err
}

// movePast stops waiting for what a process that still sends has to say of the time that its partners have reached.
// To seal it would lose events that the Ledger has acknowledged, so its next key frame goes on after a gap.
func (j *coreJudge) movePast(l core.Laggard, lets *core.Expiry) {
	if l.Relay {
		lets.Abandoned = max(lets.Abandoned, l.Until)
	} else {
		j.senders.Find(l.Name).SkipTo = min(l.Level, j.present())
	}
}

// dismiss stops waiting for a laggard that has been silent for some time.
func (j *coreJudge) dismiss(l core.Laggard, silence time.Duration, lets *core.Expiry) {
	s := j.senders.Find(l.Name)
	if s != nil && j.senders.SilenceOf(s) >= silence {
		if !s.GivenUp && !j.m.copies(s.Name) {
			j.m.noteSeal(s.Name, j.waitedUntil(s))
		}
		j.abandon(s, silence)
	}
	switch {
	case s == nil && j.senders.Now()-j.expiry.ruledAt < silence, s != nil && !s.GivenUp:
	case l.Relay:
		// A stamp may name an incarnation that never comes.
		lets.Abandoned = max(lets.Abandoned, l.Until)
	case s == nil:
		lets.Unbegun = append(lets.Unbegun, l.Name)
	default:
		j.engine.Seal(l.Name, min(l.Until, j.present()))
	}
}

// skipOf returns the label at which a frame's process is to go on, or 0.
func skipOf(s *senders.Sender) int64 {
	if s != nil && s.SkipTo > s.Newest {
		return s.SkipTo
	}
	return 0
}

// sweep forgets those that have left a crowded shard, and acts on whoever keeps the rest from that.
func (j *coreJudge) sweep(t *entry.Tick) error {
	if err := j.forget(sweepAfter, t); err != nil {
		return err
	}
	lingering := slices.DeleteFunc(j.leavers(sweepAfter), j.lists)
	if len(lingering) == 0 {
		return nil
	}
	laggards, err := j.engine.Needs().Laggards(lingering, nil)
	left, awaited := make([]bool, len(j.senders.All())), []string(nil)
	for _, name := range lingering {
		left[j.senders.Find(name).Info().ID] = true
	}
	for _, l := range laggards {
		awaited = append(awaited, l.Name)
	}
	if err != nil || !j.m.isWorthSealing(awaited, left) {
		return err
	}
	var lets core.Expiry
	for _, l := range laggards {
		j.dismiss(l, fullSilence, &lets)
	}
	_, err = j.engine.Expire(lets)
	return err
}
