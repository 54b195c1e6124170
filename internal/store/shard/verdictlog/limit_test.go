package verdictlog

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAReaderWithARisingLimitGetsEachVerdictOnceAndNoneEarly(t *testing.T) {
	var l Log
	open(t, &l, vfs.NewMem(1), nil, nil)
	list := generate(20_000)
	appendAll(&l, list[:10_000], 100)
	l.AppendGroup(quietSecond(30, 0))
	appendAll(&l, list[10_000:], 100)
	_, last := l.Bounds()
	for _, filter := range []Filter{nil, only(list[0].ID), naming("m00007")} {
		_, want := lines(t, l.NewReader(0, filter, nil))
		var got []uint64
		r := l.NewReader(0, filter, nil)
		for limit := uint64(0); limit < last+37; limit += 37 {
			for more := true; more; {
				var err error
				if more, err = r.ReadUpTo(limit, func(*verdict.Verdict) { got = append(got, r.After()) }); err != nil {
					t.Fatal(err)
				}
			}
			if due, _ := slices.BinarySearch(want, limit+1); len(got) != due || r.Stopped() != (due < len(want)) {
				t.Fatalf("up to %d, %v gives %d verdicts, not %d; stopped is %t", limit, filter, len(got), due, r.Stopped())
			}
		}
		if !slices.Equal(got, want) || len(want) == 0 {
			t.Errorf("%v gives other verdicts than its %d", filter, len(want))
		}
	}
}
