package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	spikeSize   = 50 * time.Millisecond
	spikeLength = 2 * time.Second
	// longestOutage is how long a node stays down, if its turn is long enough.
	longestOutage = 3 * time.Second
)

// holdSteady keeps the load up for the duration, with the faults that the options ask for.
func holdSteady(ctx context.Context, r *run) error {
	r.begin("steady")
	n := len(r.load.Graph.Names)
	first, end := r.load.Split.Range(n)
	var all errgroup.Group
	later := func(wanted bool, tower int, fault func(int) error) {
		if wanted && first <= tower && tower < end {
			all.Go(func() error { return errors.Join(ctxtime.Wait(ctx, r.Duration/3), fault(tower)) })
		}
	}
	later(r.Spike, n/4, func(tower int) error { return r.spike(ctx, tower) })
	later(r.Pause, n/2, func(tower int) error { return r.pause(ctx, tower, r.Duration/3) })
	if r.Pause && (n/2 < first || n/2 >= end) {
		// Another machine pauses it, and its pairs with these towers wait all the same.
		r.judged(func(j *referee.Referee) { j.Pause(n / 2) })
	}
	all.Go(func() error { return ctxtime.Wait(ctx, r.Duration) })
	return all.Wait()
}

func (r *run) spike(ctx context.Context, tower int) error {
	r.judged(func(j *referee.Referee) { j.Disturb(tower) })
	r.fleet.Step(tower, spikeSize)
	defer r.fleet.Mend(tower)
	return ctxtime.Wait(ctx, min(spikeLength, r.Duration/3))
}

// pause stops a tower on the highest channel, which is not reserved. Its
// neighbours are not told, so they collide with it all the while.
func (r *run) pause(ctx context.Context, tower int, length time.Duration) error {
	if r.load.PerConnection > 1 {
		return errors.New("pausing a tower needs --per-connection 1")
	}
	r.judged(func(j *referee.Referee) { j.Pause(tower) })
	r.fleet.Hold(tower, r.load.Channels-1)
	saving, cancel := context.WithTimeout(ctx, referee.Deadline)
	defer cancel()
	if err := r.fleet.Process(tower).Flush(saving); err != nil {
		r.logf("The tower stops with its last state unsaved: %v", err)
	}
	r.fleet.Pause(tower)
	err := ctxtime.Wait(ctx, length)
	r.judged(func(j *referee.Referee) { j.Resume(tower, towers.Now()) })
	r.fleet.Resume(tower)
	return err
}

// pauseOne times the other towers before, during and after one tower's pause.
func pauseOne(ctx context.Context, r *run) error {
	around := min(r.Duration, 12*time.Second)
	r.begin(phaseBefore)
	if err := ctxtime.Wait(ctx, around); err != nil {
		return err
	}
	r.begin(phasePaused)
	if err := r.pause(ctx, len(r.load.Graph.Names)/2, r.Duration); err != nil {
		return err
	}
	r.begin("catching up")
	return ctxtime.Wait(ctx, around)
}

const phaseBefore, phasePaused = "before", "paused"

// failNodes kills each node in turn, and then freezes each. A turn starts only
// when every node is ready, so that two are never out at once.
func failNodes(ctx context.Context, r *run) error {
	nodes := r.nodes.own.Nodes
	turn := r.Duration / time.Duration(2*len(nodes))
	kill := func(n *local.Node) error { n.Kill(); return nil }
	for _, fault := range []struct {
		name     string
		do, undo func(*local.Node) error
	}{{"kill", kill, (*local.Node).Start}, {"freeze", (*local.Node).Freeze, (*local.Node).Thaw}} {
		for i, node := range nodes {
			end := time.Now().Add(turn)
			r.begin(fmt.Sprintf("%s node %d%s", fault.name, i+1, role(ctx, node)))
			// A violation that began just before the fault is held up by it too.
			before := turn / 20
			var spike errgroup.Group
			if r.Spike {
				spike.Go(func() error {
					return errors.Join(ctxtime.Wait(ctx, max(before-spikeLength/2, 0)), r.spike(ctx, len(r.load.Graph.Names)/4))
				})
			}
			if err := errors.Join(ctxtime.Wait(ctx, before), fault.do(node), ctxtime.Wait(ctx, min(longestOutage, turn/3)), fault.undo(node), spike.Wait()); err != nil {
				return err
			}
			ready, cancel := context.WithTimeout(ctx, readyWithin)
			err := errors.Join(ctxtime.Wait(ctx, time.Until(end)), r.nodes.own.WaitReady(ready))
			if cancel(); err != nil {
				return err
			}
		}
	}
	return nil
}

func role(ctx context.Context, node *local.Node) string {
	c := node.Client()
	defer c.Close()
	status, _ := c.Status(ctx, 1) // Without it the phase's name is only shorter.
	for _, n := range status.Nodes {
		if n.Address == node.Address && n.Leads > 0 {
			return ", a leader"
		}
	}
	return ""
}
