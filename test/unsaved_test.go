package test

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

const internalPath = module + "internal/"

// judgeSource is the code under a folder, with its types. Most other packages are left out, since they hold none of its state.
type judgeSource struct {
	folder    string
	files     *token.FileSet
	info      *types.Info
	packages  map[string]*types.Package
	functions map[types.Object]*ast.FuncDecl
	// saved holds the fields that the functions which write a checkpoint use.
	saved map[types.Object]bool
	// harmless has the names of the fields that need not be saved. Nor need anything that only they lead to.
	harmless map[string]bool
}

func newSource(folder string) *judgeSource {
	info := &types.Info{Selections: map[*ast.SelectorExpr]*types.Selection{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}
	return &judgeSource{folder, token.NewFileSet(), info, map[string]*types.Package{}, map[types.Object]*ast.FuncDecl{}, map[types.Object]bool{}, nil}
}

func (s *judgeSource) Import(path string) (*types.Package, error) {
	name := strings.TrimPrefix(path, internalPath)
	if !strings.HasPrefix(name, s.folder) && !slices.Contains([]string{"base/serial", "model/event", "model/verdict"}, name) {
		return nil, errors.ErrUnsupported
	}
	if known := s.packages[path]; known != nil {
		return known, nil
	}
	folder, err := build.ImportDir(filepath.Join("..", "internal", name), 0)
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

// hasCodec reports whether a function takes a codec, or is a method of something that embeds one.
func (s *judgeSource) hasCodec(function types.Object) bool {
	isCodec := func(v *types.Var) bool { return strings.HasSuffix(v.Type().String(), "/serial.Codec") }
	signature, _ := function.Type().(*types.Signature)
	if receiver := signature.Recv(); receiver != nil {
		if of, ok := receiver.Type().Underlying().(*types.Struct); ok && of.NumFields() > 0 && isCodec(of.Field(0)) {
			return true
		}
	}
	return slices.ContainsFunc(slices.Collect(signature.Params().Variables()), isCodec)
}

func (s *judgeSource) noteSaved(f *ast.FuncDecl) {
	for node := range ast.Preorder(f) {
		if e, ok := node.(*ast.SelectorExpr); ok && s.info.Selections[e] != nil {
			if field, ok := s.info.Selections[e].Obj().(*types.Var); ok {
				s.saved[field.Origin()] = true
			}
		}
	}
}

// addFields adds those of the judge's own types that a type leads to, by names such as "core.Judge.now".
func (s *judgeSource) addFields(to map[string]*types.Var, of types.Type, name string) {
	switch of := types.Unalias(of).(type) {
	case *types.Named:
		if pkg := of.Obj().Pkg(); pkg != nil {
			s.addFields(to, of.Underlying(), pkg.Name()+"."+of.Obj().Name())
		}
	case *types.Struct:
		for field := range of.Fields() {
			if full := name + "." + field.Name(); to[full] == nil && field.Name() != "_" && strings.HasPrefix(field.Pkg().Path(), internalPath+s.folder) {
				to[full] = field.Origin()
				if !s.harmless[full] {
					s.addFields(to, field.Type(), full)
				}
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
		nested := field.Type()
		if pointer, ok := nested.(*types.Pointer); ok {
			nested = pointer.Elem()
		}
		_, isStruct := nested.Underlying().(*types.Struct)
		unsaved[name] = !s.saved[field] && (!isStruct || !field.Embedded())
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
	pkg, err := s.Import(internalPath + "judge/core")
	if err != nil {
		t.Fatal(err)
	}
	for function, f := range s.functions {
		if s.hasCodec(function) {
			s.noteSaved(f)
		}
	}
	// The kernels lie behind an interface.
	roots := []types.Type{pkg.Scope().Lookup("Judge").Type()}
	for _, kernel := range [][2]string{{"pairs", "graph"}, {"pairs", "group"}, {"counts", "rule"}} {
		roots = append(roots, s.packages[internalPath+"judge/core/"+kernel[0]].Scope().Lookup(kernel[1]).Type())
	}
	s.wantHarmless(t, "testdata/unsaved/judge", "Save it in its type's Visit method.", roots...)
}

func (s *judgeSource) wantHarmless(t *testing.T, folder, howToSave string, roots ...types.Type) {
	s.harmless = harmlessFields(t, folder)
	harmless, unsaved := s.harmless, s.unsaved(roots...)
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
