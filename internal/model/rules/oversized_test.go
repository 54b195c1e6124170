package rules

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnOversizedFileIsNotRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "trace.jsonl")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	err := os.Truncate(path, 8*MaxFileBytes)
	if err != nil {
		t.Fatal(err)
	}
	if n := allocated(func() { _, err = Load(path) }); n > 6*MaxFileBytes || err == nil || !strings.Contains(err.Error(), "the limit is") {
		t.Errorf("it took %d bytes to say %v", n, err)
	}
}

func TestAliasesAreMeasuredBeforeTheyAreFollowed(t *testing.T) {
	var names []string
	for i := range 50_000 {
		names = append(names, fmt.Sprint("w", i))
	}
	merged := func(first string, copies int) (source string) {
		source = "epsilon: 5ms\nrules:\n  - &r {name: r0, over: all, " + first + "}\n"
		for i := range copies {
			source += fmt.Sprintf("  - {<<: *r, name: r%d}\n", i+1)
		}
		return source
	}
	group := "when: p.x, processes: [" + strings.Join(names, ",") + "]"
	for name, source := range map[string]string{
		"many names":  merged(group, 200),
		"a long text": merged("processes: [a], when: p.x == '"+strings.Repeat("x", 1<<20)+"'", 200),
	} {
		var err error
		if n := allocated(func() { _, err = Parse([]byte(source), "") }); n > 200<<20 || err == nil || !strings.Contains(err.Error(), "aliases") {
			t.Errorf("%s: it took %d bytes to say %.200v", name, n, err)
		}
	}
	if _, err := Parse([]byte(merged(group, 3)), ""); err != nil {
		t.Error(err)
	}
}
