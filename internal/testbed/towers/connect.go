package towers

import (
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/sdk"
)

// connectAtOnce bounds the connections being opened at one time.
const connectAtOnce = 64

// connect opens one connection for each group of towers.
func (f *Fleet) connect() error {
	groups := slices.Collect(slices.Chunk(f.local, max(1, f.config.PerConnection)))
	f.conns = make([]*sdk.Client, len(groups))
	var all errgroup.Group
	all.SetLimit(connectAtOnce)
	for i, group := range groups {
		all.Go(func() (err error) {
			if f.conns[i], err = sdk.Dial(f.config.Addrs, f.options(group[0])...); err != nil {
				return err
			}
			for _, t := range group {
				t.conn = f.conns[i]
				if err := f.open(t); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func (f *Fleet) options(t *tower) []sdk.Option {
	var options []sdk.Option
	if f.config.Options != nil {
		options = slices.Clone(f.config.Options(int(t.index)))
	}
	return append(options, sdk.WithClock(t.clock.read))
}

func (f *Fleet) open(t *tower, more ...sdk.Option) error {
	process, err := t.conn.Process(f.config.Graph.Names[t.index], append(f.options(t), more...)...)
	if err == nil {
		t.process = process
	}
	return err
}

// Crash makes a tower lose what it has not sent, and come back at once as a new
// incarnation. The tower must not be paused.
func (f *Fleet) Crash(tower int) (err error) {
	t := f.towers[tower]
	t.worker.do(func() {
		t.process.Abandon()
		err = f.open(t, sdk.WithIncarnation(t.process.Status().Incarnation+1))
	})
	return err
}

// Close stops the towers and seals their streams. It waits a few seconds at
// most for their last events to be saved.
func (f *Fleet) Close() error {
	if f.closed.Swap(true) {
		return nil
	}
	f.cancel()
	var failure error
	if f.exchange != nil {
		failure = f.exchange.conn.Close()
	}
	f.running.Wait()
	var all errgroup.Group
	for _, t := range f.local {
		if t.release(); t.process != nil {
			all.Go(t.process.Close)
		}
	}
	failure = errors.Join(failure, all.Wait())
	for _, conn := range f.conns {
		if conn != nil {
			all.Go(conn.Close)
		}
	}
	_ = all.Wait() // The towers have already said what was not saved.
	return failure
}
