package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/serve/alert"
)

// Each set of members after the violation is large, brief and clear, and so gets no verdict.
func TestAnAlertResolvesThoughItsLargeGroupNeverRests(t *testing.T) {
	t.Parallel()
	var newest atomic.Value
	webhook := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var m alert.Message
		if json.NewDecoder(r.Body).Decode(&m) == nil && len(m.Episodes) > 0 {
			newest.Store(m.Episodes[0].Status)
		}
	}))
	defer webhook.Close()
	members := plan(t, 1, 1, "epsilon: 1ms\nrules: [{name: r, over: all, processes: ['w*'], size: 70, when: p.channel > 0}]")
	members[0].config.Alerts = alert.Config{Webhooks: []string{webhook.URL}, Hold: time.Second, Repeat: time.Hour, UncertainFor: time.Hour, WaitFor: time.Hour}
	m, seqs, step := startAll(members)[0], []int{}, int64(0)
	// Each step is 20 ms, and has an event of every member.
	joinAt := func(channel, joiners int) {
		var batch strings.Builder
		seqs, step = append(seqs, make([]int, joiners)...), step+1
		for i := range seqs {
			state := ""
			if seqs[i]++; seqs[i] == 1 {
				state = fmt.Sprintf(`,"state":{"channel":%d}`, channel)
			}
			fmt.Fprintf(&batch, `{"process":"w%d","seq":%d,"time":%d%s}`+"\n", i, seqs[i], origin+step*20e6, state)
		}
		m.send(batch.String())
	}
	joinAt(1, 70)
	joinAt(1, 0)
	joinAt(1, 0)
	await.Until(t, "the alert", func() bool { return newest.Load() == "firing" })
	await.Until(t, "its end", func() bool {
		joinAt(0, 1)
		time.Sleep(20 * time.Millisecond)
		return newest.Load() == "resolved"
	})
}
