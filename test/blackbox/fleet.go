//go:build unix

package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"
)

const epsilon = int64(5 * time.Millisecond)

// The sizes of the families of towers. A crowd of over 64 in an `all` rule, like a
// group of over 16 in a `pairs` rule, is judged by other means than a few are.
const (
	sdkTowers   = 14 // the last is in no rule, and only relays
	httpTowers  = 6
	lateTowers  = 3
	crowdTowers = 70
	backTowers  = 4 // they end, and come back as new incarnations
	formTowers  = 10
	allTowers   = sdkTowers + httpTowers + lateTowers + crowdTowers + backTowers + formTowers
)

type rule struct {
	name, over, when string
	// listed is how the rules file names the group.
	listed []string
	// more has its other keys in that file.
	more []string
	// holds takes the channels in the order of the group. For a count or sum, which is partial, it takes any of them.
	holds   func(channels []int64) bool
	partial bool
	// lasts is its `for`.
	lasts int64
	// The third release refuses a modern rule.
	modern bool
	// A changing rule is worded anew in each version of the rules.
	changing bool
	// turn is how long a pair's saved events may lie unjudged, if they do not match.
	turn time.Duration
}

// predicate is a rule applied to a group.
type predicate struct {
	*rule
	group []string
}

func (p predicate) String() string { return predicateName(p.name, p.group) }

type fleet struct {
	towers     []*tower
	byName     map[string]*tower
	edges      [][]string
	rules      map[string]*rule
	predicates []predicate
	named      map[string]predicate
	// separations are the edges of a second topology, with their values.
	separations []string
	changes     []change
	answers     []answer
	backup      *backup
	// upgraded is when an earlier release stopped, if the run began on one, and rolled when a rolling upgrade ended.
	upgraded, rolled int64
	stalls           []span
	// progress has each violation that was dated later than all that were read before it.
	progress []*verdict
}

func newFleet() *fleet {
	f := &fleet{byName: map[string]*tower{}, rules: map[string]*rule{}, named: map[string]predicate{}}
	busy := func(t *tower, i int) { t.rate = *rate / float64(1+i) }
	early := f.addFamily("s", sdkTowers, busy)
	posting := f.addFamily("h", httpTowers, func(t *tower, i int) { busy(t, i); t.http = true })
	late := f.addFamily("l", lateTowers, func(t *tower, i int) { busy(t, 8+i); t.late = true })
	crowd := f.addFamily("c", crowdTowers, func(t *tower, _ int) { t.rate, t.channels, t.quiet = 5, 25, true })
	back := f.addFamily("b", backTowers, func(t *tower, _ int) { t.rate, t.channels, t.http, t.returns = 100, 3, true, true })
	for _, t := range slices.Concat(early, late, crowd) {
		t.peers = slices.Concat(early, late)
	}
	for _, t := range posting {
		t.peers = posting
	}
	// Both bad clocks run 40 ms ahead: one for 3 s in every 20, and one from before it is first measured.
	early[7].skewed = func(at int64) bool { return (at-began.UnixNano())/1e9%20 >= 17 }
	late[0].skewed = func(at int64) bool { return at < late[0].began+6e9 }

	f.addEdges(slices.Concat(early[:sdkTowers-1], posting, late[:2], back[:3]))
	f.addPairs("twins", slices.Concat(early[7:9], posting[4:], crowd[:13], back[1:]), late)
	f.addPairs("reworded", slices.Concat(early[9:11], posting[2:4], back[:1]), late).changing = true
	f.addAll("low", "p.channel < 3", []*tower{early[2], early[4], early[6]}, func(c []int64) bool { return slices.Max(c) < 3 })
	f.addAll("back", "p.channel != 0", []*tower{back[0], back[3], early[5]}, func(c []int64) bool { return !slices.Contains(c, 0) })
	f.addAll("reworded-all", "p.channel > 1", []*tower{back[1], early[9], early[10]}, func(c []int64) bool { return slices.Min(c) > 1 }).changing = true
	f.addAll("fast", "p.channel < 4", []*tower{early[7], early[11], back[2]}, func(c []int64) bool { return slices.Max(c) < 4 })
	f.addAll("crowd", "p.channel != 0", crowd, func(c []int64) bool { return !slices.Contains(c, 0) })
	f.addForms(early[7], back[0])
	return f
}

