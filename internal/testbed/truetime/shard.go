package truetime

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// Core is how to run the judge. None of it may change a verdict.
type Core struct {
	Config   core.Config
	Restores bool
}

// shard runs a judge, and times each silence.
type shard struct {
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

func newShard(tb testing.TB, source string, c *Core) *shard {
	return &shard{Rig: coretest.NewRig(tb, source, c.Config), restores: c.Restores, heard: map[string]hearing{}}
}

func (j *shard) save(ev *event.Event) {
	j.heard[ev.Process] = hearing{ev.Time, j.now}
	j.Save(coretest.FrameOf(ev))
}

// settle judges all that it can, and returns the verdicts since it was last called.
func (j *shard) settle() (verdicts []*verdict.Verdict) {
	j.Settle()
	for i := range j.Verdicts {
		verdicts = append(verdicts, &j.Verdicts[i])
	}
	j.Verdicts = nil
	return verdicts
}

func (j *shard) tick(d time.Duration) {
	j.now += d
	j.Tick(d)
}

func (j *shard) restore() {
	if j.restores {
		j.Restore()
	}
}

// retire gives a process up.
func (j *shard) retire(name string) {
	if last, known := j.heard[name]; known {
		j.Leave(name, last.time+int64(j.now-last.at))
	}
}

// expire keeps what a process that has yet to report, or to return, may have to say.
func (j *shard) expire(kept time.Duration) { j.Expire(t0 + int64(j.now-kept-time.Second)) }
