package detect_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"
)

func liveBytes() int64 {
	// What a sync.Pool holds outlives one collection.
	runtime.GC()
	runtime.GC()
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

// Each version is kept for c, which has yet to report. It is not parallel, since it weighs the whole heap.
func TestARuleThatIsOnlyKeptTakesLittleMemory(t *testing.T) {
	skipIfShort(t)
	const versions, most = 50, 16 << 10
	version := func(n int64) string {
		return fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b, c], when: a.ch == b.ch && a.ch != %d}]", -n-1)
	}
	r := newRig(t, version(0))
	play := func(from, to int64) {
		for n := from; n <= to; n++ {
			r.SetRules(parse(t, version(n)), t0+1000*n*ms)
			r.send("a", 1000*n+100, ch(1))
			r.send("b", 1000*n+100, ch(2))
			r.pass(time.Second)
		}
	}
	play(1, 20)
	before := liveBytes()
	play(21, 20+versions)
	if each := (liveBytes() - before) / versions; each > most {
		t.Errorf("each takes %d bytes", each)
	}
	runtime.KeepAlive(r)
}
