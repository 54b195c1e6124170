package alert

import (
	"maps"
	"slices"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/topology"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// scope says which subjects are watched by any of some versions of the rules. While
// the rules are not known it is empty, and has everything.
type scope []*version

// version is one version of the rules, indexed.
type version struct {
	set   *rules.Set
	named map[string]*rules.Rule
	// edges has those of each rule over neighbours, by their topology.Key, and ends each process of those.
	edges map[string]map[[2]string]bool
	ends  map[string]bool
	// listed has the processes that a rule names, by its list or by the topology.
	listed map[string]bool
}

func newVersion(set *rules.Set) *version {
	v := &version{set, map[string]*rules.Rule{}, map[string]map[[2]string]bool{}, map[string]bool{}, map[string]bool{}}
	for i := range set.Rules {
		r := &set.Rules[i]
		v.named[r.Name] = r
		for _, name := range r.Processes {
			v.listed[name] = true
		}
		like := slices.IndexFunc(set.Rules, func(o rules.Rule) bool { return o.Over == r.Over && o.Topology == r.Topology && o.Hops == r.Hops })
		if like < i {
			v.edges[r.Name] = v.edges[set.Rules[like].Name]
			continue
		}
		v.edges[r.Name] = map[[2]string]bool{}
		for _, e := range set.GraphOf(r).Edges {
			v.edges[r.Name][topology.Key(e[0], e[1])], v.ends[e[0]], v.ends[e[1]] = true, true, true
		}
	}
	maps.Copy(v.listed, v.ends)
	return v
}

func (s scope) is(sets []*rules.Set) bool {
	return slices.EqualFunc(s, sets, func(v *version, set *rules.Set) bool { return v.set == set })
}

func (s scope) has(of subject) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(v *version) bool { return v.has(of) })
}

// lists reports whether some rule names a process, and so waits for it even after it has ended.
func (s scope) lists(process string) bool {
	return len(s) == 0 || slices.ContainsFunc(s, func(v *version) bool { return v.listed[process] })
}

// awaits reports whether a wait may hold up a rule. Its patterns take in only processes that run.
func (s scope) awaits(rule string, w api.Wait) bool {
	return slices.ContainsFunc(s, func(v *version) bool {
		r := v.named[rule]
		return r != nil && r.Includes(w.Process) && (!w.Ended && !w.NeverSeen || slices.Contains(r.Processes, w.Process))
	})
}

// wide reports whether the subject is a group of an `all` rule.
func (s scope) wide(of subject) bool {
	all := false
	for _, v := range s {
		r := v.named[of.Rule]
		if r != nil && r.Over != rules.All && len(of.Processes) == 2 && v.has(of) {
			return false
		}
		all = all || r != nil && r.Over == rules.All
	}
	return all
}

// rule returns the first version that there is of a rule, or an empty one.
func (s scope) rule(name string) *rules.Rule {
	for _, v := range s {
		if r := v.named[name]; r != nil {
			return r
		}
	}
	return &rules.Rule{}
}

// counts reports whether part of a rule's group can violate it.
func (s scope) counts(rule string) bool {
	return slices.ContainsFunc(s, func(v *version) bool { return v.named[rule] != nil && v.named[rule].Counts() })
}

func (v *version) has(of subject) bool {
	if of.Rule == "" {
		return slices.ContainsFunc(v.set.Rules, func(r rules.Rule) bool {
			return r.Includes(of.Processes[0]) && (r.Over != rules.Neighbours || v.ends[of.Processes[0]])
		})
	}
	switch r := v.named[of.Rule]; {
	case r == nil || len(of.Processes) == 0:
		return r != nil
	case r.Over == rules.All:
		return isGroupOf(r, of.Processes)
	case r.Over == rules.Pairs && len(of.Processes) == 1:
		return r.Includes(of.Processes[0])
	case len(of.Processes) != 2:
		return false
	case r.Over == rules.Neighbours:
		return v.edges[r.Name][topology.Key(of.Processes[0], of.Processes[1])]
	default:
		return r.Includes(of.Processes[0]) && r.Includes(of.Processes[1]) && r.Groups.Pairs(of.Processes[0], of.Processes[1])
	}
}

// isGroupOf reports whether the processes are all that a rule lists, and some that it matches.
// A count's violation that waited for a relay names only those that it cites.
func isGroupOf(r *rules.Rule, processes []string) bool {
	present := make(map[string]bool, len(processes))
	for _, name := range processes {
		if present[name] = true; !r.Includes(name) {
			return false
		}
	}
	return r.Counts() || !slices.ContainsFunc(r.Processes, func(name string) bool { return !present[name] })
}
