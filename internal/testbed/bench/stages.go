package bench

import (
	"maps"
	"slices"

	dto "github.com/prometheus/client_model/go"
)

// Stage is one stage of the delay, as the nodes' own metrics give it.
type Stage struct {
	Name string  `json:"name"`
	Mean float64 `json:"mean_ms"`
	// Samples is how many all the nodes took. Of detect, they take one for each entry with frames.
	Samples float64 `json:"samples"`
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

func (s stageTotals) add(m *dto.Metric) {
	t, h := s.of(label(m, "stage")), m.GetHistogram()
	t.count, t.seconds = t.count+h.GetSampleCountFloat()+float64(h.GetSampleCount()), t.seconds+h.GetSampleSum()
	for _, b := range h.GetBucket() {
		t.within[b.GetUpperBound()] += b.GetCumulativeCountFloat() + float64(b.GetCumulativeCount())
	}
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
		stage := Stage{Name: name, Samples: count, Mean: round(1000*(now.seconds-then.seconds)/count, 2)}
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
