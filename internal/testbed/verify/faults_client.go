package verify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// silence notes that the fault's process, and all that share its connection,
// cannot reach the cluster. It returns what ends that.
func (in *injection) silence() (end func()) {
	var ends []func()
	for process := range in.workload.names {
		if in.connectionOf(process) == in.connectionOf(in.Process) {
			ends = append(ends, in.timeline.begin(unreachable, process))
		}
	}
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func (in *injection) name() string { return in.workload.names[in.Process] }

// newestStream returns the record of the process's present incarnation.
func (in *injection) newestStream() stream {
	in.checker.mu.Lock()
	defer in.checker.mu.Unlock()
	streams := in.checker.processes[in.Process].streams
	return streams[len(streams)-1]
}

// paused stops the tower, and returns how long it was seen to be silent.
func (in *injection) paused(meanwhile func()) (time.Duration, error) {
	defer in.silence()()
	in.load.fleet.Pause(in.Process)
	defer in.load.fleet.Resume(in.Process)
	meanwhile()
	var silent time.Duration
	if !in.holdUntil(func() bool {
		silent = time.Duration(in.checker.checkedThrough() - in.newestStream().lastAt)
		return silent > time.Duration(in.Hold)/2
	}) {
		return 0, errors.New("the tower went on making events")
	}
	return silent.Round(ms), nil
}

func (in *injection) pause() (string, error) {
	silent, err := in.paused(func() {})
	return fmt.Sprintf("%s made no event for %v", in.name(), silent), err
}

// cutOff parts a tower from the monitors. It goes on talking to its neighbours.
func (in *injection) cutOff() (string, error) {
	defer in.silence()()
	p := in.network.clients[in.connectionOf(in.Process)]
	return in.cut("to and from "+in.name(), []*wire{p.out, p.in})
}

// senderCrash restarts a process whose last events were cut off, and so are lost.
func (in *injection) senderCrash() (string, error) {
	defer in.silence()()
	defer in.timeline.begin(crashed, in.Process)()
	before := in.newestStream()
	_, mend := sever([]*wire{in.network.clients[in.connectionOf(in.Process)].out})
	ctxtime.Sleep(in.ctx, time.Duration(in.Hold)/10)
	var err error
	if in.Process < in.config.Towers {
		err = in.load.fleet.Crash(in.Process)
	} else {
		in.load.senders.crash(in.Process)
	}
	mend()
	if !waitFor(in.ctx, confirmLimit, func() bool { return in.newestStream().incarnation > before.incarnation }) {
		err = errors.Join(err, errors.New("no new incarnation began"))
	}
	return fmt.Sprintf("%s came back as incarnation %d", in.name(), in.newestStream().incarnation), err
}

// wrongClock spoils a tower's clock, holds that, and steps it back to the right time.
func (in *injection) wrongClock(unseen bool, spoil func() error) (string, error) {
	defer in.timeline.begin(badClock, in.Process)()
	if unseen {
		defer in.timeline.begin(drifting, in.Process)()
	}
	fleet := in.load.fleet
	defer fleet.Mend(in.Process)
	before := fleet.Offset(in.Process)
	err := spoil()
	in.hold()
	moved := (fleet.Offset(in.Process) - before).Round(time.Microsecond)
	if moved.Abs() < ms/4 {
		err = errors.Join(err, errors.New("the clock did not move"))
	}
	return fmt.Sprintf("the clock of %s moved by %v", in.name(), moved), err
}

func (in *injection) clockStep() (string, error) {
	return in.wrongClock(false, func() error {
		in.load.fleet.Step(in.Process, time.Duration(in.By))
		return nil
	})
}

func (in *injection) clockDrift() (string, error) {
	return in.wrongClock(true, func() error {
		in.load.fleet.Drift(in.Process, time.Duration(in.By).Seconds())
		return nil
	})
}

// clockFreeze stops both of a tower's clocks while the tower runs on.
func (in *injection) clockFreeze() (string, error) {
	return in.wrongClock(true, func() error {
		in.load.fleet.Freeze(in.Process)
		return nil
	})
}

// staleWake suspends a tower with both its clocks, as a virtual machine is, and
// lets it run on the stale time before it is corrected.
func (in *injection) staleWake() (string, error) {
	return in.wrongClock(false, func() error {
		_, err := in.paused(func() {
			in.load.fleet.Freeze(in.Process)
			in.hold()
			in.load.fleet.Drift(in.Process, 0)
		})
		return err
	})
}

// oneChannel puts every tower on the same channel, so that all their predicates are violated at once.
func (in *injection) oneChannel() (string, error) {
	for tower := range in.config.Towers {
		in.load.fleet.Hold(tower, wideChannel)
		defer in.load.fleet.Resume(tower)
	}
	return in.counted("%d towers held one channel", func() int64 {
		in.checker.mu.Lock()
		defer in.checker.mu.Unlock()
		var holding int64
		for _, p := range in.checker.processes[:in.config.Towers] {
			if p.open && p.newest().channel == wideChannel {
				holding++
			}
		}
		return holding
	})
}

func (in *injection) clientWires(direction func(path) *wire) []*wire {
	var wires []*wire
	for _, p := range in.network.clients {
		wires = append(wires, direction(p))
	}
	return wires
}

// loseAcks lets events through to the cluster, and no answer back.
func (in *injection) loseAcks() (string, error) {
	defer in.timeline.begin(unreachable, everyone)()
	return in.cut("of answers to senders", in.clientWires(func(p path) *wire { return p.in }))
}

func (in *injection) slowSenders() (string, error) {
	return in.slow("from senders", in.clientWires(func(p path) *wire { return p.out }))
}

// stallSubscriber makes a follower stop reading, beside a subscriber to
// everything that never reads at all.
func (in *injection) stallSubscriber() (string, error) {
	f, c := in.followers[0], in.client(in.Node)
	defer c.Close()
	ctx, cancel := context.WithCancel(in.ctx)
	defer cancel()
	go func() {
		if body, err := c.Open(ctx, http.MethodGet, "/v1/verdicts?follow=true&status=all&after="+api.Now, nil); err == nil {
			<-ctx.Done()
			body.Close()
		}
	}()
	f.stalled.Store(true)
	before := f.read.Load()
	in.hold()
	during := f.read.Load() - before
	f.stalled.Store(false)
	if during > 1 {
		return "", errors.New("the subscriber went on reading")
	}
	return fmt.Sprintf("a subscriber read nothing for %v", in.Hold), nil
}

// moveSubscriber sends a follower to another node, and a few seconds back.
func (in *injection) moveSubscriber() (string, error) {
	f := in.followers[1]
	if f.expired.Load() {
		return "", errors.New("the subscriber's cursor has expired")
	}
	ctxtime.Sleep(in.ctx, time.Duration(in.Hold)/2)
	select {
	case f.moves <- struct{}{}:
	default:
	}
	before := f.read.Load()
	if !waitFor(in.ctx, recoveryLimit, func() bool { return len(f.moves) == 0 && f.read.Load() > before+1 }) {
		return "", errors.New("the subscriber read nothing after it moved")
	}
	return "a subscriber went back to an older cursor on another node", nil
}
