package test

import (
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	codeBlock  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpan   = regexp.MustCompile("`[^`\n]*`")
	heading    = regexp.MustCompile(`(?m)^#{1,6} +(.+)$`)
	linkTarget = regexp.MustCompile(`(?m)\]\(([^)\s]+)[^)]*\)|^\[[^\]]+\]: +(\S+)`)
	notInSlug  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// untracked has the folders in which a working copy may hold pages that are not the project's.
// The test does not ask git, so that it also runs in an archive of the source.
var untracked = []string{".git", ".venv", "bin", "build", "dist", "node_modules", "runs", "skewmon-data", "vendor"}

func TestEveryLinkInMarkdownResolves(t *testing.T) {
	for _, link := range brokenLinks(t, os.DirFS("..")) {
		t.Errorf("broken link in %s", link)
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	root := fstest.MapFS{
		"README.md": {Data: []byte("# A node's `--disk`\n## Twice\n## Twice\n```\n# comment\n[x](fenced.md)\n```\n")},
		"docs/a.md": {Data: []byte("[good](../README.md#a-nodes---disk) [good](../README.md#twice-1) [good](../docs/)\n" +
			"[good](https://example.com/x) `[x](quoted.md)`\n" +
			"[bad](../README.md#comment) [bad](#twice) ![bad](gone.png)\n[bad]: gone.md\n")},
	}
	want := []string{"docs/a.md: #twice", "docs/a.md: ../README.md#comment", "docs/a.md: gone.md", "docs/a.md: gone.png"}
	got := brokenLinks(t, root)
	if !slices.Equal(got, want) {
		t.Errorf("found %q, want %q", got, want)
	}
}

// brokenLinks returns "PAGE: LINK" for each relative link whose file or heading is missing, sorted.
func brokenLinks(t *testing.T, root fs.FS) (broken []string) {
	t.Helper()
	pages := markdownPages(t, root)
	anchorsOf := make(map[string][]string)
	for page, text := range pages {
		anchorsOf[page] = anchors(text)
	}
	for page, text := range pages {
		for _, match := range linkTarget.FindAllStringSubmatch(codeSpan.ReplaceAllString(text, ""), -1) {
			link := match[1] + match[2]
			if !resolves(root, anchorsOf, page, link) {
				broken = append(broken, page+": "+link)
			}
		}
	}
	slices.Sort(broken)
	return broken
}

// resolves reports whether a link on a page leads somewhere. Links to other sites are taken on trust.
func resolves(root fs.FS, anchorsOf map[string][]string, page, link string) bool {
	target, err := url.Parse(link)
	if err != nil {
		return false
	}
	if target.IsAbs() {
		return true
	}
	file := page
	if target.Path != "" {
		file = path.Join(path.Dir(page), target.Path)
	}
	if target.Fragment != "" {
		return slices.Contains(anchorsOf[file], target.Fragment)
	}
	_, err = fs.Stat(root, file)
	return err == nil
}

// markdownPages returns the text of each Markdown file by its path, without blocks of code.
func markdownPages(t *testing.T, root fs.FS) map[string]string {
	t.Helper()
	pages := make(map[string]string)
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(untracked, entry.Name()):
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		text, err := fs.ReadFile(root, name)
		pages[name] = codeBlock.ReplaceAllString(string(text), "")
		return err
	})
	if err != nil || len(pages) == 0 {
		t.Fatalf("read %d pages: %v", len(pages), err)
	}
	return pages
}

// anchors returns the fragments that GitHub gives a page's headings. It numbers those that repeat.
func anchors(text string) (found []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		title := strings.ToLower(linkTarget.ReplaceAllString(match[1], ""))
		slug := strings.ReplaceAll(notInSlug.ReplaceAllString(title, ""), " ", "-")
		anchor := slug
		for n := 1; slices.Contains(found, anchor); n++ {
			anchor = fmt.Sprintf("%s-%d", slug, n)
		}
		found = append(found, anchor)
	}
	return found
}
