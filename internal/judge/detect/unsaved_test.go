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

// judgeSource is the judge's code with its types. Other packages are left out, since they hold none of its state.
type judgeSource struct {
	files    *token.FileSet
	packages map[string]*types.Package
	// saved holds the fields that a function with a *serial.Codec reads or writes.
	saved map[types.Object]bool
}

func (s *judgeSource) Import(path string) (*types.Package, error) {
	name := strings.TrimPrefix(path, internalPath)
	if !strings.HasPrefix(name, "judge/") && name != "base/serial" {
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
	info := &types.Info{Selections: map[*ast.SelectorExpr]*types.Selection{}}
	s.packages[path], _ = (&types.Config{Importer: s, Error: func(error) {}}).Check(path, s.files, files, info)
	for _, file := range files {
		for _, each := range file.Decls {
			if f, ok := each.(*ast.FuncDecl); ok && slices.ContainsFunc(f.Type.Params.List, isCodec) {
				s.noteSaved(f, info)
			}
		}
	}
	return s.packages[path], nil
}

func isCodec(param *ast.Field) bool { return types.ExprString(param.Type) == "*serial.Codec" }

func (s *judgeSource) noteSaved(f *ast.FuncDecl, info *types.Info) {
	for node := range ast.Preorder(f) {
		if e, ok := node.(*ast.SelectorExpr); ok && info.Selections[e] != nil {
			if field, ok := info.Selections[e].Obj().(*types.Var); ok {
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

// unsavedFields says of each field that a detector holds whether a checkpoint leaves it out.
func unsavedFields(t *testing.T) map[string]bool {
	s := &judgeSource{token.NewFileSet(), map[string]*types.Package{}, map[types.Object]bool{}}
	pkg, err := s.Import(internalPath + "judge/detect")
	if err != nil {
		t.Fatal(err)
	}
	fields, unsaved := map[string]*types.Var{}, map[string]bool{}
	// The kinds of predicate lie behind an interface.
	for _, root := range []string{"Detector", "pair", "wide", "via", "late"} {
		s.addFields(fields, pkg.Scope().Lookup(root).Type(), "")
	}
	for name, field := range fields {
		// The fields of an embedded struct answer for themselves.
		_, nested := field.Type().Underlying().(*types.Struct)
		unsaved[name] = !s.saved[field] && (!nested || !field.Embedded())
	}
	return unsaved
}

func harmlessFields(t *testing.T) map[string]bool {
	lists, _ := filepath.Glob("testdata/unsaved/*.txt")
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
	unsaved, harmless := unsavedFields(t), harmlessFields(t)
	for _, name := range slices.Sorted(maps.Keys(unsaved)) {
		if pkg, _, _ := strings.Cut(name, "."); unsaved[name] && !harmless[name] {
			t.Errorf("%s is in no checkpoint. Save it in its type's visit method, under c.Since of an unreleased checkpointVersion. "+
				"Or, if Restore rebuilds it exactly, or its old value can change no verdict, order or charge of work, "+
				"list it as `Type: field` in testdata/unsaved/%s.txt, below a comment that says why.", name, pkg)
		}
	}
	for name := range harmless {
		if _, exists := unsaved[name]; !exists {
			t.Errorf("%s is gone: take it out of testdata/unsaved", name)
		}
	}
}
