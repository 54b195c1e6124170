package skew

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
)

// thresholdPoints is the number of epsilons on the threshold's curve.
const thresholdPoints = 60

// Study is the result of a skew study.
type Study struct {
	// Alarms counts those of the asynchronous monitor, over all trials.
	Alarms    int
	Threshold []Point
	// Networks are in order of delay, and then of epsilon.
	Networks []Network
}

// Point is the share of false alarms at one epsilon.
type Point struct {
	Epsilon           time.Duration
	Measured, Formula float64
}

// Deviation is the greatest distance of a measurement from the formula.
func (s *Study) Deviation() (most float64) {
	for _, p := range s.Threshold {
		most = max(most, math.Abs(p.Measured-p.Formula))
	}
	return most
}

// Run does the scenario's study, and tells progress of each part that ends.
func Run(ctx context.Context, s *scenario.Scenario, seed uint64, progress func(total int)) (*Study, error) {
	study := &Study{}
	epsilons := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Skew.Epsilons, []time.Duration{s.Clocks.Epsilon}))))
	delays := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Skew.Delays, []time.Duration{s.Network.Delay}))))
	for _, delay := range append(delays, 0) {
		for _, epsilon := range epsilons {
			study.Networks = append(study.Networks, Network{Delay: delay, Epsilon: epsilon})
		}
	}
	parts, ctx := errgroup.WithContext(ctx)
	// A part takes some hundreds of megabytes.
	parts.SetLimit(min(runtime.GOMAXPROCS(0), 8))
	start := func(part func() error) {
		parts.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			defer progress(s.Trials + len(study.Networks))
			return part()
		})
	}
	for i := range study.Networks {
		n := &study.Networks[i]
		start(func() (err error) {
			*n, err = compare(s, seed, n.Delay, n.Epsilon)
			return err
		})
	}
	counts := make([][]int, s.Trials)
	for trial := range counts {
		start(func() error {
			counts[trial] = spreads(execute(s.Skew, schedule.Random(^seed, uint64(trial))))
			return nil
		})
	}
	if err := parts.Wait(); err != nil {
		return nil, err
	}
	study.sweep(s.Skew, counts)
	return study, nil
}

// sweep reads off the false alarms, from no epsilon to one that leaves hardly any.
func (s *Study) sweep(study *scenario.SkewStudy, counts [][]int) {
	beyond := func(epsilon int) (alarms int) {
		for _, trial := range counts {
			for _, n := range trial[min(epsilon+1, len(trial)):] {
				alarms += n
			}
		}
		return alarms
	}
	s.Alarms = beyond(-1)
	stride := int(math.Ceil((math.Log(float64(study.Processes)) + 5.5) / study.Truth / thresholdPoints))
	for i := range thresholdPoints + 1 {
		epsilon := i * stride
		s.Threshold = append(s.Threshold, Point{time.Duration(epsilon) * study.Tick, float64(beyond(epsilon)) / float64(s.Alarms), Formula(study, epsilon)})
	}
}
