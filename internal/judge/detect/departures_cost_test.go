package detect_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAHistoryThatComesMemberByMemberIsAdmittedInProportion(t *testing.T) {
	bytesFor := func(members int) uint64 {
		r := newRig(t, anyPairs)
		r.config.EmitGroup, r.config.Trace = func(*verdict.GroupClear) {}, true
		r.restore()
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for i := range members {
			name := fmt.Sprint("db-", i)
			if r.offer(frameOf(r.draft(name, 0, ch(int64(i))))); i >= 100 {
				r.offer(frameOf(r.draft(name, 100, ends)))
			}
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := bytesFor(1500), bytesFor(6000); many > 6*few {
		t.Errorf("1,500 members allocate %d bytes, and 6,000 allocate %d", few, many)
	}
}
