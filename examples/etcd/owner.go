package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/skewmon/skewmon/sdk"
)

// In each round an owner takes up to takeEach free locks, and gives up giveEach of its own.
const takeEach, giveEach = 100, 10

// owner is the part to copy for many locks: a worker that reports all that it holds as one list.
type owner struct {
	worker
	lease string
	// held is oldest first. In a steady order, a change to the list takes only a few bytes.
	held []string
}

// run trades locks with the other workers until its input ends.
func (o *owner) run(ctx context.Context) (err error) {
	input, end := context.WithCancel(ctx)
	defer end()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the input too.
		end()
	}()
	o.lease, err = o.etcd.lease(ctx)
	for err = errors.Join(err, o.report()); err == nil && input.Err() == nil; time.Sleep(holdFor / 2) {
		err = errors.Join(o.take(ctx), o.give(ctx, min(giveEach, len(o.held))))
	}
	for err == nil && len(o.held) > 0 {
		err = o.give(ctx, min(takeEach, len(o.held)))
	}
	if errors.Is(err, errNotFound) {
		fmt.Println(o.name, saysLost)
		err = nil
	}
	return errors.Join(err, o.monitor.Close())
}

func (o *owner) report() error {
	fmt.Println(o.name, saysOwns, len(o.held))
	return o.monitor.Set(sdk.Strings("locks", o.held))
}

// take reports locks only once etcd has granted them.
func (o *owner) take(ctx context.Context) error {
	free, err := o.etcd.freeLocks(ctx, *locks)
	if err != nil || len(free) == 0 {
		return err
	}
	free = free[:min(takeEach, len(free))]
	if granted, err := o.etcd.takeLocks(ctx, free, o.lease); !granted {
		return err
	}
	if err := o.receiveStamps(ctx); err != nil {
		return err
	}
	o.held = append(o.held, free...)
	return o.report()
}

// give withdraws its oldest locks before etcd can grant them to another.
func (o *owner) give(ctx context.Context, n int) error {
	given := o.held[:n]
	o.held = o.held[n:]
	if err := errors.Join(o.report(), o.leaveStamp(ctx)); err != nil {
		return err
	}
	return o.etcd.giveLocks(ctx, given, o.lease)
}
