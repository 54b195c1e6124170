package shard

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/judge/core/timeline"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// A home that has no room for the names that another shard has yet to copy still keeps, for each rule,
// the time in which they were members. The other shard publishes that as lost time.

// loss is the shard's own, or the last of another home's that it has published.
type loss struct {
	entry.Loss
	// savedAt is the log time of the last event that its own has lost.
	savedAt time.Duration
}

// lossLike returns the one of the same home and rule, or nil.
func (r *retention) lossLike(l entry.Loss) *loss {
	for i := range r.losses {
		if known := &r.losses[i]; known.Home == l.Home && known.Rule == l.Rule {
			return known
		}
	}
	return nil
}

// term is the time in which a version of the rules applies. Those are parsed only if asked for.
type term struct {
	from, until int64
	rules       func() []rules.Rule
}

// terms lists those of the versions that are kept, newest first.
func (m *Machine) terms() []term {
	newest := m.Rules()
	terms := []term{{math.MinInt64, math.MaxInt64, func() []rules.Rule { return newest.Set.Rules }}}
	for until := newest.From; newest.Version > 1; {
		p, kept := newest.At(until - 1)
		if !kept {
			break
		}
		terms = append(terms, term{p.From, until, sync.OnceValue(func() []rules.Rule {
			set, err := rules.ParseSaved(p.Terms())
			if err != nil {
				return nil // It is then as good as lost.
			}
			return set.Rules
		})})
		if until = p.From; p.Version == 1 {
			break
		}
	}
	return terms
}

// lose notes that one of the shard's own processes was forgotten too soon.
func (m *Machine) lose(process string, stay copying.Stay, terms []term) {
	for _, t := range terms {
		if t.from <= stay.Hi && stay.Lo < t.until {
			m.loseUnder(t.rules(), process, stay)
		}
	}
}

func (m *Machine) loseUnder(applied []rules.Rule, process string, stay copying.Stay) {
	r := &m.retention
	for _, rule := range applied {
		if len(rule.Patterns) == 0 || !rule.Includes(process) {
			continue
		}
		l := loss{Loss: entry.Loss{Home: m.share.Shard, Rule: rule.Name, Range: stay.Range}, savedAt: r.now - stay.Silence}
		if known := r.lossLike(l.Loss); known != nil {
			known.Lo, known.Hi, known.savedAt = min(known.Lo, l.Lo), max(known.Hi, l.Hi), max(known.savedAt, l.savedAt)
		} else {
			r.losses = append(r.losses, l)
		}
	}
}

// dropLosses is rid of those that every other shard has been told of, or had copied.
func (m *Machine) dropLosses(t *entry.Tick) {
	r := &m.retention
	r.losses = slices.DeleteFunc(r.losses, func(l loss) bool { return l.Home == m.share.Shard && r.now-l.savedAt >= t.Uncopied })
}

// Losses lists those that concern a shard which last had all that it needs the given time ago.
func (m *Machine) Losses(uncopied time.Duration) (losses []entry.Loss) {
	m.look(func() {
		for _, l := range m.retention.losses {
			if l.Home == m.share.Shard && m.retention.now-l.savedAt < uncopied {
				losses = append(losses, l.Loss)
			}
		}
	})
	return losses
}

// publishLoss gives a gap for another shard's loss, unless the last one covers it.
func (m *Machine) publishLoss(l entry.Loss) {
	m.publishOnce(l, fmt.Sprintf("shard %d forgot members of %s that may not have been judged in shard %d", l.Home, l.Rule, m.share.Shard))
}

// anyHome stands for the homes of the copies that came too late.
const anyHome = math.MaxInt32

// loseCopy follows a copy that begins or returns at a label before its floor. Its home has acknowledged that time.
func (j *coreJudge) loseCopy(process string, first int64) {
	m := j.m
	if m.share.Gathers == nil || !m.share.Gathers(process) {
		return
	}
	for _, t := range j.terms() {
		lost := event.Range{Lo: max(first, t.Since(process)), Hi: min(t.Expired, t.Until)}
		if lost.Lo < lost.Hi {
			why := fmt.Sprintf("members of %s were copied to shard %d only after that time had expired there", t.Rule.Name, m.share.Shard)
			m.publishOnce(entry.Loss{Home: anyHome, Rule: t.Rule.Name, Range: lost}, why)
		}
	}
}

func (m *Machine) publishOnce(l entry.Loss, why string) {
	r := &m.retention
	switch last := r.lossLike(l); {
	case m.judge == nil || last != nil && last.Lo <= l.Lo && l.Hi <= last.Hi:
		return
	case last != nil:
		last.Loss = l
	default:
		r.losses = append(r.losses, loss{Loss: l})
	}
	l.Hi = max(l.Hi, l.Lo+1)
	m.judge.publishLost(l.Range, why)
}

// publishLost says that some of the shard's predicates were not judged in a time, and that which they were is not known.
func (j *coreJudge) publishLost(time event.Range, why string) {
	j.lost++
	j.m.emit(&verdict.Verdict{
		Predicate: timeline.Named(verdict.LostRule(j.m.share.Shard, j.lost), []string{verdict.Anything}, j.newest.Epsilon),
		Status:    verdict.Uncertain, Reason: verdict.Gap, From: time.Lo, To: time.Hi, Ended: true, Message: why,
	})
}

func appendLosses(b []byte, losses []loss) []byte {
	b = varint.AppendUints(b, uint64(len(losses)))
	for _, l := range losses {
		// The 0 is where the third release kept the start of the last gap.
		b = varint.AppendInts(l.Append(b), int64(l.savedAt), 0)
	}
	return b
}

func readLosses(in *varint.Reader) (losses []loss) {
	for range in.Count() {
		losses = append(losses, loss{entry.ReadLoss(in), time.Duration(in.Int())})
		in.Int()
	}
	return losses
}
