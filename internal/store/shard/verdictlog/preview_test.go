package verdictlog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// wokenReader reads previews, but only when it has been woken.
type wokenReader struct {
	*Reader
	wake chan struct{}
	got  []string
	// source reads the saved verdicts in another log, and want is what it has given.
	source *Reader
	want   []string
}

func newWokenReader(l, source *Log, filter Filter) *wokenReader {
	r := &wokenReader{wake: make(chan struct{}, 1), source: source.NewReleasedReader(0, filter, nil)}
	r.Reader = l.NewReleasedReader(0, filter, r.wake)
	r.AllowPreviews()
	r.wake <- struct{}{}
	return r
}

func (r *wokenReader) isUpToDate(t *testing.T) bool {
	t.Helper()
	if len(r.wake) > 0 {
		<-r.wake
		r.got = append(r.got, spell(t, r.Reader)...)
	}
	r.want = append(r.want, spell(t, r.source)...)
	same := slices.Equal(r.got, r.want)
	r.got, r.want = nil, nil
	return same
}

// judgeRound appends what a judge might find at one entry.
func judgeRound(l *Log, list []verdict.Verdict, round int) {
	fill(l, list[round*100:][:1+round*7%100], rand.New(rand.NewPCG(uint64(round), 2)), 300)
}

func TestAFollowerGetsTheSavedVerdictsThoughItsJudgeIsBehindOrWrong(t *testing.T) {
	t.Parallel()
	list := generate(12_000)
	for seed := range uint64(4) {
		// Every second judge finds the verdicts of other rounds.
		rng, astray := rand.New(rand.NewPCG(seed, 1)), 20*int(seed%2)
		source, own := newLog(t), newLog(t)
		readers := []*wokenReader{newWokenReader(own, source, nil), newWokenReader(own, source, naming("p7")), newWokenReader(own, source, naming("m00002"))}
		plain := own.NewReleasedReader(0, nil, nil)
		var saved []Stretch
		for round, judged, applied := 0, 0, 0; round < 100; round++ {
			judgeRound(source, list, round)
			s := export(t, source, source.Released(), source.head.ordinal)
			if saved = append(saved, s); !own.Preview(s) {
				t.Fatalf("seed %d: round %d has no preview", seed, round)
			}
			source.Release(s.Last)
			for ; judged <= round && rng.IntN(5) > 1; judged++ {
				judgeRound(own, list, judged+astray)
			}
			for ; applied < judged && rng.IntN(5) > 0; applied++ {
				if s := saved[applied]; !own.Holds(s) && own.Overwrite(s, s.After) != nil {
					t.Fatalf("seed %d: round %d cannot be overwritten", seed, applied)
				}
				own.Release(saved[applied].Last)
			}
			for i, r := range readers {
				if rng.IntN(3) > 0 && !r.isUpToDate(t) {
					t.Fatalf("seed %d: after round %d, reader %d has not had just the saved verdicts", seed, round, i)
				}
			}
			if spell(t, plain); plain.Passed() > own.Released() {
				t.Fatalf("seed %d: a reader has had previews without asking", seed)
			}
		}
	}
}

func TestAStretchHasNoPreviewAfterAGapOrAcrossAnExpiry(t *testing.T) {
	t.Parallel()
	list, source, own := generate(10_000), newLog(t), newLog(t)
	appendAll(source, list[:100], 1)
	appendAll(own, list[:100], 1)
	source.Expire(source.Mark())
	appendAll(source, list[9900:], 1)
	own.Release(100)
	if own.Preview(export(t, source, 100, 150)) {
		t.Error("there is a preview by slots that may have other numbers")
	}
	if own.Expire(own.Mark()); own.Preview(export(t, source, 150, 200)) || !own.Preview(export(t, source, 100, 150)) || own.Previewed() != 150 {
		t.Errorf("the previews reach %d, not 150", own.Previewed())
	}
}
