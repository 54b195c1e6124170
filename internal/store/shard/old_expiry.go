package shard

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
)

// obstacle is an event that cannot expire yet, and whom its predicates wait for.
type obstacle struct {
	process  uint32
	pos      uint64
	laggards []string
}

func (m *Machine) rationOldJudge(stepBytes int) {
	if m.detector == nil {
		return
	}
	shortage := detect.Room
	if room := m.roomForVerdicts(); room.Any == 0 {
		shortage = detect.NoRoom
	} else if room.Backlog == 0 {
		shortage = detect.LittleRoom
	}
	m.detector.Ration(shortage, stepBytes)
}

func (j *oldJudge) lists(process string) bool { return j.m.detector.Lists(process) }

func (j *oldJudge) sweep(t *entry.Tick) error {
	m := j.m
	m.forget(sweepAfter, t)
	lingering, newest, found := m.detector.Lingering(sweepAfter)
	if !found {
		return nil
	}
	laggards, _ := m.detector.Laggards(newest, math.MaxUint64)
	if awaited := slices.Concat(laggards, m.detector.Detainers(lingering)); m.isWorthSealing(awaited, lingering) {
		for _, name := range awaited {
			m.detector.GiveUp(name, fullSilence)
		}
	}
	return nil
}

func (j *oldJudge) expire(k mark, t *entry.Tick) (history.Progress, error) {
	m := j.m
	m.forget(m.forgetAge(k, t), t)
	var in obstacle
	overdue := m.isOverdue(k, t)
	// To wait helps only if some predicate will get further.
	yields := func(process uint32, pos uint64) (busy bool) {
		if in.process, in.pos = process, pos; overdue || m.usesBudget(expireAt) {
			in.laggards, busy = m.detector.Laggards(process, pos)
		}
		return !m.usesBudget(sealAt) || busy || len(in.laggards) > 0
	}
	progress, err := m.expireEvents(k, t, history.Expiry{Yields: yields, Needs: m.detector.Needs, Expired: m.detector.Expire})
	switch progress {
	case history.Done:
		if err := m.detector.Reshelve(k.historyEnd); err != nil {
			return history.Partial, err
		}
	case history.Blocked:
		m.press(in, m.retention.now-k.at, overdue)
	}
	return progress, err
}

// press acts on the processes that keep history of the given age from expiring. They are
// the last to be refused, since their events are the cure, and are sealed if they stay silent.
// overdue says that the history is due, and has waited for longer than anyone is waited for.
func (m *Machine) press(in obstacle, age time.Duration, overdue bool) {
	silence := max(age/2, minSilence)
	awaited := in.laggards
	// History may also be held by --retain, another shard or a lack of room, and then no event is in the way.
	if m.filled(steps) && in.pos > 0 {
		silence = min(silence, fullSilence)
		// To admit them one after another would clear the shard more slowly than their backlogs grow.
		in.laggards = append(m.detector.LaterLaggards(in.process, in.pos), awaited...)
		slices.Sort(in.laggards)
		in.laggards = slices.Compact(in.laggards)
	}
	var lags []lag
	for _, name := range in.laggards {
		l := m.detector.LagBehind(name, in.process, in.pos)
		lags = append(lags, lag{name, l.Events, l.Label, l.Left, func(blameless bool) { m.detector.MovePast(name, in.process, in.pos, blameless) }})
	}
	m.moveStragglers(lags, m.patienceWithStragglers(silence, overdue))
	favoured := map[string]Next{}
	for _, name := range in.laggards {
		info, _ := m.detector.Process(name)
		if favoured[name] = (Next{info.Incarnation, info.NextSeq}); m.retention.nears(m.keptBytes(), overdrawnAt) {
			m.detector.ForcePast(name, in.process, in.pos)
		}
	}
	if m.filled(sealAt) {
		for _, name := range awaited {
			m.detector.GiveUp(name, silence)
		}
	}
	m.gauges.laggards.Store(&favoured)
}

// forget removes the processes that left over the given time ago, and that nothing needs.
func (m *Machine) forget(age time.Duration, t *entry.Tick) {
	gone, terms := m.detector.Forget(age), sync.OnceValue(m.terms)
	for i, name := range gone.Names {
		own := m.noteGone(name, gone.IDs[i], gone.Stays[i].Range)
		if own && gone.Stays[i].Silence < t.Uncopied {
			m.lose(name, gone.Stays[i], terms())
		}
	}
	m.history.Forget(gone.IDs)
	m.retention.littered = m.retention.littered || len(gone.IDs) > 0 && m.overflows(m.retention.limit)
}
