package alert

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestAStaleShardHoldsOpenOnlyTheWaitsThatItHad(t *testing.T) {
	s := newScene(t)
	wait := func(process string, shards ...int) api.Wait {
		return api.Wait{Process: process, For: api.Duration(time.Hour), Shards: shards}
	}
	poll := func(stale []int, waits ...api.Wait) {
		s.poll(&api.Status{Rules: api.RulesVersion{Version: 1}, Stale: stale, Waiting: waits}, false, s.now)
	}
	resolves := func(process string) {
		t.Helper()
		if sent := s.after(time.Minute); len(sent) != 1 || !strings.HasPrefix(sent[0], resolved) || !strings.Contains(sent[0], process) {
			t.Fatalf("sent %q, want %s to resolve", sent, process)
		}
	}
	poll(nil, wait("near", 0), wait("both", 0, 1))
	if sent := s.after(0); len(sent) != 2 {
		t.Fatalf("sent %q", sent)
	}
	poll([]int{1}, wait("near", 0), wait("both", 0))
	poll([]int{1})
	resolves("near")

	// A new leader does not know which shards had it.
	s.failover()
	poll([]int{2})
	s.expect(time.Minute)
	poll(nil)
	resolves("both")
}
