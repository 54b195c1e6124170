package placement

import (
	"hash/fnv"
	"math"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Split moves some of a shard's processes to a new shard.
type Split struct {
	Parent int `json:"parent"`
	// Share is the part that moves. A hash picks which names do, but for those in Except, which
	// keeps neighbours together.
	Share  float64         `json:"share"`
	Except map[string]bool `json:"except,omitempty"`
	// Hubs is set when a lone shard splits, since its plan had no need of them.
	Hubs map[string]bool `json:"hubs,omitempty"`
}

func (s *Split) moves(process string, child int) bool {
	return s.picks(process, child) != s.Except[process]
}

func (s *Split) picks(process string, child int) bool {
	h := fnv.New64a()
	_, _ = h.Write([]byte(process)) // It takes any write.
	x := (h.Sum64() + uint64(child)) * 0x9e3779b97f4a7c15
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return float64(x>>32) < s.Share*(1<<32)
}

func (p *Plan) founders() int { return p.Shards - len(p.Splits) }

// parent takes a shard that the plan has yet to hear of for a child of shard 0.
func (p *Plan) parent(child int) int {
	if child >= p.Shards {
		return 0
	}
	return p.Splits[child-p.founders()].Parent
}

// With returns the plan that has exactly the given splits.
func (p *Plan) With(splits []*Split) *Plan {
	next := *p
	next.Shards, next.Splits = p.founders()+len(splits), splits
	if len(splits) > 0 {
		next.Version = splitVersion
	}
	if len(splits) > 0 && p.founders() == 1 {
		next.Hubs = splits[0].Hubs
	}
	return &next
}

// Sizes returns each shard's share of the processes.
func (p *Plan) Sizes() []float64 {
	sizes := slices.Repeat([]float64{1 / float64(p.founders())}, p.founders())
	for _, s := range p.Splits {
		sizes = append(sizes, sizes[s.Parent]*s.Share)
		sizes[s.Parent] *= 1 - s.Share
	}
	return sizes
}

// Target returns the count to split towards so as to have at least the given one, or 0 if there is no
// need. Splits give equal shards only for a multiple of today's, which is worth up to twice as many.
func (r *Roster) Target(least int) int {
	if r.Fixed || least <= len(r.Shards) {
		return 0
	}
	for count := least; count <= min(2*least, MaxShards); count += least {
		if count%len(r.Shards) == 0 {
			return count
		}
	}
	return least
}

// Grow returns the next step towards the wanted number of shards, or r if none is due. Shards
// that come out unequal are then dealt so that no node has only large ones.
func (r *Roster) Grow(l *Layout, room Room) *Roster {
	if r.Wanted == 0 || r.underWay() > 0 {
		return r
	}
	if r.Wanted > len(r.Shards) {
		return r.Divide(l.NextSplit(r.Wanted))
	}
	if next := r.Balance(l.Sizes(), room); next != r {
		return next
	}
	return r.Grown()
}

// Grown ends the growth.
func (r *Roster) Grown() *Roster {
	next := r.next()
	next.Wanted = 0
	return next
}

// NextSplit takes the largest shard a step towards a plan with the given number of equal ones.
func (l *Layout) NextSplit(wanted int) *Split {
	// Of equals it takes the last, which spares the control shard.
	sizes, parent := l.Sizes(), 0
	for shard, size := range sizes {
		if size > sizes[parent]*0.999 {
			parent = shard
		}
	}
	parts := max(2, math.Round(sizes[parent]*float64(wanted)))
	return l.Cut(parent, math.Floor(parts/2)/parts)
}

// Cut divides a shard's processes along a short border.
func (l *Layout) Cut(parent int, share float64) *Split {
	s, hubs := &Split{Parent: parent, Share: share, Except: map[string]bool{}}, l.Hubs
	if l.Shards == 1 {
		_, s.Hubs = partitionAroundHubs(l.set.AllEdges(), 1)
		hubs = s.Hubs
	}
	g := newGraph(slices.DeleteFunc(ties(l.set), func(e [2]string) bool {
		return hubs[e[0]] || hubs[e[1]] || l.Home(e[0]) != parent || l.Home(e[1]) != parent
	}))
	line, cut := g.divide(g.vertices(), 1-share)
	for i, v := range line {
		if name := g.names[v]; s.picks(name, l.Shards) != (i >= cut) {
			s.Except[name] = true
		}
	}
	return s
}

// ties lists the edges, and a chain through each group's members that have none.
func ties(set *rules.Set) [][2]string {
	edges, placed := slices.Clone(set.AllEdges()), map[string]bool{}
	for _, edge := range edges {
		placed[edge[0]], placed[edge[1]] = true, true
	}
	for _, rule := range set.Rules {
		for i, process := range rule.Processes {
			if i > 0 && !placed[process] {
				edges = append(edges, [2]string{rule.Processes[i-1], process})
			}
			placed[process] = true
		}
	}
	return edges
}

// Splits lists those that have made shards, oldest first.
func (r *Roster) Splits() (splits []*Split) {
	for _, seats := range r.Shards {
		if seats.Split != nil {
			splits = append(splits, seats.Split)
		}
	}
	return splits
}

// Lineage lists a shard and then those that it came from.
func (r *Roster) Lineage(shard int) []int {
	if s := r.Shards[shard].Split; s != nil {
		return append([]int{shard}, r.Lineage(s.Parent)...)
	}
	return []int{shard}
}

// Born counts the shards that are not young. Only the last can be.
func (r *Roster) Born() int {
	if r.Shards[len(r.Shards)-1].Young {
		return len(r.Shards) - 1
	}
	return len(r.Shards)
}

// Stored counts the replicas that take room on a member's disk. One that is only passing
// through after a split shares its files with its parent.
func (r *Roster) Stored(id uint64) int {
	last := r.Shards[len(r.Shards)-1]
	passing := last.Young && slices.Contains(last.Holders, id) || last.Split != nil && slices.Contains(last.Leaving, id)
	if passing && slices.Contains(r.Shards[last.Split.Parent].All(), id) {
		return r.Held(id) - 1
	}
	return r.Held(id)
}

// Nodes counts the members that are not draining.
func (r *Roster) Nodes() int { return len(r.staying()) }

// Divide begins a split, which it may only while no shard is moving or young. The new
// shard starts on its parent's nodes.
func (r *Roster) Divide(s *Split) *Roster {
	next := r.next()
	next.Shards = append(next.Shards, Seats{Holders: r.Shards[s.Parent].Holders, Split: s, Young: true})
	return next
}

// Bear ends a split, given the parent's last verdict before it, and evens out the shards among the members that are not down.
// One that is down has not forked, and never will if it returns with an earlier release. So its seat in the child goes to another that has room.
func (r *Roster) Bear(after uint64, room Room, down ...uint64) *Roster {
	next := r.next()
	shard := r.Born()
	child := &next.Shards[shard]
	child.Young, child.After = false, after
	for _, absent := range down {
		takers := slices.DeleteFunc(outside(next.staying(), slices.Concat(down, child.Holders)), func(id uint64) bool {
			return !room.takes(shardsOn(next.holders(), id), shard)
		})
		if slices.Contains(child.Holders, absent) && len(takers) > 0 {
			*child = child.exchange(absent, slices.MinFunc(takers, func(a, b uint64) int { return next.Held(a) - next.Held(b) }))
		}
	}
	next.even(room, down...)
	return next
}

// Parting describes a parent that was restored from before a split, as it parts from the child again.
type Parting struct {
	Child int
	// Common is the last verdict that the two share, and Last the parent's newest.
	Common, Last uint64
	// Founders is set if no copy of the child is left, to the nodes on which it starts afresh.
	Founders []uint64
	// Wide and Rejudged are as in Seats.
	Wide     []string
	Rejudged bool
}

// Narrow says, for each name of a rule, whether any version of it was over two processes.
type Narrow map[string]bool

// Add takes in a version.
func (narrow Narrow) Add(set *rules.Set) {
	for _, rule := range set.Rules {
		narrow[rule.Name] = narrow[rule.Name] || rule.Over != rules.All
	}
}

// WideRules lists the names that only `all` rules have had. Verdicts do not tell the kind of their rule,
// so a name that has had both kinds is left out: its copies may then repeat, but no pair's verdict is lost.
func (narrow Narrow) WideRules() (names []string) {
	for name, is := range narrow {
		if !is {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// Regate records a parting. It returns r if that changes nothing.
func (r *Roster) Regate(p Parting) *Roster {
	next := r.next()
	was, child := r.Shards[p.Child], &next.Shards[p.Child]
	child.After = max(child.After, p.Common)
	child.Lost, child.Redone, child.Wide, child.Rejudged = child.After-p.Common, p.Last-p.Common, p.Wide, p.Rejudged
	if len(p.Founders) > 0 {
		child.Holders, child.Coming, child.Leaving = p.Founders, nil, nil
		*child = child.give(was.Holders)
	}
	if child.Gate() == was.Gate() && child.Redone == was.Redone && child.Rejudged == was.Rejudged && slices.Equal(child.Wide, was.Wide) &&
		slices.Equal(child.Coming, was.Coming) && slices.Equal(child.Leaving, was.Leaving) {
		return r
	}
	return next
}

// Regated reports whether any shard has verdicts that Shows denies.
func (r *Roster) Regated() bool {
	return slices.ContainsFunc(r.Shards, func(s Seats) bool { return s.Lost+s.Redone > 0 })
}

// Shows reports whether readers get a shard's verdict. Past the gate, both a restored parent and its child may have verdicts
// on the other's predicates, and each predicate's count in only one of them. The answer must never change, so it does not
// depend on the current rules, and a later split only lengthens the lineage of a pair.
func (r *Roster) Shows(plan *Plan, shard int, ordinal uint64, rule string, processes []string) bool {
	if verdict.IsLost(rule, processes) {
		return true
	}
	rule, _, late := strings.Cut(rule, "/via/")
	var lineage []int
	if len(processes) == 2 {
		lineage = r.Lineage(plan.ownerOf(processes[0], processes[1]))
	}
	wide := func(s Seats) bool {
		_, found := slices.BinarySearch(s.Wide, rule)
		return found
	}
	at := slices.Index(lineage, shard)
	if own := r.Shards[shard]; ordinal <= own.After && (at < 0 || wide(own)) {
		return false
	}
	return !slices.ContainsFunc(lineage[:max(at, 0)], func(heir int) bool {
		s := r.Shards[heir]
		return s.Gate() < ordinal && ordinal <= s.Gate()+s.Redone && !wide(s) && (!late || !s.Rejudged)
	})
}

// Brief returns the roster without its lists of processes, and its history.
func (r *Roster) Brief() *Roster {
	brief := *r
	brief.Shards, brief.Orders, brief.Leaps = slices.Clone(r.Shards), nil, nil
	for shard, seats := range r.Shards {
		if s := seats.Split; s != nil {
			brief.Shards[shard].Split = &Split{Parent: s.Parent, Share: s.Share}
		}
	}
	return &brief
}
