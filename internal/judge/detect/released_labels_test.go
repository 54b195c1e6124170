package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/varint"
)

// a lags by 2 s and steps 1.5 s ahead. The fourth release took that step out of its labels only for a few seconds.
func TestAChunkOfTheFourthReleaseKeepsItsLabels(t *testing.T) {
	t.Parallel()
	const revisedFlag = 1 << 14
	for lacks, want := range map[int64]int64{revisedFlag: 7500, 0: 6000} {
		r := newRig(t, clash)
		first := frameOf(r.draft("a", 0, ch(1), arrived(2000)))
		result := r.Add(&first)
		memo := varint.NewReader(result.Memo[1:])
		flags := memo.Int()
		result.Memo = append(varint.AppendInts([]byte{result.Memo[0]}, flags&^lacks), result.Memo[len(result.Memo)-memo.Len():]...)
		r.history.Record(first, result)
		r.restore()
		a := teller{from(1000, 1500), always(1999), nil}
		for at := int64(500); at <= 6000; at += 500 {
			r.save(a.draft(r, "a", at))
		}
		if lives, err := r.Extents([]string{"a"}); err != nil || lives[0].Hi != t0+want*ms {
			t.Errorf("without the flags %#x its labels span %v, want up to %d ms: %v", lacks, lives, want, err)
		}
	}
}
