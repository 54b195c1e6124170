package shard

import (
	"iter"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/column"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/history"
	"github.com/skewmon/skewmon/internal/store/shard/senders"
)

// History expires by marks, which are places in the log, and the engine lets go of it by labels. So each mark gets a
// date, and the engine then says which event of each process it still needs.

type coreExpiry struct {
	// dates has those of the marks that are kept, oldest first.
	dates []markDate
	// overshoot is how far past the oldest one's date the engine has been asked to let go.
	overshoot int64
}

type markDate struct {
	epoch uint64
	label int64
}

func (j *coreJudge) dateMarks() {
	e := &j.expiry
	for _, k := range j.m.retention.marks {
		if len(e.dates) == 0 || k.epoch > e.dates[len(e.dates)-1].epoch {
			e.dates = append(e.dates, markDate{k.epoch, j.reached})
		}
	}
}

func (j *coreJudge) expire(k mark, t *entry.Tick) (history.Progress, error) {
	m, e := j.m, &j.expiry
	j.dateMarks()
	// The engine keeps a margin before the label, and whole pages.
	label := min(e.dates[0].label+column.Lookback+e.overshoot, j.reached)
	j.engine.Expire(label)
	j.forget(m.forgetAge(k, t))
	processes := j.engine.Progress().Processes
	progress, err := m.expireEvents(k, t, history.Expiry{
		// What the engine needs comes to an end by itself, or when those that it waits for are sealed.
		Yields:  func(uint32, uint64) bool { return true },
		Needs:   func(func(uint32) uint64) iter.Seq2[uint32, uint64] { return j.needs(processes) },
		Expired: j.senders.Expire,
	})
	switch progress {
	case history.Done:
		e.dates, e.overshoot = e.dates[1:], 0
	case history.Blocked:
		e.overshoot = max(label-e.dates[0].label-column.Lookback, 0) + int64(blockedRest)
		j.press(processes, label, m.retention.now-k.at)
	}
	return progress, err
}

// needs yields the oldest position that each process must keep.
func (j *coreJudge) needs(processes []core.ProcessProgress) iter.Seq2[uint32, uint64] {
	return func(yield func(id uint32, pos uint64) bool) {
		for _, p := range processes {
			info, kept := j.senders.Process(p.Name)
			if !kept {
				continue
			}
			if !yield(info.ID, j.senders.Beyond(event.Stream{Process: p.Name, Incarnation: p.Incarnation}, p.Seq-1)) {
				return
			}
		}
	}
}

// press acts on the processes that are waited for before a label, and so keep history of some age from expiring.
// They are the last to be refused, since their events are the cure, and are sealed if they stay silent.
func (j *coreJudge) press(processes []core.ProcessProgress, label int64, age time.Duration) {
	m, silence := j.m, max(age/2, minSilence)
	if m.filled(steps) {
		silence = min(silence, fullSilence)
	}
	favoured := map[string]Next{}
	for _, p := range processes {
		s := j.senders.Find(p.Name)
		if s == nil || !p.Awaited || p.Watermark >= label {
			continue
		}
		favoured[s.Name] = Next{s.Info().Incarnation, s.Info().NextSeq}
		if m.filled(sealAt) && j.senders.SilenceOf(s) >= silence && !m.copies(s.Name) {
			j.giveUp(s)
		}
		if m.filled(sealAt) && s.GivenUp {
			j.engine.Seal(s.Name, label)
		}
	}
	m.gauges.laggards.Store(&favoured)
}

// forget removes the processes that left over the given time ago, and that the engine is done with.
func (j *coreJudge) forget(age time.Duration) {
	var ids []uint32
	gone := j.senders.Forget(func(s *senders.Sender) bool {
		return s.Info().Sealed && j.senders.SilenceOf(s) > age && j.engine.Forget(s.Name)
	})
	for _, s := range gone {
		ids = append(ids, s.Info().ID)
		j.m.noteGone(s.Name, s.Info().ID, event.Range{Lo: s.First, Hi: s.Newest})
	}
	j.m.history.Forget(ids)
}
