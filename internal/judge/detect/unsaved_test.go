package detect_test

import (
	"errors"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"go/types"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const internalPath = "github.com/skewmon/skewmon/internal/"

// judgeSource is the code under a folder, with its types. Other packages are left out, since they hold none of its state.
type judgeSource struct {
	folder    string
	files     *token.FileSet
	info      *types.Info
	packages  map[string]*types.Package
	functions map[types.Object]*ast.FuncDecl
	// saved holds the fields that the functions which write a checkpoint use.
	saved map[types.Object]bool
}

func newSource(folder string) *judgeSource {
	info := &types.Info{Selections: map[*ast.SelectorExpr]*types.Selection{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}
	return &judgeSource{folder, token.NewFileSet(), info, map[string]*types.Package{}, map[types.Object]*ast.FuncDecl{}, map[types.Object]bool{}}
}

func (s *judgeSource) Import(path string) (*types.Package, error) {
	name := strings.TrimPrefix(path, internalPath)
	if !strings.HasPrefix(name, s.folder) && name != "base/serial" {
		return nil, errors.ErrUnsupported
	}
	if known := s.packages[path]; known != nil {
		return known, nil
	}
	folder, err := build.ImportDir(filepath.Join("..", "..", name), 0)
	if err != nil {
		return nil, err
	}
	var files []*ast.File
	for _, file := range folder.GoFiles {
		parsed, err := parser.ParseFile(s.files, filepath.Join(folder.Dir, file), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		files = append(files, parsed)
	}
	s.packages[path], _ = (&types.Config{Importer: s, Error: func(error) {}}).Check(path, s.files, files, s.info)
	for _, file := range files {
		for _, each := range file.Decls {
			if f, ok := each.(*ast.FuncDecl); ok {
				s.functions[s.info.Defs[f.Name]] = f
			}
		}
	}
	return s.packages[path], nil
}

func isCodec(param *ast.Field) bool { return types.ExprString(param.Type) == "*serial.Codec" }

func (s *judgeSource) noteSaved(f *ast.FuncDecl) {
	for node := range ast.Preorder(f) {
		if e, ok := node.(*ast.SelectorExpr); ok && s.info.Selections[e] != nil {
			if field, ok := s.info.Selections[e].Obj().(*types.Var); ok {
				s.saved[field.Origin()] = true
			}
		}
	}
}

// addFields adds those of the judge's own types that a type leads to, by names such as "track.Store.now".
func (s *judgeSource) addFields(to map[string]*types.Var, of types.Type, name string) {
	switch of := types.Unalias(of).(type) {
	case *types.Named:
		if pkg := of.Obj().Pkg(); pkg != nil {
			s.addFields(to, of.Underlying(), pkg.Name()+"."+of.Obj().Name())
		}
	case *types.Struct:
		for field := range of.Fields() {
			if full := name + "." + field.Name(); to[full] == nil && field.Name() != "_" {
				to[full] = field.Origin()
				s.addFields(to, field.Type(), full)
			}
		}
	case interface{ Elem() types.Type }:
		s.addFields(to, of.Elem(), name)
	}
}

// unsaved says of each field that the types lead to whether a checkpoint leaves it out.
func (s *judgeSource) unsaved(roots ...types.Type) map[string]bool {
	fields, unsaved := map[string]*types.Var{}, map[string]bool{}
	for _, root := range roots {
		s.addFields(fields, root, "")
	}
	for name, field := range fields {
		// The fields of an embedded struct answer for themselves.
		_, nested := field.Type().Underlying().(*types.Struct)
		unsaved[name] = !s.saved[field] && (!nested || !field.Embedded())
	}
	return unsaved
}

func harmlessFields(t *testing.T, folder string) map[string]bool {
	lists, _ := filepath.Glob(folder + "/*.txt")
	harmless := map[string]bool{}
	for _, list := range lists {
		text, err := os.ReadFile(list)
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(text)) {
			if of, fields, ok := strings.Cut(line, ":"); ok && line[0] != '#' {
				for field := range strings.FieldsSeq(fields) {
					harmless[strings.TrimSuffix(filepath.Base(list), "txt")+of+"."+field] = true
				}
			}
		}
	}
	return harmless
}

// A replica that has restarted lacks every unsaved field, and one with other cores has other scratch space.
func TestEachFieldOfTheJudgeIsSavedOrDeclaredHarmless(t *testing.T) {
	t.Parallel()
	s := newSource("judge/")
	pkg, err := s.Import(internalPath + "judge/detect")
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range s.functions {
		if slices.ContainsFunc(f.Type.Params.List, isCodec) {
			s.noteSaved(f)
		}
	}
	var roots []types.Type
	// The kinds of predicate lie behind an interface.
	for _, root := range []string{"Detector", "pair", "wide", "via", "late"} {
		roots = append(roots, pkg.Scope().Lookup(root).Type())
	}
	wantHarmless(t, s.unsaved(roots...), "testdata/unsaved", "Save it in its type's visit method, under c.Since of an unreleased checkpointVersion.")
}

func wantHarmless(t *testing.T, unsaved map[string]bool, folder, howToSave string) {
	harmless := harmlessFields(t, folder)
	for _, name := range slices.Sorted(maps.Keys(unsaved)) {
		if pkg, _, _ := strings.Cut(name, "."); unsaved[name] && !harmless[name] {
			t.Errorf("%s is in no checkpoint. %s "+
				"Or, if Restore rebuilds it exactly, or its old value can change no verdict, order or charge of work, "+
				"list it as `Type: field` in %s/%s.txt, below a comment that says why.", name, howToSave, folder, pkg)
		}
	}
	for name := range harmless {
		if _, exists := unsaved[name]; !exists {
			t.Errorf("%s is gone: take it out of %s", name, folder)
		}
	}
}
