package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const revisedFlag = 1 << 14

// beginWithout saves a's first event, 2 s late, under a memo that lacks some flags.
func (r *rig) beginWithout(lacks int64) {
	first := frameOf(r.draft("a", 0, ch(1), arrived(2000)))
	result := r.Add(&first)
	memo := varint.NewReader(result.Memo[1:])
	flags := memo.Int()
	result.Memo = append(varint.AppendInts([]byte{result.Memo[0]}, flags&^lacks), result.Memo[len(result.Memo)-memo.Len():]...)
	r.history.Record(first, result)
	r.restore()
}

// a lags by 2 s and steps 1.5 s ahead. The fourth release took that step out of its labels only for a few seconds.
func TestAChunkOfTheFourthReleaseKeepsItsLabels(t *testing.T) {
	t.Parallel()
	for lacks, want := range map[int64]int64{revisedFlag: 7500, 0: 6000} {
		r := newRig(t, clash)
		r.beginWithout(lacks)
		a := teller{from(1000, 1500), always(1999), nil}
		for at := int64(500); at <= 6000; at += 500 {
			r.save(a.draft(r, "a", at))
		}
		if lives, err := r.Extents([]string{"a"}); err != nil || lives[0].Hi != t0+want*ms {
			t.Errorf("without the flags %#x its labels span %v, want up to %d ms: %v", lacks, lives, want, err)
		}
	}
}

// a's first chunk ends at 8 s, and it undoes its step at 12 s.
func TestAStepThatTheFourthReleaseExcusedIsInDoubtAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.beginWithout(revisedFlag)
	a, b := teller{between(1000, 12_000, 1500), always(1999), nil}, teller{never, never, nil}
	for at := int64(500); at <= 20_000; at += 500 {
		r.save(a.draft(r, "a", at, ch(1)))
		r.save(b.draft(r, "b", at, ch(2)))
	}
	r.finish()
	r.expectAt(11_000, verdict.Uncertain)
	r.expectAt(19_000, verdict.Clear)
}
