package shard

import (
	"cmp"
	"time"

	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/standing"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// oldJudge is package detect's, which admits frames and gives up on processes by itself.
type oldJudge struct {
	m      *Machine
	offers []track.Offer
}

func (m *Machine) openOldJudge(set *rules.Set, checkpoint []byte) (err error) {
	if checkpoint == nil {
		m.detector = detect.New(m.detectorConfig(set))
	} else {
		m.detector, err = detect.Restore(m.detectorConfig(set), checkpoint)
	}
	if err == nil {
		m.judge, m.senders = &oldJudge{m: m}, m.detector
	}
	return err
}

func (m *Machine) detectorConfig(set *rules.Set) detect.Config {
	return detect.Config{
		Rules:   set,
		History: detectorHistory{m},
		Shelf:   detectorShelf{m},
		Owns: func(rule string, processes []string) bool {
			return m.share.Owns == nil || m.share.Owns(rule, processes)
		},
		Copied:  m.copies,
		Divided: func() bool { return m.share.Shards > 1 },
		Shard:   func() int { return m.share.Shard },
		Place: func(process string) int {
			if m.share.Place == nil {
				return 0
			}
			return m.share.Place(process)
		},
		Lenient:   func() bool { return m.rehearsal != nil },
		Emit:      func(v *verdict.Verdict) { m.emit(v) },
		Foresee:   m.verdicts.Foresee,
		EmitGroup: func(g *verdict.GroupClear) { m.emitGroup(g) },
		Cores:     workerpool.Cores(),
	}
}

func (j *oldJudge) add(frames []entry.Frame, results []admission.Result) (err error) {
	m := j.m
	j.offers = j.offers[:0]
	for i := range frames {
		f := &frames[i]
		o := track.Offer{Frame: &f.Frame, Handle: uint64(f.Handle), Foreign: f.Memo, Result: results[i], Done: results[i].Status != admission.Saved}
		if f.Key && !o.Done {
			o.Outlived = m.outlivedChunk(f)
		}
		j.offers = append(j.offers, o)
	}
	m.detector.AddAll(j.offers, func(i int) {
		for depth, ahead := range [...]int{8, 4} {
			m.history.Prefetch(j.offers[min(i+ahead, len(frames)-1)].Process, depth)
		}
		err = cmp.Or(err, m.record(&frames[i], &j.offers[i].Result))
	})
	for i := range j.offers {
		results[i] = j.offers[i].Result
	}
	return cmp.Or(err, m.detector.Err())
}

func (j *oldJudge) setRules(next *dated) (since int64) {
	m, d := j.m, j.m.detector
	if next.Skips {
		d.SkipLostRules(m.share.Shard, next.SkipsFrom, next.set, next.From)
	}
	m.share = m.shareOf(next.set, next.Placement)
	if next.exact {
		since = d.SetRules(next.set, next.From)
	} else {
		since = d.SetMissedRules(next.set, next.From)
	}
	if next.due {
		d.Reach(since)
	}
	return since
}

func (j *oldJudge) tick(elapsed time.Duration)   { j.m.detector.Tick(elapsed) }
func (j *oldJudge) step(extra int) (bool, error) { return j.m.detector.StepOn(extra) }
func (j *oldJudge) seal(s admission.Silence)     { j.m.detector.Seal(s) }
func (j *oldJudge) retire(process string)        { j.m.detector.Retire(process) }
func (j *oldJudge) contest(process string, lasting time.Duration) {
	j.m.detector.Contest(process, lasting)
}
func (j *oldJudge) divide(child bool)           { j.m.detector.Divide(!child) }
func (j *oldJudge) floor() int64                { return j.m.detector.Floor() }
func (j *oldJudge) maxSilence() time.Duration   { return j.leastSilence() }
func (j *oldJudge) leastSilence() time.Duration { return j.m.detector.LeastSilence() }
func (j *oldJudge) frontiers() ([]standing.Frontier, []event.Range) {
	d := j.m.detector
	return d.AppendLingering(d.Frontiers()), d.Slews()
}

func (j *oldJudge) backlogs(rules []string) []standing.Backlog { return j.m.detector.Backlogs(rules) }

func (j *oldJudge) report(limit int) standing.Report { return j.m.detector.Report(limit) }
func (j *oldJudge) slow() []string                   { return j.m.detector.Slow() }
func (j *oldJudge) deciding() bool                   { return j.m.detector.Deciding() }

func (j *oldJudge) checkpoint(b []byte) ([]byte, error) {
	return j.m.detector.Checkpoint(b), j.m.detector.Err()
}
