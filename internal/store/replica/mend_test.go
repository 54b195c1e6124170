package replica

import (
	"bytes"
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
		s := shelf{vfs.NewMem(1), "d"}
		if err := s.fs.MkdirAll(s.path("")); err != nil {
			t.Fatal(err)
		}
		if err := vfs.WriteFile(s.fs, s.path("f"), spoilt); err != nil {
			t.Fatal(err)
		}
		mended, err := s.mend(File{"f", int64(len(sound)), varint.Sum(0, sound), string(parity)})
		want := sound
		if len(bad) > 1 {
			want = spoilt
		}
		if got, _ := vfs.ReadFile(s.fs, s.path("f")); err != nil || mended != (len(bad) == 1) || !bytes.Equal(got, want) {
			t.Fatalf("%d bytes with blocks %v bad: mended is %t, with error %v", len(sound), bad, mended, err)
		}
	}
}
