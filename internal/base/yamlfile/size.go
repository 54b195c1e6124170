package yamlfile

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v4"
)

// MaxBytes is the most that a file may hold, and the most text that its aliases may repeat.
// They may repeat maxRepeated values.
const MaxBytes, maxRepeated = 64 << 20, 4_000_000

// Read returns a file's content. It reads no further than it takes to see that there is too much.
func Read(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	src, err := io.ReadAll(io.LimitReader(f, MaxBytes+1))
	if len(src) > MaxBytes {
		return nil, fmt.Errorf("%s is too large: the limit is %d bytes", path, MaxBytes)
	}
	return src, err
}

// maxValues bounds the memory of a parse. The library builds the whole document, at about 200 bytes a value, and cannot count them.
const maxValues = 4_000_000

// CheckDensity refuses a file with too many values, before any is built. It counts the marks that can begin one, even within text.
func CheckDensity(src []byte) error {
	values, line := 0, 1
	for i, c := range src {
		switch c {
		case '\n':
			line++
		case ',', '[', '{':
			values++
		case ':', '-', '?':
			// Elsewhere these are part of a name, as in db-1:5432.
			beforeSpace := i+1 == len(src) || src[i+1] <= ' ' || src[i+1] >= utf8.RuneSelf
			if beforeSpace || c == ':' && i > 0 && strings.IndexByte(`"']} `, src[i-1]) >= 0 {
				values++
			}
		}
		if values > maxValues {
			return Mistakes{{line, fmt.Sprintf("the file has over %d values up to here, which is the limit; put a large topology in a file of its own", maxValues)}}
		}
	}
	return nil
}

// repeats counts what a document's aliases stand for, since a reader builds that again each time.
type repeats struct {
	values, bytes int
	// within holds the anchors that are being repeated. A mapping may merge itself, to no effect.
	within map[*Node]bool
}

// checkAliases stops once there is too much, and so takes bounded time.
func checkAliases(document *Node) error {
	return (&repeats{within: map[*Node]bool{}}).add(document, nil)
}

// add counts a node, if an alias has led to it.
func (r *repeats) add(n, alias *Node) error {
	if n.Kind == yaml.AliasNode {
		if r.within[n.Alias] {
			return nil
		}
		alias, n = cmp.Or(alias, n), n.Alias
		r.within[n] = true
		defer delete(r.within, n)
	}
	if alias != nil {
		if r.values, r.bytes = r.values+len(n.Content), r.bytes+len(n.Value); r.values > maxRepeated || r.bytes > MaxBytes {
			return Mistakes{{alias.Line, fmt.Sprintf("the aliases up to here repeat too much: the limit is %d values, or %d bytes", maxRepeated, MaxBytes)}}
		}
	}
	for _, part := range n.Content {
		if err := r.add(part, alias); err != nil {
			return err
		}
	}
	return nil
}
