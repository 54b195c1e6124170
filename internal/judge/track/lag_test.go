package track

import (
	"math/rand/v2"
	"testing"
)

func TestLagsBoundEveryLaterEventClosely(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(1, 1))
	var l lags
	var points []Point
	for label := range int64(300) {
		// The lags shrink on the whole, and some clocks are ahead.
		lag := rng.Int64N(1<<(50-label/8)) - 1e6
		points = append(points, Point{Label: label, Time: label - lag})
		l.note(&points[label])
		most := int64(0)
		for from := label; from >= 0; from-- {
			most = max(most, from-points[from].Time)
			if got := l.from(from); got < most || got > max(2*most, 1<<leastLagBits) {
				t.Fatalf("the lag from %d to %d is given as %d, and is %d", from, label, got, most)
			}
		}
	}
	if len(l.earlier) > 50-leastLagBits {
		t.Errorf("%d are kept", len(l.earlier))
	}
}
