package pairs_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// drawEdges returns a version with some of the pairs as a topology.
func (c *crowd) drawEdges() (source string, v version) {
	all := c.pairs()
	some := slices.DeleteFunc(slices.Clone(all), func([2]*process) bool { return c.random.IntN(2) == 0 })
	if len(some) == 0 {
		some = all
	}
	v.has = map[[2]*process]bool{}
	for _, pair := range some {
		v.has[pair] = true
	}
	return c.rulesOfEdges(some), v
}

// drawMembers returns a version with some of the processes as a listed group.
func (c *crowd) drawMembers() (source string, v version) {
	some := slices.DeleteFunc(slices.Clone(c.processes), func(*process) bool { return c.random.IntN(3) == 0 })
	if len(some) < 2 {
		some = c.processes
	}
	part := crowd{form: c.form, listed: true, processes: some}
	v.has = map[[2]*process]bool{}
	for _, pair := range part.pairs() {
		v.has[pair] = true
	}
	return part.rules(), v
}

func TestPairsThatRulesAddAndDropAgreeWithTrueTime(t *testing.T) {
	forCrowds(t, func(t *testing.T, c *crowd) {
		c.sided = false
		most, isGroup := pick(c.random, 1, 64), c.random.IntN(2) == 0
		draw := c.drawEdges
		if isGroup {
			draw = c.drawMembers
		}
		source, first := draw()
		first.from = t0 - length
		c.versions = []version{first}
		c.meddle = func(r *coretest.Rig, _ int) {
			if c.random.IntN(len(c.arrivals)) >= 5 {
				return
			}
			source, v := draw()
			v.from = r.SetRules(source, t0+c.random.Int64N(length))
			c.versions = append(slices.DeleteFunc(c.versions, func(o version) bool { return o.from >= v.from }), v)
		}
		verdicts, _ := c.judge(t, source, core.Config{LargeGroup: most}, len(c.arrivals)/5+1)
		c.expectRight(t, fmt.Sprintf("group %t, large over %d", isGroup, most), verdicts, isGroup && most == 1, true)
	})
}

// half owns the pairs whose numbers have an even or an odd sum.
func half(shard int) core.Ownership {
	place := func(process string) int32 { return int32(process[len(process)-1] % 2) }
	return core.Ownership{Shard: shard, Places: 2, Place: place, Owns: func(_ string, processes []string) bool {
		return int(place(processes[0])+place(processes[1]))%2 == shard
	}}
}

func TestTheHalvesOfADividedRuleAgreeWithTrueTime(t *testing.T) {
	forCrowds(t, func(t *testing.T, c *crowd) {
		source, most, byName := c.rules(), pick(c.random, 1, 64), c.listed
		if c.random.IntN(3) == 0 {
			c.sided, byName = false, true
			source = c.graphRules()
		}
		var all []verdict.Verdict
		for shard := range 2 {
			c.meddle = func(r *coretest.Rig, frame int) {
				if frame != len(c.arrivals)/2 {
					return
				}
				r.Config.Ownership = half(shard)
				r.Divide(r.Config.Ownership)
				r.Restore()
				if shard > 0 {
					r.Verdicts = nil
				}
			}
			verdicts, _ := c.judge(t, source, core.Config{LargeGroup: most}, 0)
			all = append(all, verdicts...)
		}
		// Each half has its own name for a member's troubles.
		all = slices.DeleteFunc(all, func(v verdict.Verdict) bool { return strings.HasPrefix(v.Rule, verdict.MemberRule("rule", 1)) })
		c.expectRight(t, fmt.Sprint("large over ", most), all, most == 1, byName)
	})
}
