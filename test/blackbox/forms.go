//go:build unix

package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// lasting is the `for` of the rules that have one. It spans a few of their towers' changes.
const lasting = 60 * time.Millisecond

// addForms adds a rule of each form that the third release lacked, over towers of their own.
// One count also has a bad clock and a tower that comes and goes.
func (f *fleet) addForms(skewed, returning *tower) {
	towers := f.addFamily("n", formTowers, func(t *tower, i int) {
		t.rate, t.http, t.modern = 30, i >= 4, true
		t.lists = t.http || sdkHasLists
	})
	measured, posting := towers[:4], towers[4:]
	for _, t := range towers {
		t.peers = measured
		if t.http {
			t.peers = posting
		}
	}
	exact := slices.DeleteFunc(slices.Clone(posting), (*tower).unbounded)

	f.addSeparations(towers)
	f.addSides(towers[2:5], towers[5:8])
	shared := f.addPairs("shared-key", slices.DeleteFunc(slices.Clone(towers[2:7]), func(t *tower) bool { return !t.lists }), nil)
	shared.when, shared.modern = "sets.intersects(a.keys, b.keys)", true
	shared.holds = func(c []int64) bool { return distance(c) <= 1 }

	f.addCount("three-of", towers)
	f.addCount("three-in-doubt", slices.Concat(exact, []*tower{measured[0], skewed, returning}))
	total := f.addAll("total", "p.channel > 3", slices.Concat(measured[:2], posting), func(channels []int64) bool {
		sum := int64(0)
		for _, c := range channels {
			if c > 3 {
				sum += c
			}
		}
		return sum > 13
	})
	total.more, total.partial, total.modern = []string{"sum: p.channel", "above: 13"}, true, true

	high := func(c []int64) bool { return slices.Min(c) > 0 }
	near := f.addPairs("near-for", slices.Concat(measured[:2], posting[:4]), nil)
	near.when, near.holds = "math.abs(a.channel - b.channel) < 3", func(c []int64) bool { return distance(c) < 3 }
	for _, r := range []*rule{near, f.addAll("all-for", "p.channel > 0", exact, high), f.addCount("three-for", towers)} {
		r.more, r.lasts, r.modern = append(r.more, fmt.Sprint("for: ", lasting)), int64(lasting), true
	}
}

func distance(channels []int64) int64 { return slices.Max(channels) - slices.Min(channels) }

// keys is the list in a tower's state. Two towers share a key if their channels are
// at most one apart. The rest is the tower's own, and long enough to be stored as a difference.
func (t *tower) keys(channel int64) []int64 {
	if !t.lists || channel == noState {
		return nil
	}
	keys := []int64{channel, channel + 1}
	for i := range int64(100) {
		keys = append(keys, 1000*int64(t.index)+channel+i)
	}
	return keys
}

// addSeparations joins the towers in a chain with a value on each edge, and watches those two hops apart too.
func (f *fleet) addSeparations(towers []*tower) {
	near := &rule{name: "too-close", over: "neighbours", when: "math.abs(a.channel - b.channel) < edge.separation", more: []string{"topology: radio"}, modern: true}
	hops := &rule{name: "two-hops", over: "neighbours", when: "a.channel == b.channel", more: []string{"topology: radio", "hops: 2"}, holds: equal, modern: true}
	f.rules[near.name], f.rules[hops.name] = near, hops
	for i := 1; i < len(towers); i++ {
		edge, separation, onEdge := names(towers[i-1:i+1]), int64(1+i%3), *near
		onEdge.holds = func(c []int64) bool { return distance(c) < separation }
		f.separations = append(f.separations, fmt.Sprintf("[%s, %s, {separation: %d}]", edge[0], edge[1], separation))
		f.addPredicate(&onEdge, edge...)
		if i > 1 {
			f.addPredicate(hops, towers[i-2].name, towers[i].name)
		}
	}
}

// addSides adds a rule that holds only one way round.
func (f *fleet) addSides(a, b []*tower) {
	r := &rule{name: "one-way", over: "pairs", when: "a.channel == 0 && b.channel > 3", modern: true}
	r.more = []string{"a: " + list(names(a)), "b: " + list(names(b))}
	r.holds = func(c []int64) bool { return c[0] == 0 && c[1] > 3 }
	f.rules[r.name] = r
	for _, x := range a {
		for _, y := range b {
			f.addPredicate(r, x.name, y.name)
		}
	}
}

func (f *fleet) addCount(name string, towers []*tower) *rule {
	r := f.addAll(name, "p.channel < 2", towers, func(c []int64) bool {
		return len(c) >= 3 && slices.Sorted(slices.Values(c))[2] < 2
	})
	r.more, r.partial, r.modern = []string{"at_least: 3"}, true, true
	return r
}

func list(items []string) string { return "[" + strings.Join(items, ", ") + "]" }
