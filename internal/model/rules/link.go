package rules

import (
	"errors"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"

	"github.com/skewmon/skewmon/internal/model/event"
)

// edgeName is the variable that holds an edge's values.
const edgeName = "edge"

// Link is what a rule knows of two processes besides their states.
type Link struct {
	// Edge holds the values of their edge that the condition reads.
	Edge event.State
	// First says which of a and b the first process may be. With 0 it may be either.
	First Role
}

// Role says which of a and b a process may be.
type Role = sides

// The roles. A process that is in both groups has both.
const (
	RoleA = sideA
	RoleB = sideB
)

func (l *Link) allows(first Role) bool { return l.First == 0 || l.First&first != 0 }

// Reversed returns the link of the same processes, with the second one first.
func (l Link) Reversed() Link {
	if l.First == RoleA || l.First == RoleB {
		l.First ^= RoleA | RoleB
	}
	return l
}

// edgeColumns lists the columns that an expression reads, in order of name.
func edgeColumns(e ast.Expr) (columns []string, err error) {
	named := map[int64]bool{}
	ast.PreOrderVisit(e, ast.NewExprVisitor(func(e ast.Expr) {
		if e.Kind() == ast.ComprehensionKind && e.AsComprehension().IterVar() == edgeName {
			ast.PreOrderVisit(e.AsComprehension().LoopStep(), ast.NewExprVisitor(func(inner ast.Expr) {
				named[inner.ID()] = inner.AsIdent() == edgeName
			}))
		}
		if of, name := selection(e); of != nil && isEdge(of) && !named[of.ID()] {
			columns, named[of.ID()] = append(columns, name), true
		}
		if isEdge(e) && !named[e.ID()] {
			err = errors.New("edge must be followed by the name of a column, as in edge.separation")
		}
	}))
	slices.Sort(columns)
	return slices.Compact(columns), err
}

func isEdge(e ast.Expr) bool { return strings.TrimPrefix(e.AsIdent(), ".") == edgeName }

func readsEdge(e ast.Expr) bool {
	columns, _ := edgeColumns(e)
	return len(columns) > 0
}

func (m *matcher) EvaluateOn(link Link, first, second event.State) (holds bool, cost int, err error) {
	if link.First == 0 && len(m.columns) == 0 {
		return m.Evaluate(first, second)
	}
	m.setLink(link)
	defer m.setLink(Link{})
	if m.text(link.Edge, m.edge.slots) > m.longest {
		return false, m.loweredCost(0), errCostlyText
	}
	return m.Evaluate(first, second)
}

// setLink gives the condition an edge's values. Without any they are unknown, as they must be for a class.
func (m *matcher) setLink(link Link) {
	m.link, m.edgeValues = link, m.unknown
	if link.Edge.Shape != "" {
		m.edgeValues = m.load(&m.edge, link.Edge)
	}
}

// edgeValue recognises edge.name and edge["name"], and gives the column a slot.
func (l *lowering) edgeValue(e ast.Expr) (slot int, ok bool) {
	of, name := selection(e)
	if of == nil || !isEdge(of) || e.AsSelect().IsTestOnly() {
		return 0, false
	}
	if _, hidden := l.variables.find(of.AsIdent()); hidden {
		return 0, false
	}
	return l.slot(name), true
}

// selection recognises of.name and of["name"].
func selection(e ast.Expr) (of ast.Expr, name string) {
	switch args := arguments(e, operators.Index); {
	case e.Kind() == ast.SelectKind:
		return e.AsSelect().Operand(), e.AsSelect().FieldName()
	case args != nil && literal(args[1]).Kind == event.String:
		return args[0], literal(args[1]).Text
	}
	return nil, ""
}
