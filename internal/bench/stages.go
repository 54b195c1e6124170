package bench

import (
	"context"
	"maps"
	"slices"
)

const stageMetric = "skewmon_stage_seconds"

// Stage is one stage of the delay, as the nodes' own metrics give it.
type Stage struct {
	Name string  `json:"name"`
	Mean float64 `json:"mean_ms"`
	// P99Under is the edge of the bucket that holds the 99th percentile, or 0
	// if that is past the last.
	P99Under float64 `json:"p99_under_ms"`
}

// stageTotals holds each stage's histogram, summed over the nodes.
type stageTotals map[string]*stageTotal

type stageTotal struct {
	count, seconds float64
	within         map[float64]float64
}

func (n *nodes) stages(ctx context.Context) stageTotals {
	totals := stageTotals{}
	for node := 0; n.plan.Host == 0 && node < len(n.addresses); node++ {
		families, _ := n.scrape(ctx, node) // A node that does not answer is left out.
		for _, m := range families[stageMetric].GetMetric() {
			for _, label := range m.GetLabel() {
				if label.GetName() != "stage" {
					continue
				}
				t, h := totals.of(label.GetValue()), m.GetHistogram()
				t.count, t.seconds = t.count+h.GetSampleCountFloat()+float64(h.GetSampleCount()), t.seconds+h.GetSampleSum()
				for _, b := range h.GetBucket() {
					t.within[b.GetUpperBound()] += b.GetCumulativeCountFloat() + float64(b.GetCumulativeCount())
				}
			}
		}
	}
	return totals
}

func (s stageTotals) of(name string) *stageTotal {
	if s[name] == nil {
		s[name] = &stageTotal{within: map[float64]float64{}}
	}
	return s[name]
}

// since gives the stages between an earlier scrape and this one.
func (s stageTotals) since(earlier stageTotals) (stages []Stage) {
	for _, name := range slices.Sorted(maps.Keys(s)) {
		now, then := s[name], earlier.of(name)
		count := now.count - then.count
		if count <= 0 {
			continue
		}
		stage := Stage{Name: name, Mean: round(1000*(now.seconds-then.seconds)/count, 2)}
		edges := slices.Sorted(maps.Keys(now.within))
		// The last edge is infinite.
		for _, edge := range edges[:max(0, len(edges)-1)] {
			if now.within[edge]-then.within[edge] >= 0.99*count {
				stage.P99Under = round(1000*edge, 2)
				break
			}
		}
		stages = append(stages, stage)
	}
	return stages
}
