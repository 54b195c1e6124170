package host

import (
	"testing"

	"github.com/skewmon/skewmon/internal/store/shard"
)

func digestOf(verdicts uint64) shard.Digest {
	return shard.Digest{Judge: 1, Verdicts: verdicts, Sum: uint32(verdicts * 7919)}
}

func TestVerdictsAreSecondedOnlyByTheSameDigestHereAndElsewhere(t *testing.T) {
	t.Parallel()
	own := func(n uint64) sighting { return sighting{Digest: digestOf(n), own: true} }
	theirs := func(n uint64) sighting { return sighting{Digest: digestOf(n)} }
	otherSum, otherJudge := theirs(5), theirs(5)
	otherSum.Sum++
	otherJudge.Judge++
	for name, test := range map[string]struct {
		seen []sighting
		want uint64
	}{
		"nobody else":            {[]sighting{own(5), own(9)}, 0},
		"only the others":        {[]sighting{theirs(5), theirs(5)}, 0},
		"one that is behind":     {[]sighting{own(5), own(9), theirs(5)}, 5},
		"one that is ahead":      {[]sighting{theirs(5), theirs(9), own(5)}, 5},
		"a lost digest":          {[]sighting{own(5), own(9), theirs(9)}, 9},
		"a slower third":         {[]sighting{own(5), own(9), theirs(9), theirs(5)}, 9},
		"other verdicts":         {[]sighting{own(5), otherSum}, 0},
		"another judge":          {[]sighting{own(5), otherJudge}, 0},
		"one wrong and one same": {[]sighting{otherSum, own(5), theirs(5)}, 5},
	} {
		var v seconding
		for _, s := range test.seen {
			v.see(s)
		}
		if got := v.seconded.Load(); got != test.want {
			t.Errorf("%s: %d verdicts are seconded, not %d", name, got, test.want)
		}
	}
}

func TestAReplicaThatIsFarBehindStillSeconds(t *testing.T) {
	t.Parallel()
	const behind = 5 * mostUnmatched
	var v seconding
	for n := uint64(1); n <= 4*behind; n++ {
		if v.see(sighting{Digest: digestOf(n), own: true}); n > behind {
			v.see(sighting{Digest: digestOf(n - behind)})
		}
		if seconded := v.seconded.Load(); len(v.unmatched) > mostUnmatched || seconded+2*behind < n || seconded > max(n, behind)-behind {
			t.Fatalf("of %d verdicts, %d are seconded, and %d digests are kept", n, seconded, len(v.unmatched))
		}
	}
}

func TestAReplicaThatOpensAgainNeedsAnotherSecond(t *testing.T) {
	t.Parallel()
	var v seconding
	v.see(sighting{Digest: digestOf(5), own: true})
	v.see(sighting{Digest: digestOf(5)})
	v.see(sighting{Digest: digestOf(9), own: true})
	v.forget()
	if v.see(sighting{Digest: digestOf(9)}); v.seconded.Load() != 0 {
		t.Errorf("%d verdicts are seconded", v.seconded.Load())
	}
}
