package verdictlog

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestPredicatesWhoseIDsEndAlikeKeepTheirOwnSlots(t *testing.T) {
	var slots [2]int
	for i, spacing := range []uint32{1, 1 << 16} {
		list, spaced := generate(20_000), map[*verdict.Predicate]bool{}
		for _, v := range list {
			if !spaced[v.Predicate] {
				spaced[v.Predicate], v.ID = true, v.ID*spacing
			}
		}
		var l Log
		open(t, &l, vfs.NewMem(1), nil, nil)
		appendAll(&l, list, 50)
		if read := drain(t, l.NewReader(0, nil, nil), list); len(read) != len(list) {
			t.Fatalf("%d of %d verdicts were read", len(read), len(list))
		}
		slots[i] = len(l.table.slots)
	}
	if slots[0] != slots[1] {
		t.Errorf("there are %d slots, and %d with other IDs", slots[1], slots[0])
	}
}
