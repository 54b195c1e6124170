package yamlfile

import (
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
type repeats struct{ values, bytes int }

// add stops once there is too much, and so takes bounded time. A cycle repeats without end.
func (r *repeats) add(root *Node) error {
	for _, n := range root.Content {
		if err := r.add(n); err != nil {
			return err
		}
	}
	if root.Kind != yaml.AliasNode {
		return nil
	}
	for pending := []*Node{root.Alias}; len(pending) > 0; {
		n := resolve(pending[len(pending)-1])
		pending = append(pending[:len(pending)-1], n.Content...)
		if r.values, r.bytes = r.values+len(n.Content), r.bytes+len(n.Value); r.values > maxRepeated || r.bytes > MaxBytes {
			return Mistakes{{root.Line, fmt.Sprintf("the aliases up to here repeat too much: the limit is %d values, or %d bytes", maxRepeated, MaxBytes)}}
		}
	}
	return nil
}
