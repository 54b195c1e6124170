// Package locks is the load of workers that hand many keys to one another, with its own referee.
// It shares no code with the detector.
//
// One goroutine makes every change, so their true order is known exactly.
package locks

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/testbed/towers"
	"github.com/skewmon/skewmon/sdk"
)

const (
	// Prefix begins every worker's name.
	Prefix = "worker-"
	// When is the condition that no two workers may meet.
	When = "sets.intersects(a.keys, b.keys)"
	// In one handover of faultEvery, the key is taken before it is given up.
	faultEvery = 50
)

// Config describes the load.
type Config struct {
	Addrs         []string
	Seed          uint64
	Workers, Keys int
	// Talk says that stamps go with a handover, so that its order is known whatever the clocks say.
	Talk bool
	// Spread is the most that two workers' clocks differ.
	Spread  time.Duration
	Options func(worker int) []sdk.Option
}

type worker struct {
	name       string
	connection *sdk.Client
	process    *sdk.Process
	// keys are in order, and sum is that of their hashes.
	keys []string
	sum  uint64
}

// Load runs the workers.
type Load struct {
	Config
	*Referee
	// Refused counts the states that were not saved.
	Refused int64

	random  *rand.Rand
	workers []*worker
	// owners has each key's worker, by index.
	owners []int
}

func keyName(key int) string { return fmt.Sprintf("/locks/job-%06d", key) }

// Start gives each worker its share of the keys.
func Start(c Config) (*Load, error) {
	l := &Load{Config: c, Referee: newReferee(c.Talk), random: rand.New(rand.NewPCG(c.Seed, 0))}
	for key := range c.Keys {
		l.owners = append(l.owners, key%c.Workers)
	}
	for i := range c.Workers {
		connection, err := sdk.Dial(c.Addrs, c.Options(i)...)
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		w, skew := &worker{name: fmt.Sprint(Prefix, i), connection: connection}, int64((l.random.Float64()-0.5)*float64(c.Spread))
		l.workers = append(l.workers, w)
		w.process, err = connection.Process(w.name, sdk.WithClock(func() (wall, monotonic int64) {
			now := towers.Now()
			return now + skew, now
		}))
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		for key := i; key < c.Keys; key += c.Workers {
			w.toggle(keyName(key))
		}
		l.report(w)
	}
	return l, nil
}

// toggle takes a key, or gives it up if the worker has it.
func (w *worker) toggle(key string) {
	if i, held := slices.BinarySearch(w.keys, key); held {
		w.keys, w.sum = slices.Delete(w.keys, i, i+1), w.sum-hashOf(key)
	} else {
		w.keys, w.sum = slices.Insert(w.keys, i, key), w.sum+hashOf(key)
	}
}

func (w *worker) interval() interval {
	_, seq, _ := w.process.LastState()
	return interval{w.name, seq}
}

func (l *Load) report(w *worker) {
	if w.process.Set(sdk.Strings("keys", w.keys)) != nil {
		l.Refused++
	}
	l.sums[w.interval()] = w.sum
}

// HandOver moves keys at a rate for a time, open loop. It reports how late each one moved.
func (l *Load) HandOver(ctx context.Context, lasts time.Duration, rate float64, late func(time.Duration)) error {
	began := towers.Now()
	for i := range int(rate * lasts.Seconds()) {
		due := began + int64(float64(i)/rate*float64(time.Second))
		if err := ctxtime.Wait(ctx, time.Duration(due-towers.Now())); err != nil {
			return err
		}
		late(time.Duration(towers.Now() - due))
		l.handOver(due)
	}
	return ctxtime.Wait(ctx, lasts-time.Duration(towers.Now()-began))
}

func (l *Load) handOver(due int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	key := l.random.IntN(l.Keys)
	from := l.workers[l.owners[key]]
	l.owners[key] = (l.owners[key] + 1 + l.random.IntN(l.Workers-1)) % l.Workers
	to := l.workers[l.owners[key]]
	from.toggle(keyName(key))
	to.toggle(keyName(key))
	if l.random.IntN(faultEvery) > 0 {
		l.report(from)
		l.tell(from, to)
		l.report(to)
		return
	}
	l.tell(from, to)
	l.report(to)
	l.expect(from.interval(), to.interval(), due)
	l.tell(to, from)
	l.report(from)
	l.tell(from, to)
}

func (l *Load) tell(from, to *worker) {
	if l.Talk {
		to.process.Receive(from.process.Stamp())
	}
}

// Close ends the workers.
func (l *Load) Close() error {
	var closing sync.WaitGroup
	failures := make([]error, len(l.workers))
	for i, w := range l.workers {
		closing.Go(func() { failures[i] = w.connection.Close() })
	}
	closing.Wait()
	return errors.Join(failures...)
}
