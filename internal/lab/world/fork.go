package world

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/schedule"
)

// Fork returns a copy on another engine, in which no fault begins after now. All that is due by then must be done.
// The two share nothing that changes, and draw the same numbers.
func (w *World) Fork(now time.Duration, engine Engine) *World {
	fork := new(*w)
	fork.engine, fork.faults, fork.weather, fork.agenda.tasks = engine, nil, nil, make([]task, 0, len(w.agenda.tasks))
	fork.Log = nil
	fork.service = &lockService{fork, w.service.random.fork(), slices.Clone(w.service.locks)}
	for _, f := range w.weather {
		if f.Start <= now && now < f.End {
			f.random = f.random.fork()
			fork.weather = append(fork.weather, f)
		}
	}
	fork.towers, fork.versions = make([]*tower, len(w.towers)), slices.Clone(w.versions)
	for id, t := range w.towers {
		if t != nil {
			fork.towers[id] = t.fork(fork)
		}
	}
	for _, next := range w.agenda.tasks {
		if t := next.tower; t != nil && w.towers[t.ID] != t {
			continue // it died with its tower
		} else if t != nil {
			next.tower = fork.towers[t.ID]
		}
		fork.agenda.push(next)
	}
	return fork
}

// AtRest reports whether no state of a fork will ever change: each tower has its neighbours' last news, and no cause to act on it.
func (w *World) AtRest() bool {
	return w.HopRate == 0 && !slices.ContainsFunc(w.towers, func(t *tower) bool { return t != nil && !t.atRest() })
}

func (t *tower) atRest() bool {
	for i, n := range t.Neighbours {
		if t.versions[i] != t.w.versions[n] {
			return false
		}
	}
	return !t.waking && !t.lock.wanted && len(t.stale) == 0 && t.pausedUntil < t.w.now
}

func (t *tower) fork(w *World) *tower {
	fork := new(*t)
	fork.w, fork.monitor, fork.random = w, w.engine.Attach(t.ID), t.random.fork()
	fork.Rand, fork.View, fork.versions = fork.random.Rand, slices.Clone(t.View), slices.Clone(t.versions)
	fork.past, fork.stale = slices.Clone(t.past), slices.Clone(t.stale)
	return fork
}

// dice is a random stream that can be copied.
type dice struct {
	*rand.Rand
	source *rand.PCG
}

func newDice(seed, stream uint64) dice {
	source := schedule.Source(seed, stream)
	return dice{rand.New(source), source}
}

func (d dice) fork() dice {
	if d.source != nil {
		d.source = new(*d.source)
		d.Rand = rand.New(d.source)
	}
	return d
}
