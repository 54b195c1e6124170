// Package test checks the shape of the code base.
package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/skewmon/skewmon/"

// layers is the table in docs/architecture.md.
var layers = [][]string{
	{"base"},
	{"model", "clock", "ingest/wire", "cluster/secure", "testbed/cases"},
	{"judge"},
	{"store", "check"},
	{"ingest", "serve", "cluster/transport", "cluster/placement", "cli/client"},
	{"cluster/node"},
	{"cluster/local", "upgrade", "cli/demo", "testbed", "lab"},
	{"cli"},
}

// list maps each package that matches the pattern to its Imports or its Deps.
func list(t *testing.T, field, pattern string) map[string][]string {
	t.Helper()
	format := "{{.ImportPath}} {{join ." + field + ` " "}}`
	out, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, module+pattern).Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("go list %s: %v", pattern, err)
	}
	packages := map[string][]string{}
	for line := range strings.Lines(string(out)) {
		words := strings.Fields(line)
		packages[words[0]] = words[1:]
	}
	return packages
}

// within reports whether a package lies in a folder under internal.
func within(path, folder string) bool {
	return strings.HasPrefix(path+"/", module+"internal/"+folder+"/")
}

// layerOf returns the layer of the deepest listed folder that holds a package, or -1.
func layerOf(path string) int {
	found, deepest := -1, ""
	for i, layer := range layers {
		for _, folder := range layer {
			if within(path, folder) && len(folder) > len(deepest) {
				found, deepest = i, folder
			}
		}
	}
	return found
}

func TestImportsGoOneWay(t *testing.T) {
	for path, imports := range list(t, "Imports", "internal/...") {
		if layerOf(path) < 0 {
			t.Errorf("%s is in no layer", path)
		}
		for _, imported := range imports {
			if layerOf(imported) > layerOf(path) {
				t.Errorf("%s imports %s, of a later layer", path, imported)
			}
		}
	}
}

func TestTheSDKNeedsOnlyTheStandardLibrary(t *testing.T) {
	for path, deps := range list(t, "Deps", "sdk/...") {
		for _, dep := range deps {
			if host, _, _ := strings.Cut(dep, "/"); strings.Contains(host, ".") && !strings.HasPrefix(dep, module) {
				t.Errorf("%s depends on %s", path, dep)
			}
		}
	}
}

func TestTheJudgeDoesNoIO(t *testing.T) {
	pure := []string{"cmp", "container/heap", "errors", "fmt", "hash/fnv", "hash/maphash", "iter", "maps", "math", "math/bits", "slices", "sort", "strings", "sync", "sync/atomic", "time", "weak"}
	for path, imports := range list(t, "Imports", "internal/judge/...") {
		for _, imported := range imports {
			if layerOf(imported) < 0 && !slices.Contains(pure, imported) {
				t.Errorf("%s imports %s", path, imported)
			}
		}
	}
}

func TestCheckersShareNoCodeWithTheJudge(t *testing.T) {
	for _, name := range []string{"oracle", "verify", "bench"} {
		for path, deps := range list(t, "Deps", "internal/testbed/"+name+"/...") {
			if i := slices.IndexFunc(deps, func(dep string) bool { return within(dep, "judge") }); i >= 0 {
				t.Errorf("%s depends on %s", path, deps[i])
			}
		}
	}
}
