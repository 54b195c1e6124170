package shard

import (
	"cmp"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// History expires by marks, which are places in the log. The engine says which event of each process it still needs,
// the history drops what it can, and the engine then lets go of the same.

// mostAtOneTime is how many events of a process may be needed though nobody is waited for. It then has a clock that stands still.
const mostAtOneTime = 1 << 14

func (j *coreJudge) expire(k mark, t *entry.Tick) (history.Progress, error) {
	m := j.m
	// The search that follows that wait may need any relay. Its members have too little undecided to be in the way themselves.
	if r := &m.retention; r.now-k.at < 2*timeline.Patience && !m.overBudget() && !m.needsRoom() && j.engine.AwaitsReturn() {
		r.triedAt, r.rest = r.now, blockedRest
		return history.Blocked, nil
	}
	if err := j.forget(m.forgetAge(k, t), t); err != nil {
		return history.Partial, err
	}
	needs, overdue := j.engine.Needs(), m.isOverdue(k, t)
	oldest, err := j.positions(needs)
	if err != nil {
		return history.Partial, err
	}
	var laggards []core.Laggard
	// To wait helps only if some predicate will get further.
	yields := func(process uint32, _ uint64) bool {
		if !overdue && !m.usesBudget(expireAt) {
			return true
		}
		goes := j.before(func(id uint32) uint64 { return m.history.Cut(id, k.epoch) })
		laggards, err = needs.Laggards(j.inTheWay(process, oldest, k), goes)
		if _, end := m.history.Extent(process); len(laggards) == 0 && err == nil && end-oldest[process] > mostAtOneTime {
			laggards, err = needs.Stalled(j.senders.All()[process].Name, goes)
		}
		return !m.usesBudget(sealAt) || j.behind || len(laggards) > 0
	}
	dropped := false
	progress, failure := m.expireEvents(k, t, history.Expiry{
		Carries: m.carriable(k),
		Yields:  yields,
		Needs:   func(func(uint32) uint64) iter.Seq2[uint32, uint64] { return numbered32(oldest) },
		Expired: func(id uint32, first uint64) {
			j.senders.Expire(id, first)
			dropped = true
		},
	})
	err = cmp.Or(err, failure)
	if dropped && err == nil {
		_, err = j.engine.Expire(core.Expiry{Gone: j.before(j.firstKept), Present: j.present()})
	}
	if progress == history.Blocked && err == nil {
		err = j.press(laggards, m.retention.now-k.at, overdue)
	}
	return progress, err
}

// RelayPatience is how long everyone's history outlasts its limits while a predicate waits, since any process may have relayed a message.
const RelayPatience = 30 * time.Second

// carriable is how many undecided events may be copied out of a mark's way, so that a long wait keeps only its own processes' history.
// The copies may take a quarter of the limit, and half of what is free.
func (m *Machine) carriable(k mark) uint64 {
	r, kept := &m.retention, m.keptBytes()
	limit := cmp.Or(r.limit, limitUnder(r.ceiling))
	if r.now-k.at < RelayPatience || kept > limit/4*3 {
		return 0
	}
	each := max(kept/max(m.history.Events(), 1), 1)
	return min(limit/4, (limit-kept)/2) / each
}

// present is a label that no event's should have passed.
func (j *coreJudge) present() int64 { return cmp.Or(j.m.clusterTime, column.Dusk) }

// positions returns, by ID, the oldest that each process must keep.
func (j *coreJudge) positions(needs *core.Needs) ([]uint64, error) {
	oldest := make([]uint64, len(j.senders.All()))
	return oldest, needs.Oldest(func(s event.Stream, seq uint64) {
		if info, kept := j.senders.Process(s.Process); kept {
			oldest[info.ID] = j.senders.Beyond(s, seq-1)
		}
	})
}

func numbered32(positions []uint64) iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		for id, pos := range positions {
			if !yield(uint32(id), pos) {
				return
			}
		}
	}
}

func (j *coreJudge) firstKept(id uint32) uint64 {
	first, _ := j.m.history.Extent(id)
	return first
}

// before selects the events that precede a position of each process.
func (j *coreJudge) before(position func(id uint32) uint64) column.Selector {
	return func(s event.Stream, seq uint64) bool {
		info, known := j.senders.Process(s.Process)
		pos, kept := j.senders.Position(s, seq)
		return known && (!kept || pos < position(info.ID))
	}
}

// inTheWay names a process that keeps a mark from expiring, and all that have too much undecided before it to be moved.
func (j *coreJudge) inTheWay(process uint32, oldest []uint64, k mark) (names []string) {
	for id, pos := range numbered32(oldest) {
		if id == process || j.m.history.Obstructs(id, pos, k.epoch) {
			names = append(names, j.senders.All()[id].Name)
		}
	}
	return names
}

// forget removes the processes that left over the given time ago, and that the engine is done with.
func (j *coreJudge) forget(age time.Duration, t *entry.Tick) error {
	names, err := j.engine.Expire(core.Expiry{Leavers: j.leavers(age)})
	if len(names) == 0 {
		return err
	}
	m := j.m
	slices.Sort(names)
	gone := j.senders.Forget(func(s *senders.Sender) bool {
		_, chosen := slices.BinarySearch(names, s.Name)
		return chosen
	})
	var ids []uint32
	terms := sync.OnceValue(m.terms)
	for _, s := range gone {
		ids = append(ids, s.Info().ID)
		own := m.noteGone(s.Name, s.Info().ID, event.Range{Lo: s.First, Hi: s.Newest})
		if silence := j.senders.SilenceOf(s); own && silence < t.Uncopied {
			m.lose(s.Name, copying.Stay{Range: event.Range{Lo: s.First, Hi: leftAt(s)}, Silence: silence}, terms())
		}
	}
	m.history.Forget(ids)
	m.retention.littered = m.retention.littered || m.overflows(m.retention.limit)
	return err
}

// leavers names those that left over some time ago. To forget one closes its time, so that must not lie ahead.
func (j *coreJudge) leavers(age time.Duration) (names []string) {
	for _, s := range j.senders.All() {
		if s.Info().Sealed && j.senders.SilenceOf(s) > age && s.Newest <= j.present() {
			names = append(names, s.Name)
		}
	}
	return names
}

func (j *coreJudge) lists(process string) bool { return j.engine.Position(process).Listed }
