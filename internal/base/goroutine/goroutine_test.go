package goroutine

import (
	"runtime"
	"sync"
	"testing"
)

func TestLiveGoroutinesKeepDistinctIDs(t *testing.T) {
	for name, current := range map[string]func() ID{"Current": Current, "fromTrace": fromTrace} {
		const count = 100
		var seen sync.Map
		var begun, ended sync.WaitGroup
		begun.Add(count)
		for range count {
			ended.Go(func() {
				id := current()
				if _, taken := seen.LoadOrStore(id, nil); taken || id == 0 {
					t.Errorf("%s gave %d, which is 0 or taken", name, id)
				}
				begun.Done()
				begun.Wait()
				runtime.GC()
				if later := current(); later != id {
					t.Errorf("%s gave %d and then %d", name, id, later)
				}
			})
		}
		ended.Wait()
	}
}
