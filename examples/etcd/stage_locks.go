package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// await waits until the workers' reports satisfy a test.
func (s *stage) await(done func() bool) error {
	for !done() && s.ctx.Err() == nil {
		time.Sleep(holdFor)
	}
	return context.Cause(s.ctx)
}

// owned is how many locks the workers believe that they hold.
func (s *stage) owned() (sum int) {
	for _, w := range s.workers {
		sum += int(w.owns.Load())
	}
	return sum
}

// tradeLocks lets the owners of many locks hand them around, and may then freeze the one with the most.
func (s *stage) tradeLocks() error {
	nearlyAll := *locks - len(s.workers)*giveEach
	err := s.await(func() bool {
		return s.owned() >= nearlyAll && !slices.ContainsFunc(s.workers, func(w *actor) bool { return int(w.reports.Load()) <= *handovers })
	})
	if err != nil {
		return err
	}
	fmt.Printf("the workers are trading %d locks\n", *locks)
	if !*freeze {
		return nil
	}
	frozen := slices.MaxFunc(s.workers, func(a, b *actor) int { return int(a.owns.Load() - b.owns.Load()) })
	fmt.Printf("freezing %s until its %d s lease has run out\n", frozen.name, leaseSeconds)
	if err := frozen.Freeze(); err != nil {
		return err
	}
	err = s.await(func() bool { return s.owned()-int(frozen.owns.Load()) >= nearlyAll })
	time.Sleep(holdFor)
	fmt.Printf("%s wakes, and believes that it holds %d of them\n", frozen.name, frozen.owns.Load())
	return errors.Join(err, frozen.Thaw())
}
