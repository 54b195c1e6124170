package rules

import (
	"maps"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
	"github.com/skewmon/skewmon/internal/model/topology"
)

const maxTopologies = 16

// neighbourly is a rule over neighbours whose pairs are not yet known.
type neighbourly struct {
	index   int
	node    *yamlfile.Node
	columns []string
	// when is the condition, if it may read an edge.
	when ast.Expr
}

// topologyKeys reads which pairs a rule has.
func (p *parser) topologyKeys(r *Rule) yamlfile.Keys {
	keys := p.groupKeys(r)
	keys["topology"], keys["hops"] = p.String("topology", &r.Topology), p.Int("hops", &r.Hops, 1, 2)
	return keys
}

// noteTopology comes after a rule is read. Topologies are read last, when it is known which of their columns count.
func (p *parser) noteTopology(r *Rule, found map[string]*yamlfile.Node) {
	var columns []string
	var when ast.Expr
	if strings.Contains(r.When, edgeName) {
		if c, _ := compile(r.When, r.Over); c != nil {
			columns, when = c.columns, c.tree
		}
	}
	if r.Hops == 1 {
		r.Hops = 0
	}
	switch {
	case r.Over != Neighbours && (found["topology"] != nil || found["hops"] != nil):
		p.Fail(found["over"], `"topology" and "hops" are only for a rule over neighbours`)
	case r.Hops == 2 && len(columns) > 0:
		p.Fail(found["when"], "when: processes that are two hops apart have no one edge, so edge.%s has no value", columns[0])
	case r.Over == Neighbours:
		p.neighbourly = append(p.neighbourly, neighbourly{len(p.set.Rules), found["over"], columns, when})
	}
}

func (p *parser) namedTopologies(n *yamlfile.Node) {
	p.named = n
	p.Entries(n, "topologies", func(key, value *yamlfile.Node) {
		if name, ok := p.Text(key, "a topology's name"); ok {
			p.topologies[name] = value
		}
	})
}

// fewTopologies checks how many named ones each part has.
func (p *parser) fewTopologies() bool {
	counts, most := map[string]int{}, 0
	for whole := range p.topologies {
		if owner, name := p.set.ownerOf(whole); name != "" {
			counts[owner]++
			most = max(most, counts[owner])
		}
	}
	if most > maxTopologies {
		p.Fail(p.named, "there are %d topologies; the limit is %d", most, maxTopologies)
	}
	return most <= maxTopologies
}

// readTopologies reads each with the columns that its rules use, and gives those their pairs.
func (p *parser) readTopologies() {
	if !p.fewTopologies() {
		return
	}
	columns := map[string][]string{}
	for _, use := range p.neighbourly {
		name, part := p.set.Rules[use.index].Topology, p.set.Rules[use.index].Part()
		columns[name] = append(columns[name], use.columns...)
		switch owner, _ := p.set.ownerOf(name); {
		case owner != part:
			p.Fail(use.node, `a rule of the set %q cannot use a topology of the set %q; leave "set" out, and apply each set from its own file with --set`, part, owner)
		case p.topologies[name] != nil:
		case name != "":
			p.Fail(use.node, `"topologies" has none named %q`, name)
		case len(p.topologies) > 0:
			p.Fail(use.node, `the file has no default "topology", so the rule's "topology" must name one of "topologies"`)
		default:
			p.Fail(use.node, `a rule over neighbours needs a "topology" in the file`)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(p.topologies)) {
		slices.Sort(columns[name])
		t, err := p.topology(p.topologies[name], slices.Compact(columns[name]), p.usesOf(name).check)
		if err != nil {
			p.Fail(p.topologies[name], "topology: %v", err)
		}
		p.set.setTopology(name, t)
	}
	if p.Err() == nil {
		p.makeGraphs()
	}
}

// usesOf returns what the rules need of a topology's columns. Saved rules must be read whatever they need.
func (p *parser) usesOf(name string) edgeUses {
	uses := edgeUses{}
	for _, use := range p.neighbourly {
		if r := &p.set.Rules[use.index]; r.Topology == name && use.when != nil && !p.saved {
			uses.collect(r.Name, use.when, nil, need{kinds: boolKind})
		}
	}
	return uses
}

func (p *parser) makeGraphs() {
	maker, total := graphMaker{p.set, map[string]*Rule{}}, 0
	for _, use := range p.neighbourly {
		r := &p.set.Rules[use.index]
		if err := maker.resolve(r, use.columns); err != nil {
			p.Fail(use.node, "%v", err)
			return
		}
		if total += len(p.set.GraphOf(r).Edges); total > maxPredicates && len(maker.made) > 0 {
			p.Fail(use.node, "the rules make over %d predicates, which is the limit", maxPredicates)
			return
		}
	}
	maker.finish()
}

func (s *Set) setTopology(name string, t topology.Table) {
	if len(t.Edges) == 0 {
		t.Edges = nil
	}
	if name == "" {
		s.Edges = t.Edges
	}
	if name == "" && len(t.Columns) == 0 {
		return
	}
	if s.Topologies == nil {
		s.Topologies = map[string]topology.Table{}
	}
	s.Topologies[name] = t
}

func (p *parser) topology(n *yamlfile.Node, columns []string, check topology.Check) (topology.Table, error) {
	if yamlfile.IsList(n) {
		return topology.NewTable(columns, p.edgeList(n, columns), check)
	}
	switch text, ok := p.Text(n, "topology"); {
	case !ok:
	case strings.Contains(text, "\n"):
		return topology.ReadTable(strings.NewReader(text), columns, check)
	case p.dir == "":
		p.Fail(n, "topology names the file %q, which cannot be read here: list the edges inline, or use skewmon rules apply", text)
	default:
		return topology.LoadTable(yamlfile.Beside(p.dir, text), columns, check)
	}
	return topology.Table{}, nil
}

func (p *parser) edgeList(n *yamlfile.Node, columns []string) (rows []topology.Row) {
	for _, item := range p.List(n, "topology") {
		var parts []*yamlfile.Node
		if yamlfile.IsList(item) {
			parts = p.List(item, "an edge")
		}
		if len(parts) != 2 && (len(parts) != 3 || !yamlfile.IsMapping(parts[2])) {
			p.Fail(item, "an edge must be a list of two process names, such as [a, b], or with values [a, b, {separation: 2}]")
			continue
		}
		row := topology.Row{Line: item.Line, Ends: [2]string{p.process(parts[0]), p.process(parts[1])}, Cells: make([]topology.Cell, len(columns))}
		if len(parts) == 3 {
			p.Entries(parts[2], "an edge's values", func(key, value *yamlfile.Node) {
				if c := slices.Index(columns, key.Value); c >= 0 {
					text, _ := p.Text(value, key.Value)
					row.Cells[c] = topology.Cell{Text: text, IsText: value.ShortTag() == "!!str"}
				}
			})
		}
		rows = append(rows, row)
	}
	return rows
}
