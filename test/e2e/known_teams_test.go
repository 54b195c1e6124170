package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

// The rule reads what another token sends.
func TestARateBoundsTheVerdictsOfItsTokensSet(t *testing.T) {
	t.Parallel()
	const rate = 1000
	bug, s := knownbug.Sometimes(t, "rate-does-not-bound-history"), startSecured(t, local.Config{Nodes: 1})
	s.as("admin", 0, "token", "add", "radio", "--processes", "t-*", "--set", "radio", "--rate", fmt.Sprint(rate))
	var events strings.Builder
	before, began := s.historyBytes(), time.Now()
	for n := range 2000 {
		fmt.Fprintf(&events, `{"process":"db-%d","seq":%d,"time":%d,"state":{"k":%d},"last":%t}`+"\n", n%40, n/40+1, began.Add(time.Duration(n-5000)*time.Millisecond).UnixNano(), n, n >= 1960)
	}
	for _, request := range [][3]string{
		{"radio", "PUT /v1/rules?set=radio", "rules: [{name: careless, over: pairs, processes: [db-*], when: a.k != b.k}]"},
		{"send", "POST /v1/events?history=true", events.String()},
	} {
		if _, refusal := s.ask(request[0], 0, request[1], request[2]); refusal != nil {
			t.Fatal(refusal)
		}
	}
	for ; time.Since(began) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
		if grown, allowed := s.historyBytes()-before, float64(events.Len())+rate*time.Since(began).Seconds(); grown > 2*allowed {
			bug.Shows("the history grew by %.0f bytes, where the events and the rate allow %.0f", grown, allowed)
		}
	}
}
