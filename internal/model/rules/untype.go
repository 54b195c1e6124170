package rules

import (
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/overloads"
)

// untype wraps in dyn() every expression whose type would become part of another,
// or be given to a loop's variable. No type is then more than two deep. CEL's checker
// takes minutes over the deep or doubling types that a short condition can build.
// The function that it returns takes the wrappers off again.
func untype(tree *ast.AST) (undo func()) {
	var wrapped []ast.Expr
	ast.PostOrderVisit(tree.Expr(), ast.NewExprVisitor(func(e ast.Expr) {
		for _, part := range typeParts(e) {
			if part.Kind() != ast.LiteralKind {
				wrapped = append(wrapped, part)
			}
		}
	}))
	factory, firstID := ast.NewExprFactory(), ast.MaxID(tree)+1
	for i, e := range wrapped {
		inner := factory.NewUnspecifiedExpr(firstID + int64(i))
		inner.SetKindCase(e)
		offsets, _ := tree.SourceInfo().GetOffsetRange(e.ID())
		tree.SourceInfo().SetOffsetRange(inner.ID(), offsets)
		e.SetKindCase(factory.NewCall(0, overloads.TypeConvertDyn, inner))
	}
	return func() {
		for _, e := range wrapped {
			e.SetKindCase(e.AsCall().Args()[0])
		}
	}
}

func typeParts(e ast.Expr) []ast.Expr {
	switch e.Kind() {
	case ast.ListKind:
		return e.AsList().Elements()
	case ast.MapKind:
		keys, values := keysAndValues(e.AsMap())
		return append(keys, values...)
	case ast.ComprehensionKind:
		return []ast.Expr{e.AsComprehension().IterRange()}
	default:
		return arguments(e, overloads.TypeConvertType)
	}
}

func keysAndValues(m ast.MapExpr) (keys, values []ast.Expr) {
	for _, entry := range m.Entries() {
		keys, values = append(keys, entry.AsMapEntry().Key()), append(values, entry.AsMapEntry().Value())
	}
	return keys, values
}
