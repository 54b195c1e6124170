package bench

import (
	"cmp"
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/testbed/bench/locks"
	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

func measureLocks(ctx context.Context, p *plan, dir string, cores *Cores, result *Result) error {
	n, err := p.startNodes(ctx, dir, cores, result)
	if err != nil {
		return err
	}
	defer n.close()
	load, err := locks.Start(locks.Config{
		Addrs: n.addresses, Seed: p.Seed, Workers: len(p.load.Graph.Names), Keys: p.load.Channels, Talk: p.load.Talk > 0, Spread: p.load.Spread, Options: p.load.Options,
	})
	if err != nil {
		return err
	}
	// Whatever was not saved is counted as missed.
	defer load.Close()
	r := &groupRun{plan: p, nodes: n}
	ctx, r.fail = context.WithCancelCause(ctx)
	err = cmp.Or(r.handOver(ctx, load, result), context.Cause(ctx))
	r.fail(nil)
	r.background.Wait()
	if err != nil {
		return err
	}
	load.Conclude()
	result.Counts, result.Faults, result.UncertainSeconds, result.Refused = load.Counts, load.Faults, load.Uncertain, load.Refused
	result.Predicates = load.Workers * (load.Workers - 1) / 2
	result.takeDelays(load.Delays)
	return n.died()
}

func (r *groupRun) handOver(ctx context.Context, load *locks.Load, result *Result) error {
	r.follow(ctx, 0, client.Query{}, func(line []byte) { load.Alarm(line, towers.Now()) })
	rate, lags := r.load.Rate, referee.NewDelays()
	if err := load.HandOver(ctx, r.Warmup, rate, func(time.Duration) {}); err != nil {
		return err
	}
	disk, meter, profiled, began := r.nodes.diskBytes(), startMeter(ctx, sampleEvery, r.nodes.probes()), r.nodes.profileCPU(ctx), time.Now()
	load.Measure()
	if err := load.HandOver(ctx, r.Duration, rate, lags.Add); err != nil {
		return err
	}
	// A handover changes two states.
	seconds, intervals := time.Since(began).Seconds(), 2*rate*r.Duration.Seconds()
	result.Seconds, result.Offered, result.IntervalsPerSecond = round(seconds, 1), 2*rate, round(intervals/seconds, 0)
	result.LagP99, result.LagMax = lags.Millis(99), lags.Millis(100)
	result.NodeCores, result.PeakRSS = meter.Stop(ctx)
	result.DiskBytes = round(float64(r.nodes.diskBytes()-disk)/intervals, 1)
	for end := time.Now().Add(referee.Deadline); load.Waiting() && time.Now().Before(end); {
		if err := ctxtime.Wait(ctx, roundEvery); err != nil {
			return err
		}
	}
	return profiled()
}
