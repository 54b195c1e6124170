package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strings"
	"time"
)

// The best settings known for NATS. journal/measurements/peer.md lists the others that were tried.
const (
	quickestNATS = "--flush 10ms --aligned --window 1 --republish"
	// In the peak profile, towers share connections, and an interval is smaller.
	sharedNATS   = "--per-connection 50 --bytes 8 --streams 3 --republish"
	subjectsNATS = sharedNATS + " --subjects --mode atomic --flush 50ms"
	opaqueNATS   = sharedNATS + " --flush 20ms --window 1"
	// Its election may take 9 s, and no setting shortens that.
	killedNATS = "--kill --duration 13s --warmup 1s --flush 25ms --aligned"
)

const (
	perConnection = 50
	towerRate     = 2000
	peakP99       = 100
	// failover is six turns: each node is killed, and then each is frozen.
	failover = "--profile failover --duration 18s"
)

func (r *runner) contests() []contest {
	timed := fmt.Sprint(" --duration ", r.duration)
	trial := fmt.Sprint(" --duration ", r.duration/2)
	return []contest{
		{"delay", "p99 at 600 connections, ms", "0.25", []contender{
			{name: "skewmon, to the verdict", measure: figure(r.skewmon, "--profile tidewell"+timed, p99)},
			{name: "NATS, to the consumer", measure: figure(r.nats, quickestNATS+timed, p99)},
		}},
		{"peak", "Highest load with p99 < 100 ms, M/s", "2", []contender{
			// skewmon's flush interval takes some seconds to settle.
			{name: "skewmon", measure: r.peak(r.skewmon, fmt.Sprint("--profile peak --warmup ", min(r.duration, 10*time.Second), trial), 3000)},
			{name: "NATS, a subject for each tower", measure: r.peak(r.nats, subjectsNATS+trial, 4500)},
			{name: "NATS, 50 towers in an opaque message", measure: r.peak(r.nats, opaqueNATS+trial, 11000)},
		}},
		{"stall", "Stall when the leader is killed, ms", "0.1", []contender{
			{name: "skewmon, the worst verdict", measure: figure(r.skewmon, failover, worstAfterKill)},
			{name: "NATS, to the next acknowledgement", measure: figure(r.nats, killedNATS, func(o *outcome) float64 { return o.Stall })},
		}},
	}
}

func p99(o *outcome) float64 { return o.P99 }

// worstAfterKill covers every node's turn, and so the leader's.
func worstAfterKill(o *outcome) (worst float64) {
	for _, phase := range o.Phases {
		if strings.HasPrefix(phase.Name, "kill") {
			worst = max(worst, phase.Max)
		}
	}
	return worst
}

// figure measures a delay, which is endless if the run does not count.
func figure(p program, flags string, pick func(*outcome) float64) func(context.Context) (float64, error) {
	return func(ctx context.Context) (float64, error) {
		o, err := p.run(ctx, flags)
		if err != nil || len(o.Failures) > 0 {
			return math.Inf(1), err
		}
		return pick(o), nil
	}
}

// peak measures the highest load. Each search starts where the last one ended.
func (r *runner) peak(p program, flags string, from int) func(context.Context) (float64, error) {
	return func(ctx context.Context) (float64, error) {
		held, err := climb(from, r.step, func(towers int) (bool, error) {
			delay, err := figure(p, fmt.Sprint(flags, " --towers ", towers), p99)(ctx)
			return delay < peakP99, err
		})
		from = cmp.Or(held, from)
		return float64(held) * towerRate / 1e6, err
	}
}
