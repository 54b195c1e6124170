package towers

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"
)

// never is the due time of a change that is not scheduled.
const never = math.MaxInt64

// A bursting tower runs burstFactor times its quiet rate for burstLength in
// every burstPeriod, each tower at a phase of its own.
const (
	burstFactor = 4
	burstLength = int64(50 * time.Millisecond)
	burstPeriod = int64(time.Second)
	burstGain   = 1 + (burstFactor-1)*float64(burstLength)/float64(burstPeriod)
)

// Rates gives each tower's mean changes a second. With a TopRate they follow
// Zipf's law, with the exponent that keeps the total. Tower 0 is the busiest,
// so that the first hub is, and the other ranks are dealt at random.
func (c *Config) Rates() []float64 {
	n := len(c.Graph.Names)
	rates := make([]float64, n)
	fill := func(top, exponent float64) (total float64) {
		for i := range rates {
			rates[i] = top * math.Pow(float64(i+1), -exponent)
			total += rates[i]
		}
		return total
	}
	if c.TopRate <= c.Rate {
		fill(c.Rate, 0)
		return rates
	}
	const grain, steepest = 1e-4, 8
	steps := sort.Search(steepest/grain, func(i int) bool { return fill(c.TopRate, float64(i)*grain) <= c.Rate*float64(n) })
	fill(c.TopRate, float64(steps)*grain)
	rest := rates[1:]
	rand.New(rand.NewPCG(c.Seed, 1)).Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return rates
}

// schedule draws one tower's moments of change: a Poisson process that depends
// on the seed alone, and not on how fast anything answers.
type schedule struct {
	random *rand.Rand
	// perNano is the mean rate.
	perNano float64
	bursts  bool
	phase   int64
}

// after draws the moment that follows t, at pace times the usual rate.
func (s *schedule) after(t int64, pace float64) int64 {
	perNano := s.perNano * pace
	if perNano <= 0 {
		return never
	}
	if !s.bursts {
		return t + int64(s.random.ExpFloat64()/perNano)
	}
	// Draw at the burst rate, and thin the draws that fall between bursts.
	for {
		t += int64(s.random.ExpFloat64() * burstGain / burstFactor / perNano)
		if (t+s.phase)%burstPeriod < burstLength || s.random.IntN(burstFactor) == 0 {
			return t
		}
	}
}
