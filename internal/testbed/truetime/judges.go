package truetime

import (
	"math"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/judge/core/coretest"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// judge is what a story drives.
type judge interface {
	save(ev *event.Event)
	// settle judges all that it can, and returns the verdicts since it was last called.
	settle() []*verdict.Verdict
	tick(d time.Duration)
	restore()
	setRules(source string, from int64)
	// retire gives a process up.
	retire(name string)
	// expire drops the history that is not needed, but for some time.
	expire(kept time.Duration)
}

// Core is how to run the judge of package core. None of it may change a verdict.
type Core struct {
	Config   core.Config
	Restores bool
}

// coreJudge plays the part of a shard, which times each silence.
type coreJudge struct {
	*coretest.Rig
	restores bool
	now      time.Duration
	heard    map[string]hearing
}

// hearing is a process's newest reading, and when that was saved.
type hearing struct {
	time int64
	at   time.Duration
}

func newCoreJudge(tb testing.TB, source string, c *Core) *coreJudge {
	return &coreJudge{Rig: coretest.NewRig(tb, source, c.Config), restores: c.Restores, heard: map[string]hearing{}}
}

func (j *coreJudge) save(ev *event.Event) {
	j.heard[ev.Process] = hearing{ev.Time, j.now}
	j.Save(coretest.FrameOf(ev))
}

func (j *coreJudge) settle() (verdicts []*verdict.Verdict) {
	j.Settle()
	for i := range j.Verdicts {
		verdicts = append(verdicts, &j.Verdicts[i])
	}
	j.Verdicts = nil
	return verdicts
}

func (j *coreJudge) tick(d time.Duration) {
	j.now += d
	j.Tick(d)
}

func (j *coreJudge) restore() {
	if j.restores {
		j.Restore()
	}
}

func (j *coreJudge) setRules(source string, from int64) { j.SetRules(source, from) }

func (j *coreJudge) retire(name string) {
	if last, known := j.heard[name]; known {
		j.Leave(name, last.time+int64(j.now-last.at))
	}
}

// expire keeps what a process that has yet to report, or to return, may have to say.
func (j *coreJudge) expire(kept time.Duration) { j.Expire(t0 + int64(j.now-kept-time.Second)) }

// detector is the judge of package detect.
type detector struct {
	*stage
	config  detect.Config
	history track.MemoryHistory
	unread  []*verdict.Verdict
}

func newDetector(s *stage, set *rules.Set) *detector {
	d := &detector{stage: s}
	d.config = detect.Config{Rules: set, History: &d.history, Emit: func(v *verdict.Verdict) { d.unread = append(d.unread, v.Clone()) }}
	s.Detector = detect.New(d.config)
	return d
}

func (d *detector) save(ev *event.Event) {
	f := coretest.FrameOf(ev)
	result := d.Detector.Add(&f)
	d.history.Record(f, result)
	if result.Status != track.Saved {
		d.tb.Fatal(f.Process, result)
	}
}

func (d *detector) settle() (verdicts []*verdict.Verdict) {
	for more := true; more; {
		var err error
		more, err = d.Detector.Step()
		d.must(err)
	}
	verdicts, d.unread = d.unread, nil
	return verdicts
}

func (d *detector) tick(elapsed time.Duration) { d.Detector.Tick(elapsed) }
func (d *detector) retire(name string)         { d.Detector.Retire(name) }

func (d *detector) restore() {
	var err error
	d.Detector, err = detect.Restore(d.config, d.Detector.Checkpoint(nil))
	d.must(err)
}

func (d *detector) setRules(_ string, from int64) {
	d.config.Rules = d.sets[len(d.sets)-1]
	d.Detector.SetRules(d.config.Rules, from)
}

func (d *detector) expire(kept time.Duration) {
	for process, pos := range d.Detector.Needs(func(uint32) uint64 { return math.MaxUint64 }) {
		d.Detector.Expire(process, pos-min(pos, uint64(int64(kept)/ms/playBeat)))
	}
}
