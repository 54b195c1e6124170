package reading

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
)

func TestEachVerdictOfARunGetsItsOwnCursor(t *testing.T) {
	random, eras := rand.New(rand.NewPCG(1, 2)), shard.Eras{{After: 40, ID: 35}, {After: 1300, ID: 36}}
	for _, strand := range []api.Strand{{}, {Shard: 1, Of: 3}} {
		s := subscription{tag: "tag", strand: strand, feeds: []feed{{after: 5}, {shard: 1, eras: eras}, {shard: 2, after: 37}}}
		for s.reading = &s.feeds[1]; s.reading.after < 50_000; {
			s.reading.after += 1 + random.Int64N(1<<random.IntN(8))
			want := strconv.FormatInt(s.reading.after, 36)
			if era := eras.Of(uint64(s.reading.after)); era != 0 {
				want += "~" + strconv.FormatUint(uint64(era), 36)
			}
			if strand.Of == 0 {
				want = "tag.5_" + want + ".11"
			}
			if got := s.Cursor(); got != want {
				t.Fatalf("the cursor is %q; want %q", got, want)
			}
		}
	}
}
