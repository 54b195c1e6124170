package placement

import (
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// Layout is a plan applied to one version of the rules. A predicate's owner
// depends only on the plan, so no rule change moves it. A split moves only the parent's.
type Layout struct {
	*Plan
	// Version is that of the rules, if its maker says so.
	Version uint64
	set     *rules.Set
	// wide holds the owner of each `all` rule.
	wide map[string]int
	borders
	// groupHomes lists, for each rule with a group, the shards that may hold members.
	groupHomes map[string][]int
	// InForce is the layout of the rules that apply while these are pending, or nil. Shards copy for both.
	InForce *Layout
}

// borders says which processes are copied for edges and hubs. It never changes.
type borders struct {
	// acrossEdges lists the shards that own an edge of a process from elsewhere, or a pair of a hub.
	acrossEdges map[string][]int
	// edgeSources lists, for each of those shards, the homes of such processes.
	edgeSources map[int][]int
}

// NewLayout works out who owns what under the rules.
func NewLayout(plan *Plan, set *rules.Set) *Layout {
	l := &Layout{Plan: plan, set: set, wide: map[string]int{}, groupHomes: map[string][]int{}}
	if plan.Shards == 1 {
		return l
	}
	for _, rule := range set.Rules {
		if rule.Over == rules.All {
			l.wide[rule.Name] = plan.find(plan.Wide, rule.Name)
		}
		if rule.Over != rules.Neighbours {
			l.groupHomes[rule.Name] = plan.homesOf(&rule)
		}
	}
	l.borders = bordersOnce(plan, set, l.findBorders)
	return l
}

func (l *Layout) findBorders() borders {
	found := borders{map[string][]int{}, map[int][]int{}}
	for _, rule := range l.set.Rules {
		for hub := range l.Hubs {
			if rule.Over == rules.Pairs && rule.Includes(hub) {
				found.copyTo(hub, l.Home(hub), l.groupHomes[rule.Name]...)
			}
		}
	}
	if !slices.ContainsFunc(l.set.Rules, func(r rules.Rule) bool { return r.Over == rules.Neighbours }) {
		return found
	}
	for _, edge := range l.set.AllEdges() {
		switch a, b := l.Home(edge[0]), l.Home(edge[1]); {
		case a == b:
		case l.edgeOwner(edge[0], edge[1], a, b) == a:
			found.copyTo(edge[1], b, a)
		default:
			found.copyTo(edge[0], a, b)
		}
	}
	return found
}

func (b borders) copyTo(process string, home int, shards ...int) {
	for _, shard := range shards {
		if known := b.acrossEdges[process]; shard != home && !slices.Contains(known, shard) {
			b.acrossEdges[process], b.edgeSources[shard] = append(known, shard), with(b.edgeSources[shard], home)
		}
	}
}

func (p *Plan) homesOf(rule *rules.Rule) (homes []int) {
	for _, process := range rule.Processes {
		homes = with(homes, p.Home(process))
	}
	if len(rule.Patterns) > 0 {
		for shard := range p.Shards {
			homes = with(homes, shard)
		}
	}
	return homes
}

func with(shards []int, shard int) []int {
	if slices.Contains(shards, shard) {
		return shards
	}
	return append(shards, shard)
}

// pairOwner gives all the pairs between two shards to one of them, so that
// events cross each border one way. The parity shares the borders out evenly.
func pairOwner(a, b int) int {
	if (a+b)%2 == 0 {
		return min(a, b)
	}
	return max(a, b)
}

// borderOwner is pairOwner as of when the two shards parted, so that a later split of
// either leaves its pairs with the halves of their owner.
func (p *Plan) borderOwner(a, b int) int {
	if a == b {
		return a
	}
	x, y := a, b
	for max(x, y) >= p.founders() && p.parent(max(x, y)) != min(x, y) {
		if x > y {
			x = p.parent(x)
		} else {
			y = p.parent(y)
		}
	}
	if pairOwner(x, y) == x {
		return a
	}
	return b
}

func (p *Plan) ownerOf(a, b string) int { return p.edgeOwner(a, b, p.Home(a), p.Home(b)) }

// edgeOwner gives a hub's edges to its neighbours' shards. Each of those then copies
// one process, and the hub's own shard neither copies nor judges hundreds.
func (p *Plan) edgeOwner(a, b string, homeOfA, homeOfB int) int {
	switch {
	case p.Hubs[a] == p.Hubs[b]:
		return p.borderOwner(homeOfA, homeOfB)
	case p.Hubs[a]:
		return homeOfB
	default:
		return homeOfA
	}
}

// MayPair reports whether a shard would own any pair of one of its own processes with one from elsewhere.
func (p *Plan) MayPair(shard int, process string) bool {
	return p.Hubs[process] || p.OwnsBorder(shard, p.Home(process))
}

// OwnsBorder reports whether a shard decides the pairs between its processes and another's.
func (p *Plan) OwnsBorder(shard, other int) bool { return p.borderOwner(other, shard) == shard }

// Open reports whether a process that no rule names can bring new predicates.
func (l *Layout) Open() bool {
	return slices.ContainsFunc(l.set.Rules, func(r rules.Rule) bool { return len(r.Patterns) > 0 }) || l.InForce != nil && l.InForce.Open()
}

// Owner returns the shard that decides a predicate.
func (l *Layout) Owner(rule string, processes []string) int {
	if shard, ok := l.wide[rule]; ok {
		return shard
	}
	if len(processes) != 2 {
		// It is of an `all` rule that these rules lack, which may still be in force or have late members.
		return l.find(l.Wide, rule)
	}
	return l.ownerOf(processes[0], processes[1])
}

// Sources lists the other shards from which a shard may need copies.
func (l *Layout) Sources(shard int) (sources []int) {
	if l.InForce != nil {
		sources = l.InForce.Sources(shard)
	}
	for _, home := range l.edgeSources[shard] {
		sources = with(sources, home)
	}
	for rule, homes := range l.groupHomes {
		for _, home := range homes {
			if home != shard && l.gathers(rule, shard, home) {
				sources = with(sources, home)
			}
		}
	}
	return sources
}

// Gathers reports whether a shard decides some of a group rule's predicates
// over members that live in home.
func (l *Layout) Gathers(rule string, shard, home int) bool {
	return l.gathers(rule, shard, home) || l.InForce != nil && l.InForce.Gathers(rule, shard, home)
}

func (l *Layout) gathers(rule string, shard, home int) bool {
	if owner, wide := l.wide[rule]; wide {
		return owner == shard
	}
	return l.OwnsBorder(shard, home) && slices.Contains(l.groupHomes[rule], shard)
}

// Copies reports whether a shard's predicates need a copy of the events of a
// process whose home is elsewhere.
func (l *Layout) Copies(shard int, process string) bool {
	home := l.Home(process)
	if home == shard {
		return false
	}
	if slices.Contains(l.acrossEdges[process], shard) {
		return true
	}
	for i := range l.set.Rules {
		if rule := &l.set.Rules[i]; l.gathers(rule.Name, shard, home) && rule.Includes(process) {
			return true
		}
	}
	return l.InForce != nil && l.InForce.Copies(shard, process)
}
