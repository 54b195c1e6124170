package bench

import (
	"fmt"
	"math"
)

// count is a rule that is violated while too many towers are on the lowest channels.
type count struct {
	// lowest has what each of those channels adds to the total.
	lowest []int
	// terms spells the rule, given the least total that violates it.
	terms func(need int) string
}

var atLeast = count{[]int{1}, func(need int) string { return fmt.Sprintf("at_least: %d, when: p.channel == 0", need) }}

var sum = count{[]int{2, 1}, func(need int) string {
	return fmt.Sprintf("sum: 2 - p.channel, above: %d, when: p.channel < 2", need-1)
}}

func (p *plan) weights() []int {
	weights := make([]int, p.load.Channels)
	copy(weights, p.rule.count.lowest)
	return weights
}

// need is so far above the mean total that violations are rare, and yet come many times a second.
func (p *plan) need() int {
	const deviations = 3.2
	var mean, square float64
	for _, weight := range p.weights() {
		mean, square = mean+float64(weight)/float64(p.load.Channels), square+float64(weight*weight)/float64(p.load.Channels)
	}
	towers := float64(len(p.load.Graph.Names))
	// Neighbours avoid each other's channels, so in a small fleet few can share one.
	most := math.Ceil(towers/4) * float64(p.rule.count.lowest[0])
	return int(min(math.Round(towers*mean+deviations*math.Sqrt(towers*(square-mean*mean))), most))
}
