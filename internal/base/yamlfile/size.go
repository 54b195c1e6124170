package yamlfile

import (
	"cmp"
	"fmt"
	"io"
	"os"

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
