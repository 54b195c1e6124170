//go:build experiment

// Command sharded-counts weighs what shards would have to send to the owner of a rule over all their
// processes, and checks each way against true time. See journal/decisions/sharding-a-count.md.
//
//	go run -tags experiment ./experiments/sharded-counts
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	members, shards = 4800, 9
	// A shard sends one bound for each slot, and a frame has a member's events of one flush.
	slot, flush = 100 * time.Microsecond, 10 * time.Millisecond
	length      = 2 * time.Second
)

// load is a rule that is violated while the members' weights add up to need, and how those change.
type load struct {
	name   string
	rate   float64
	weight func(*rand.Rand) int
	need   int
}

func oneIn(n int) func(*rand.Rand) int {
	return func(r *rand.Rand) int { return max(1-r.IntN(n), 0) }
}

// above returns a total that is so many deviations above the mean, given one member's mean and variance.
func above(mean, variance, deviations float64) int {
	return int(math.Round(members*mean + deviations*math.Sqrt(members*variance)))
}

func loads() []load {
	const p, mean, variance = 1.0 / 512, 49.5, 833.25
	share := func(r *rand.Rand) int { return r.IntN(100) }
	return []load{
		{"all, far from holding", 500, func(r *rand.Rand) int { return 1 - oneIn(8)(r) }, members},
		{"count, near", 500, oneIn(512), above(p, p, 3.2)},
		{"count, 5 times the mean", 500, oneIn(512), 5 * above(p, p, 0)},
		{"count, near, slow", 5, oneIn(512), above(p, p, 1.5)},
		{"sum, near", 500, share, above(mean, variance, 3.2)},
		{"sum, 1.5 times the mean", 500, share, 3 * above(mean, variance, 0) / 2},
		{"sum, near, slow", 5, share, above(mean, variance, 1.5)},
	}
}

// spell is one state of a member, in true time. Its labels are later by the member's shift.
type spell struct {
	start, end time.Duration
	weight     int
}

type member struct {
	shift  time.Duration
	spells []spell
}

// play draws the members, whose labels differ by at most the reach.
func play(l load, reach time.Duration, r *rand.Rand) []member {
	all := make([]member, members)
	for i := range all {
		m := &all[i]
		m.shift = time.Duration(r.Int64N(int64(reach) + 1))
		for at := time.Duration(0); at < length; {
			end := min(at+1+time.Duration(r.ExpFloat64()/l.rate*1e9), length)
			m.spells, at = append(m.spells, spell{at, end, l.weight(r)}), end
		}
	}
	return all
}

// slotsOf returns the slots in which a spell may count. A violation at true time t shows at the label t+reach.
func (m *member) slotsOf(s spell, reach time.Duration) (first, end int) {
	return int((s.start + m.shift) / slot), int((s.end+m.shift+reach)/slot) + 1
}

// bound is a shard's side: for each slot, the sum of each member's heaviest spell within the reach.
func bound(own []member, reach time.Duration) []int {
	slots := int((length+2*reach)/slot) + 1
	total, most := make([]int, slots), make([]int, slots)
	for _, m := range own {
		clear(most)
		for _, s := range m.spells {
			for i, end := m.slotsOf(s, reach); i < end && s.weight > 0; i++ {
				most[i] = max(most[i], s.weight)
			}
		}
		for i, weight := range most {
			total[i] += weight
		}
	}
	return total
}

// gather is the owner's side. It returns the slots that the bounds do not rule out, and the bytes that those took.
func gather(all []member, reach time.Duration, need int) (suspect []bool, sent int) {
	var total []int
	for own := range slices.Chunk(all, (members+shards-1)/shards) {
		part, last := bound(own, reach), 0
		total = append(total, make([]int, len(part)-len(total))...)
		for i, weight := range part {
			total[i], sent, last = total[i]+weight, sent+len(binary.AppendVarint(nil, int64(weight-last))), weight
		}
	}
	for _, weight := range total {
		suspect = append(suspect, weight >= need)
	}
	return suspect, sent
}

// fetch returns the spells that add to the total in a suspect slot.
func fetch(all []member, reach time.Duration, suspect []bool) (spells []spell) {
	for _, m := range all {
		for _, s := range m.spells {
			if first, end := m.slotsOf(s, reach); s.weight > 0 && slices.Contains(suspect[first:end], true) {
				spells = append(spells, s)
			}
		}
	}
	return spells
}

// violations returns each true time at which the total reaches the need, and then that at which it falls below.
func violations(spells []spell, need int) (edges []time.Duration) {
	type step struct {
		at time.Duration
		by int
	}
	var steps []step
	for _, s := range spells {
		if s.weight > 0 {
			steps = append(steps, step{s.start, s.weight}, step{s.end, -s.weight})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return int(a.at - b.at) })
	total := 0
	for i, s := range steps {
		total += s.by
		if settled := i+1 == len(steps) || steps[i+1].at > s.at; settled && total >= need != (len(edges)%2 == 1) {
			edges = append(edges, s.at)
		}
	}
	return edges
}

func percent(part, whole int) string { return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole)) }

// flushesWith counts the flushes that have a suspect slot, and all.
func flushesWith(suspect []bool) (with, all int) {
	for slots := range slices.Chunk(suspect[:length/slot], int(flush/slot)) {
		if all++; slices.Contains(slots, true) {
			with++
		}
	}
	return with, all
}

func main() {
	seed := flag.Uint64("seed", 1, "")
	flag.Parse()
	fmt.Println("| Rule | Reach | True violations | Bounds, kB/s | Flushes not ruled out | Spells fetched | Spells that weigh |\n|---|---|---|---|---|---|---|")
	for _, l := range loads() {
		for _, reach := range []time.Duration{250 * time.Microsecond, 4 * time.Millisecond, 10 * time.Millisecond} {
			all := play(l, reach, rand.New(rand.NewPCG(*seed, 0)))
			var spells []spell
			for _, m := range all {
				spells = append(spells, m.spells...)
			}
			suspect, sent := gather(all, reach, l.need)
			fetched, truth := fetch(all, reach, suspect), violations(spells, l.need)
			if !slices.Equal(violations(fetched, l.need), truth) {
				log.Fatalf("%s, with a reach of %v: the fetched spells give other violations", l.name, reach)
			}
			count := len(spells)
			weighing := len(slices.DeleteFunc(spells, func(s spell) bool { return s.weight == 0 }))
			with, flushes := flushesWith(suspect)
			fmt.Printf("| %s | %v | %d | %.0f | %s | %s | %s |\n", l.name, reach, len(truth)/2, float64(sent)/1e3/length.Seconds(),
				percent(with, flushes), percent(len(fetched), count), percent(weighing, count))
		}
	}
}
