package core

import (
	"time"

	"github.com/skewmon/skewmon/internal/judge/core/column"
)

// pauseAfter is longer than the slowest heartbeat that is usual.
const pauseAfter = 1250 * time.Millisecond

// notePauses has the spans of the processes that have fallen silent or ended published, without a wait for the next whole second.
func (j *Judge) notePauses() (some bool) {
	for id := range j.processes {
		p := &j.processes[id]
		if j.watermarks[id] > column.Dawn && j.now-p.movedAt >= pauseAfter && j.paused.Add(int32(id)) {
			some = true
			p.wake()
		}
	}
	return some
}

func (h host) Paused(process int32) bool { return h.judge.paused.Has(process) }
