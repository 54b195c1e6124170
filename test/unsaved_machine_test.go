package test

import (
	"go/ast"
	"go/types"
	"testing"
)

// noteSavedFrom notes the fields that a function uses, and those of every function that it calls.
func (s *judgeSource) noteSavedFrom(function types.Object) {
	body := s.functions[function]
	if body == nil {
		return
	}
	delete(s.functions, function)
	s.noteSaved(body)
	for node := range ast.Preorder(body) {
		if name, ok := node.(*ast.Ident); ok {
			if called, ok := s.info.Uses[name].(*types.Func); ok {
				s.noteSavedFrom(called.Origin())
			}
		}
	}
}

// The machine decides what its judge is given, what expires, and how much room there is for verdicts.
func TestEachFieldOfTheShardsMachineIsSavedOrDeclaredHarmless(t *testing.T) {
	t.Parallel()
	s := newSource("store/shard")
	pkg, err := s.Import(internalPath + "store/shard")
	if err != nil {
		t.Fatal(err)
	}
	machine := pkg.Scope().Lookup("Machine").Type()
	checkpoint, _, _ := types.LookupFieldOrMethod(machine, true, pkg, "Checkpoint")
	s.noteSavedFrom(checkpoint)
	s.wantHarmless(t, "testdata/unsaved/machine", "Have Machine.Checkpoint write it, and Open read it.", machine)
}
