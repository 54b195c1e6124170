package verdictlog

import (
	"context"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestNewestAgreesWithReadingForwards(t *testing.T) {
	var l Log
	open(t, &l, vfs.NewMem(1), nil, nil)
	list := generate(100_000)
	appendAll(&l, list, 100)
	for _, c := range []struct{ after, upTo, limit int }{{0, 100_000, 25}, {0, 100_000, 5000}, {99_000, 100_000, 25}, {0, 777, 1}, {5, 5, 1}} {
		want := drain(t, l.NewReader(uint64(c.after), only(7), nil), list)
		want = slices.DeleteFunc(want, func(ordinal uint64) bool { return ordinal > uint64(c.upTo) })
		slices.Reverse(want)
		found, cut, err := l.Newest(t.Context(), only(7), uint64(c.after), uint64(c.upTo), c.limit)
		if err != nil || cut || !slices.EqualFunc(found, want[:min(len(want), c.limit)], func(f Found, ordinal uint64) bool {
			return f.Ordinal == ordinal && f.Verdict.From == list[ordinal-1].From
		}) {
			t.Errorf("%+v gave %d of %d verdicts, cut %v: %v", c, len(found), len(want), cut, err)
		}
	}
	if last := l.LastUse(only(7)); list[last-1].ID != 7 || len(drain(t, l.NewReader(last, only(7), nil), list)) > 0 {
		t.Errorf("the predicate's last verdict is not %d", last)
	}
	over, stop := context.WithCancel(t.Context())
	stop()
	if _, cut, err := l.Newest(over, only(7), 0, 100_000, 1); !cut || err != nil {
		t.Errorf("a search with no time is not cut: %v", err)
	}
}
