package sim

import (
	"iter"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/schedule"
	"github.com/skewmon/skewmon/internal/lab/world"
	"github.com/skewmon/skewmon/lab"
)

// replayer plays a run again, and forks it where it is asked to. Playing from the start
// for each lull would take time in the square of the run's length.
type replayer struct {
	trial *schedule.Trial
	mode  world.Mode
	// passes are the plays under way, furthest first. Each search of the run needs at most one.
	passes []*pass
}

type pass struct {
	engine
	// towers has each one's newest change, with its last state even if it is down.
	towers []measure.Change
}

// replay implements measure.Replay.
func (r *replayer) replay(from, until time.Duration) ([]measure.Change, iter.Seq[[]measure.Change]) {
	p := r.passBy(from)
	e := &engine{trial: r.trial, now: from}
	e.world = p.world.Fork(from, e)
	return p.towers, func(yield func([]measure.Change) bool) {
		for look := from; e.world.Due() < until; {
			// Refreshes go on for ever, and to play them for a whole hold after each fault would take most of a run's time.
			if e.now >= look {
				if look = e.now + r.trial.Scenario.Refresh/4; e.world.AtRest() {
					return
				}
			}
			e.Changes = e.Changes[:0]
			if e.advance(e.world.Due() + 1); len(e.Changes) > 0 && !yield(e.Changes) {
				return
			}
		}
	}
}

// passBy returns one that has done just what is due by the given time.
func (r *replayer) passBy(at time.Duration) *pass {
	i := slices.IndexFunc(r.passes, func(p *pass) bool { return p.now <= at+1 })
	if i < 0 {
		i, r.passes = len(r.passes), append(r.passes, &pass{engine{trial: r.trial}, make([]measure.Change, len(r.trial.Initial))})
		r.passes[i].start(r.mode)
	}
	p := r.passes[i]
	p.play(at + 1)
	for _, c := range p.Changes {
		if c.Down {
			c.State = p.towers[c.Tower].State
		}
		p.towers[c.Tower] = c
	}
	p.Record = measure.Record{}
	return p
}

// unwatched implements world.Monitor for a tower of which only the true states are wanted.
type unwatched struct {
	engine *engine
	tower  int
}

func (unwatched) Receive(world.Stamp) {}
func (unwatched) Beat()               {}

func (u unwatched) Set(s lab.State) world.Stamp {
	u.engine.Changes = append(u.engine.Changes, measure.Change{At: u.engine.now, Tower: u.tower, State: s})
	return nil
}
