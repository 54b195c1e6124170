package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

// differing returns the states from one number up to another of each of 40 processes. No two are alike.
func differing(prefix string, began time.Time, from, to int) string {
	var events strings.Builder
	for n := from * 40; n < to*40; n++ {
		fmt.Fprintf(&events, `{"process":"%s-%d","seq":%d,"time":%d,"state":{"k":%d}}`+"\n", prefix, n%40, n/40+1, began.Add(time.Duration(n)*time.Millisecond).UnixNano(), n)
	}
	return events.String()
}

func TestATeamsSendersWaitUntilItsVerdictsArePaidFor(t *testing.T) {
	t.Parallel()
	s, began := startSecured(t, local.Config{Nodes: 3}), time.Now().Add(-5*time.Second)
	send := func(team string, node int, events string) (int, string) {
		status, refusal := s.ask(team, node, "POST /v1/events?history=true", events)
		return status, fmt.Sprint(refusal)
	}
	for _, team := range [][3]string{{"radio", "t", "!="}, {"db", "db", "=="}} {
		s.as("admin", 0, "token", "add", team[0], "--processes", team[1]+"-*", "--set", team[0], "--rate", "10kB")
		rule := fmt.Sprintf("rules: [{name: of-%s, over: pairs, processes: [%s-*], when: a.k %s b.k}]", team[0], team[1], team[2])
		if _, refusal := s.ask(team[0], 0, "PUT /v1/rules?set="+team[0], rule); refusal != nil {
			t.Fatal(refusal)
		}
	}
	// A request costs under 2 s of the rate, and its verdicts far more.
	sent := 0
	for node := range s.Nodes {
		await.Until(t, "each node refuses the team, and names its rule", func() bool {
			status, refusal := send("radio", node, differing("t", began, sent, sent+5))
			if status == http.StatusOK {
				sent += 5
			}
			return status == http.StatusTooManyRequests && strings.Contains(refusal, "of-radio")
		})
	}
	if status, refusal := send("db", 1, differing("db", began, 0, 1)); status != http.StatusOK {
		t.Errorf("another team is refused: %s", refusal)
	}
}
