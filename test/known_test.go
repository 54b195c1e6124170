package test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// names returns the first group of each match, sorted and without repeats.
func names(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func TestEachKnownIssueHasATestAndAJournalEntry(t *testing.T) {
	root := os.DirFS("..")
	var tests strings.Builder
	err := fs.WalkDir(root, ".", func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			var source []byte
			source, err = fs.ReadFile(root, path)
			tests.Write(source)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, err := fs.ReadFile(root, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	marked := names(`knownbug\.(?:Open|Sometimes)\([\w.]+, "([^"]+)"\)`, tests.String())
	if listed := names(`(?m)^- \[([\w-]+)\]\(journal/bugs/`, string(page)); !slices.Equal(marked, listed) {
		t.Errorf("tests are marked with the bugs\n%q\nand the known issues list\n%q", marked, listed)
	}
	for _, path := range names(`\((journal/bugs/[^)]+)\)`, string(page)) {
		if _, err := fs.Stat(root, path); err != nil {
			t.Error(err)
		}
	}
}