func (f *fleet) addPredicate(r *rule, group ...string) {
	p := predicate{r, group}
	f.predicates, f.named[p.String()] = append(f.predicates, p), p
}

// usualChannels is how many channels a tower moves among, unless its family says otherwise.
const usualChannels = 6

func (f *fleet) addFamily(prefix string, size int, shape func(t *tower, i int)) []*tower {
	for i := range size {
		t := &tower{index: len(f.towers), name: fmt.Sprint(prefix, "-", i), channels: usualChannels, mail: make(chan any, 64)}
		t.offset = random(1000+t.index).Int64N(3e6) - 1.5e6
		shape(t, i)
		f.towers, f.byName[t.name] = append(f.towers, t), t
	}
	return f.towers[len(f.towers)-size:]
}

func names(towers []*tower) (list []string) {
	for _, t := range towers {
		list = append(list, t.name)
	}
	return list
}

func equal(channels []int64) bool { return channels[0] == channels[1] }

// addEdges joins the towers in a chain, to the first as a hub, and at random.
func (f *fleet) addEdges(towers []*tower) {
	r := &rule{name: "same", over: "neighbours", when: "a.channel == b.channel", holds: equal}
	f.rules[r.name] = r
	rng := random(1)
	for i, a := range towers {
		for j, b := range towers[:i] {
			if j == 0 || j == i-1 || rng.IntN(8) == 0 {
				f.edges = append(f.edges, []string{b.name, a.name})
				f.addPredicate(r, b.name, a.name)
			}
		}
	}
}

// largeGroup is the size above which a group's quiet pairs are judged once a second.
const largeGroup = 16

// addPairs watches every two towers. Only a pattern names the late ones.
func (f *fleet) addPairs(name string, named, late []*tower) *rule {
	r := &rule{name: name, over: "pairs", when: "a.channel == b.channel", listed: names(named), holds: equal}
	if late != nil {
		r.listed = append(r.listed, "l-*")
	}
	f.rules[r.name] = r
	group := names(slices.Concat(named, late))
	if len(group) > largeGroup {
		r.turn = time.Second
	}
	for i, a := range group {
		for _, b := range group[:i] {
			f.addPredicate(r, b, a)
		}
	}
	return r
}

func (f *fleet) addAll(name, when string, towers []*tower, holds func([]int64) bool) *rule {
	r := &rule{name: name, over: "all", when: when, listed: names(towers), holds: holds}
	f.rules[name] = r
	f.addPredicate(r, r.listed...)
	return r
}

func (f *fleet) rulesFile(version int, modern bool) []byte {
	edges, _ := json.Marshal(f.edges)
	text := fmt.Appendf(nil, "epsilon: 5ms\nmax_silence: %s\ntopology: %s\n", *silence, edges)
	if modern {
		text = fmt.Appendf(text, "topologies: {radio: %s}\n", list(f.separations))
	}
	text = append(text, "rules:\n"...)
	for _, name := range slices.Sorted(maps.Keys(f.rules)) {
		r := f.rules[name]
		if r.modern && !modern {
			continue
		}
		when := r.when
		if r.changing {
			when += fmt.Sprintf(" && %c.channel != %d", when[0], 100+version)
		}
		text = fmt.Appendf(text, "  - name: %s\n    over: %s\n    when: %s\n", r.name, r.over, when)
		if r.listed != nil {
			text = fmt.Appendf(text, "    processes: %s\n", list(r.listed))
		}
		for _, line := range r.more {
			text = fmt.Appendf(text, "    %s\n", line)
		}
	}
	return text
}

// badClocks returns those of the named towers whose clocks are sometimes beyond epsilon.
func (f *fleet) badClocks(group []string) (bad []*tower) {
	for _, name := range group {
		if t := f.byName[name]; t.skewed != nil {
			bad = append(bad, t)
		}
	}
	return bad
}
