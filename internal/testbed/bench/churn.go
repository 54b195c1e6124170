package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/testbed/bench/churn"
	"github.com/skewmon/skewmon/internal/testbed/bench/referee"
	"github.com/skewmon/skewmon/internal/testbed/towers"
	"github.com/skewmon/skewmon/sdk"
)

const (
	// A member stays for churnLife, and history for churnRetain.
	churnLife, churnRetain = 20 * time.Second, 10 * time.Second
	// The group fills this many times as fast as it then changes.
	fillPace = 3
)

// groupRun is one measurement of a rule over the pairs of a pattern, whose load has its own referee.
type groupRun struct {
	*plan
	nodes      *nodes
	background sync.WaitGroup
	fail       context.CancelCauseFunc
}

// churnRun is one with a group whose members come and go.
type churnRun struct {
	groupRun
	referee *churn.Referee
}

func writeGroupRules(dir, when, prefix string) (string, error) {
	path := filepath.Join(dir, "rules.yaml")
	text := fmt.Appendf(nil, "epsilon: %v\nrules:\n  - {name: %s, when: %q, over: pairs, processes: [%s*]}\n", towers.Epsilon, pairRule, when, prefix)
	return path, os.WriteFile(path, text, 0o600)
}

func measureChurn(ctx context.Context, p *plan, dir string, cores *Cores, result *Result) error {
	p.NodeArg = append([]string{"--retain", churnRetain.String()}, p.NodeArg...)
	n, err := p.startNodes(ctx, dir, cores, result)
	if err != nil {
		return err
	}
	defer n.close()
	present := len(p.load.Graph.Names)
	group, err := churn.NewGroup(churn.Config{
		Addrs: n.addresses, Seed: p.Seed, Present: present, Channels: cmp.Or(p.Channels, 2*present), PerConnection: p.load.PerConnection,
		Spread: p.load.Spread, Options: func(connection int) []sdk.Option { return p.load.Options(connection) },
	})
	if err != nil {
		return err
	}
	r := &churnRun{groupRun: groupRun{plan: p, nodes: n}, referee: churn.NewReferee(group)}
	ctx, r.fail = context.WithCancelCause(ctx)
	err = cmp.Or(r.play(ctx, result), context.Cause(ctx))
	r.fail(nil)
	r.background.Wait()
	j := r.referee
	if err == nil {
		j.Conclude(true)
		result.Counts, result.Faults, result.UncertainSeconds, result.Refused = j.Counts, j.Faults, j.Uncertain, group.Refused.Load()
		result.Predicates = present * (present + 1) / 2
		result.takeDelays(j.Delays)
		err = n.died()
	}
	_ = group.Close() // Whatever was not saved has been counted as missed.
	return err
}

func (r *churnRun) play(ctx context.Context, result *Result) error {
	j := r.referee
	r.follow(ctx, 0, client.Query{}, func(line []byte) { j.Alarm(line, towers.Now()) })
	r.follow(ctx, 1, client.Query{Processes: []string{churn.Name(0)}, Status: "all"}, j.Span)
	rate, lags := cmp.Or(r.Rate, float64(j.Present)/churnLife.Seconds()), referee.NewDelays()
	joinsIn := func(d time.Duration) int { return int(rate * d.Seconds()) }
	untimed := func(time.Duration) {}
	if err := j.Churn(ctx, j.Present+1, fillPace*rate, untimed); err != nil {
		return err
	}
	r.logf("%d members are present", j.Present)
	if err := j.Churn(ctx, joinsIn(r.Warmup), rate, untimed); err != nil {
		return err
	}

	own := startMeter(ctx, time.Hour, []probe{processProbe(os.Getpid)})
	meter, profiled, began := startMeter(ctx, sampleEvery, r.nodes.probes()), r.nodes.profileCPU(ctx), time.Now()
	j.Measure()
	const thirds = 3
	for range thirds {
		if err := j.Churn(ctx, joinsIn(r.Duration/thirds), rate, lags.Add); err != nil {
			return err
		}
		result.MemoryByThirds = append(result.MemoryByThirds, meter.lap())
		r.logf("%4.0f s  %.0f MB", time.Since(began).Seconds(), result.MemoryByThirds[len(result.MemoryByThirds)-1])
	}
	result.Seconds, result.Offered = round(time.Since(began).Seconds(), 1), rate
	result.IntervalsPerSecond = round(float64(thirds*joinsIn(r.Duration/thirds))/time.Since(began).Seconds(), 0)
	result.LagP99, result.LagMax = lags.Millis(99), lags.Millis(100)
	result.NodeCores, result.PeakRSS = meter.Stop(ctx)
	if cores, _ := own.Stop(ctx); len(cores) > 0 {
		result.LoadCores = cores[0]
	}
	for end := time.Now().Add(referee.Deadline); j.Conclude(false) && time.Now().Before(end); {
		if err := ctxtime.Wait(ctx, roundEvery); err != nil {
			return err
		}
	}
	return profiled()
}

// follow passes on each verdict from now on. It returns once it has its place in the stream.
func (r *groupRun) follow(ctx context.Context, node int, query client.Query, take func(line []byte)) {
	placed := make(chan struct{})
	query.Rules = []string{pairRule}
	r.background.Go(func() { r.fail(r.nodes.subscribe(ctx, node, query, placed, take)) })
	select {
	case <-placed:
	case <-ctx.Done():
	}
}
