package replica

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAnyOneBlockIsMendedAndTwoAreLeftAlone(t *testing.T) {
	t.Parallel()
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	for round := range 400 {
		sound := make([]byte, []int{1 + random.IntN(blockBytes), 3 * blockBytes, 1 + random.IntN(9*blockBytes)}[round%3])
		_, _ = source.Read(sound)
		var parity Parity
		for at := 0; at < len(sound); {
			end := min(at+1+random.IntN(2*blockBytes), len(sound))
			parity.Add(int64(at), sound[at:end])
			at = end
		}
		spoilt, blocks := slices.Clone(sound), slices.Collect(slices.Chunk(slices.Clone(sound), blockBytes))
		bad := random.Perm(len(blocks))[:min(1+round%2, len(blocks))]
		for _, i := range bad {
			block := spoilt[i*blockBytes:][:len(blocks[i])]
			from := random.IntN(len(block))
			for j := range 1 + random.IntN(len(block)-from) {
				block[from+j] ^= byte(1 + random.IntN(255))
			}
		}
		got, mended := mendCopy(t, sound, spoilt, parity)
		// The last block's worth of bytes counts as one, wherever it begins.
		tail := max(len(sound)-blockBytes, 0)
		want, mendable := sound, len(bad) == 1 || bytes.Equal(sound[:tail], spoilt[:tail])
		if !mendable {
			want = spoilt
		}
		if mended != mendable || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes with blocks %v bad: mended is %t", len(sound), bad, mended)
		}
	}
}

// mendCopy returns what a start and a mend make of a spoilt file.
func mendCopy(t *testing.T, sound, spoilt []byte, parity Parity) (got []byte, mended bool) {
	t.Helper()
	s, want := shelf{vfs.NewMem(1), "d"}, File{"f", int64(len(sound)), varint.Sum(0, sound), string(parity)}
	if err := errors.Join(s.fs.MkdirAll(s.path("")), vfs.WriteFile(s.fs, s.path("f"), spoilt)); err != nil {
		t.Fatal(err)
	}
	if err := s.rewind([]File{want}); errors.As(err, new(*FileError)) != (len(spoilt) < len(sound)) {
		t.Fatalf("with %d bytes of %d: %v", len(spoilt), len(sound), err)
	}
	mended, err := s.mend(want)
	if err != nil {
		t.Fatal(err)
	}
	got, _ = vfs.ReadFile(s.fs, s.path("f"))
	return got, mended
}

func TestAFileThatHasLostUpToABlockAtItsEndIsMended(t *testing.T) {
	t.Parallel()
	source := rand.NewChaCha8([32]byte{2})
	for _, size := range []int{1, 100, blockBytes, blockBytes + 1, 2 * blockBytes, 3*blockBytes + 100} {
		sound := make([]byte, size)
		_, _ = source.Read(sound)
		var parity Parity
		parity.Add(0, sound)
		for _, lost := range []int{1, 2, 101, blockBytes, blockBytes + 100} {
			lost = min(lost, size)
			if got, mended := mendCopy(t, sound, sound[:size-lost], parity); mended != (lost <= blockBytes) || mended != bytes.Equal(got, sound) {
				t.Errorf("%d bytes less %d: mended is %t", size, lost, mended)
			}
		}
	}
}
