package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/skewmon/skewmon/sdk"
)

// What a worker prints after its name.
const (
	saysHolds    = "holds the lock"
	saysOwns     = "owns"
	saysReleased = "released it"
	saysLost     = "had lost its lease, and never knew"
)

// worker is the part to copy: a user of an etcd lock that tells skewmon when it
// believes that it holds it.
type worker struct {
	name    string
	etcd    etcd
	monitor *sdk.Process
}

// run takes the lock again and again. Each time it holds it until a line of
// input arrives, and it ends with its input.
func (w worker) run(ctx context.Context) error {
	err := w.monitor.Set(sdk.Bool("holds", false))
	input := bufio.NewScanner(os.Stdin)
	for more := true; more && err == nil; {
		err = w.withLock(ctx, func() { more = input.Scan() })
	}
	return errors.Join(err, w.monitor.Close())
}

// withLock reports the lock as held only inside the time that the worker acts on
// it, so a proven double holder is a real one.
func (w worker) withLock(ctx context.Context, work func()) error {
	ctx, stopRenewing := context.WithCancel(ctx)
	defer stopRenewing()
	unlock, err := w.etcd.lock(ctx, "lock")
	if err != nil {
		return err
	}
	if err := errors.Join(w.receiveStamps(ctx), w.monitor.Set(sdk.Bool("holds", true))); err != nil {
		return err
	}
	fmt.Println(w.name, saysHolds)
	work()
	if err := errors.Join(w.monitor.Set(sdk.Bool("holds", false)), w.leaveStamp(ctx)); err != nil {
		return err
	}
	switch err := unlock(); {
	case err == nil:
		fmt.Println(w.name, saysReleased)
	case errors.Is(err, errNotFound):
		fmt.Println(w.name, saysLost)
	default:
		return err
	}
	return nil
}

// leaveStamp puts a stamp where the next holder will read it. A handover is
// quicker than epsilon, so without one it could pass for a possible overlap.
func (w worker) leaveStamp(ctx context.Context) error {
	stamp, _ := w.monitor.Stamp().MarshalBinary()
	return w.etcd.put(ctx, "stamps", w.name, stamp)
}

func (w worker) receiveStamps(ctx context.Context) error {
	entries, err := w.etcd.list(ctx, "stamps")
	for _, entry := range entries {
		var stamp sdk.Stamp
		if err := stamp.UnmarshalBinary(entry.Value); err != nil {
			return err
		}
		w.monitor.Receive(stamp)
	}
	return err
}
