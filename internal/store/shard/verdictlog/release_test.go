package verdictlog

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAReaderOfReleasedVerdictsGetsEachOnceAndNoneEarly(t *testing.T) {
	list := generate(20_000)
	for _, filter := range []Filter{nil, only(list[0].ID), naming("m00007")} {
		var l Log
		open(t, &l, vfs.NewMem(1), nil, nil)
		wake := make(chan struct{}, 1)
		r := l.NewReleasedReader(0, filter, wake)
		_, got := lines(t, r)
		appendAll(&l, list[:10_000], 100)
		l.AppendGroup(quietSecond(30, 0))
		appendAll(&l, list[10_000:], 100)
		if len(wake) > 0 {
			t.Errorf("%v is woken before any release", filter)
		}
		_, last := l.Bounds()
		_, want := lines(t, l.NewReader(0, filter, nil))
		for limit := uint64(0); limit < last+37; limit += 37 {
			l.Release(min(limit, last))
			if len(wake) > 0 {
				<-wake
				_, more := lines(t, r)
				got = append(got, more...)
			}
			if due, _ := slices.BinarySearch(want, limit+1); len(got) != due || r.Passed() > limit {
				t.Fatalf("up to %d, %v gives %d verdicts, not %d, and has passed %d", limit, filter, len(got), due, r.Passed())
			}
		}
		if !slices.Equal(got, want) || len(want) == 0 {
			t.Errorf("%v gives other verdicts than its %d", filter, len(want))
		}
	}
}
