package bytime

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAReadByTimeHasAWitnessThatAnotherFollowed(t *testing.T) {
	r, group := newRig(t, vfs.NewMem(1), "d"), pair(0, "two")
	group.Processes = []string{"a", "b", "c"}
	first, second := violation(group, origin+1000*ms, 4000*ms), violation(group, origin+1500*ms, 5500*ms)
	second.Until = origin + 5000*ms
	r.publish(first, second, span(group, verdict.None, origin+7000*ms, origin+8000*ms))
	p, view := past.Between(origin+2000*ms, origin+3000*ms), r.view()
	lasting, _, err := view.Lasting(p, true)
	r.must(err)
	window := past.Window{Period: p, Surveyed: []uint64{view.Last}, Lasting: [][]uint64{lasting}}
	if !window.Covers(0, 2, &second) {
		t.Fatal("the later witness is left out")
	}
	if !window.Covers(0, 1, &first) {
		t.Error("a read of 2 s to 3 s leaves out the witness of 1 s to 5 s")
	}
}
