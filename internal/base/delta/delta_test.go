package delta_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/delta"
)

func keys(prefix string, from, to int) (b []byte) {
	for i := from; i < to; i++ {
		b = fmt.Appendf(b, "%s%05d", prefix, i*37)
	}
	return b
}

func TestASmallChangeMakesASmallDelta(t *testing.T) {
	for _, prefix := range []string{"", "/locks/", "/a/prefix/that/is/longer/than/what/is/searched/for/"} {
		base := keys(prefix, 0, 500)
		for name, target := range map[string][]byte{
			"none":     base,
			"removed":  slices.Concat([]byte{7}, keys(prefix, 0, 200), keys(prefix, 201, 500)),
			"inserted": slices.Concat([]byte{7}, keys(prefix, 0, 200), keys(prefix, 900, 901), keys(prefix, 200, 500)),
			"moved":    slices.Concat(keys(prefix, 0, 200), keys(prefix, 499, 500), keys(prefix, 201, 499)),
		} {
			d := delta.Append(nil, base, target)
			if got, ok := delta.Apply(nil, base, d, len(target)); !ok || !bytes.Equal(got, target) || len(d) > 64+len(prefix) {
				t.Errorf("%s, with prefix %q: a delta of %d bytes, applied %t", name, prefix, len(d), ok)
			}
		}
	}
}

func TestEditsOfALongTextCostWhatTheyChange(t *testing.T) {
	const count, dropped = 500_000, 10_000
	whole := keys("/a/rather/long/prefix/", 0, count)
	var scattered []byte
	for from := 0; from < count; from += count / 1000 {
		scattered = append(scattered, keys("/a/rather/long/prefix/", from+1, from+count/1000)...)
	}
	cut := slices.Concat(keys("/a/rather/long/prefix/", 0, count/2), keys("/a/rather/long/prefix/", count/2+dropped, count))
	for name, part := range map[string][]byte{"scattered": scattered, "cut": cut} {
		for _, pair := range [][2][]byte{{whole, part}, {part, whole}} {
			d := delta.AppendEdits(nil, pair[0], pair[1])
			if got, ok := delta.Apply(nil, pair[0], d, len(pair[1])); !ok || !bytes.Equal(got, pair[1]) || len(d) > 2*(len(whole)-len(part)) {
				t.Errorf("%s: a delta of %d bytes for %d, applied %t", name, len(d), len(whole)-len(part), ok)
			}
		}
	}
}

func FuzzDelta(f *testing.F) {
	f.Add(keys("k", 0, 30), keys("k", 10, 40))
	f.Add([]byte("abc"), []byte{1, 'x', 2, 1})
	f.Add([]byte("abc"), []byte{0, 3, 1})
	f.Fuzz(func(t *testing.T, base, target []byte) {
		if got, ok := delta.Apply(nil, base, delta.Append(nil, base, target), len(target)); !ok || !bytes.Equal(got, target) {
			t.Fatalf("got %q, %t", got, ok)
		}
		if got, ok := delta.Apply(nil, base, delta.AppendEdits(nil, base, target), len(target)); !ok || !bytes.Equal(got, target) {
			t.Fatalf("edits gave %q, %t", got, ok)
		}
		if got, _ := delta.Apply(nil, base, target, 100); len(got) > 100 {
			t.Fatalf("it made %d bytes", len(got))
		}
	})
}
