package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// changedOften returns the newest of so many versions of a topology, each with some edges added, removed or changed, and all the sources.
func changedOften(t *testing.T, versions, edits int) (newest Rules, sources [][]byte) {
	random := rand.New(rand.NewPCG(1, 2))
	edge := func() []byte {
		return fmt.Appendf(nil, "  - [\"tower-%d\", \"tower-%d\"]\n", random.IntN(5000), random.IntN(5000))
	}
	edges := make([][]byte, 13817)
	for i := range edges {
		edges[i] = edge()
	}
	for version := range uint64(versions) {
		for range edits {
			at := random.IntN(len(edges) - 1)
			edges = slices.Replace(edges, at, at+random.IntN(2), [][]byte{edge()}[:random.IntN(2)]...)
		}
		sources = append(sources, bytes.Join(edges, nil))
		next := Rules{Rules: entry.Rules{Version: version + 1, From: int64(version), Source: sources[version]}, Set: new(rules.Set)}
		if next.KeepFrom = next.Version; version > 0 {
			next.succeed(&newest, 0)
		}
		newest = next
	}
	stored, err := readStored(newest.appendStored(nil))
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d of %d versions in %d bytes", len(stored.Formers), versions-1, len(appendFormers(nil, stored.Formers)))
	return stored, sources
}

func TestFormerVersionsAreRecalledExactly(t *testing.T) {
	for _, c := range []struct {
		name                  string
		versions, edits, kept int
	}{
		{"more versions than a shard needs", 300, 6, 299},
		{"scattered edits", 20, 500, 19},
		{"more than fit", 30, 30000, 15},
	} {
		t.Run(c.name, func(t *testing.T) {
			newest, sources := changedOften(t, c.versions, c.edits)
			if size := len(appendFormers(nil, newest.Formers)); len(newest.Formers) < c.kept || size > formerBytes {
				t.Errorf("%d are kept, in %d bytes", len(newest.Formers), size)
			}
			for i := 0; i < len(sources)-1; i += 1 + len(sources)/20 {
				got, kept := newest.Recall(uint64(i + 1))
				if kept != (len(sources)-1-i <= len(newest.Formers)) || kept && (got.From != int64(i) || !bytes.Equal(got.Source, sources[i])) {
					t.Errorf("version %d is kept: %t, or is not as it was", i+1, kept)
				}
			}
		})
	}
}
