package test

import (
	"io/fs"
	"os"
	"strings"
	"testing"
)

func TestTheIndexesLinkToEveryEntry(t *testing.T) {
	for folder, patterns := range map[string][]string{
		"journal":     {"decisions/*.md", "measurements/*.md", "[a-z]*.md"},
		"experiments": {"*/README.md"},
	} {
		root := os.DirFS("../" + folder)
		index, err := fs.ReadFile(root, "README.md")
		if err != nil {
			t.Fatal(err)
		}
		for _, pattern := range patterns {
			entries, err := fs.Glob(root, pattern)
			if err != nil {
				t.Fatal(err)
			}
			for _, entry := range entries {
				if !strings.Contains(string(index), "]("+entry+")") {
					t.Errorf("%s/README.md has no link to %s", folder, entry)
				}
			}
		}
	}
}
