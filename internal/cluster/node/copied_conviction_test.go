package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// measuredSender posts the events of one process, and has its clock measured.
type measuredSender struct {
	*member
	name, ticket string
	seq          int
}

// post returns the event's stamp.
func (s *measuredSender) post(rest string) (stamp string) {
	s.t.Helper()
	s.seq++
	before, wall := socktime.Now(), time.Now().UnixNano()
	head := fmt.Sprintf(`{"process":%q,"seq":%d,"time":%d,"hlc":[%[3]d,0]`, s.name, s.seq, wall)
	line := fmt.Sprintf(`%s,"steady":[%d,%d],%s}`+"\n", head, before, socktime.Now(), rest)
	await.Until(s.t, "a measured event to be saved", func() bool {
		body := line
		if s.ticket == "" {
			body = ""
		}
		r, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, "http://"+s.config.Address+"/v1/events", strings.NewReader(body))
		if err != nil {
			s.t.Fatal(err)
		}
		if s.ticket != "" {
			r.Header.Set(api.ClockHeader, fmt.Sprint(s.ticket, " ", socktime.Now()))
		}
		s.ticket = ""
		answer, err := http.DefaultClient.Do(r)
		if err != nil || answer.Body.Close() != nil || answer.StatusCode != http.StatusOK {
			return false
		}
		s.ticket = fmt.Sprint(answer.Header.Get(api.ClockHeader), " ", socktime.Now())
		return body != ""
	})
	return head + "}"
}

// newestIsMeasured reports whether a process's newest event is measured well within a width. One that is carried back has no estimate.
func (m *member) newestIsMeasured(process string, width time.Duration) bool {
	lines := strings.Split(strings.TrimSpace(m.events(process)), "\n")
	var newest struct {
		Measured struct {
			Bounds   []struct{ Lo, Hi int64 }
			Estimate *int64
		}
	}
	err := json.Unmarshal([]byte(lines[len(lines)-1]), &newest)
	bounds := newest.Measured.Bounds
	return err == nil && newest.Measured.Estimate != nil && bounds[0].Hi-bounds[0].Lo < int64(width/2)
}

// The measured m shows that z's clock is 3 s slow, and leaves. z is at home in another shard than the one that judges their rule.
func TestAnExportKeepsTheDoubtThatALeaverShowedInAnotherShard(t *testing.T) {
	t.Parallel()
	const slow, shards = 3 * time.Second, 2
	const source = "epsilon: 1s\ntopology: [[y, z], [x, y]]\nrules: [{name: r, over: all, processes: ['m*', 'z*'], when: p.v > 0}, {name: other, over: neighbours, when: a.v > 5}]"
	if layout := placement.NewPlan(parseRules(t, source), shards); layout.Home("z") == layout.Home("m") {
		t.Fatal("both are at home in one shard")
	}
	m, seq := startAll(plan(t, 1, shards, source))[0], 0
	witness := measuredSender{member: m, name: "m"}
	sendSlow := func(rest string) (reading int64) {
		seq, reading = seq+1, time.Now().Add(-slow).UnixNano()
		m.send(fmt.Sprintf(`{"process":"z","seq":%d,"time":%d,"hlc":[%d,0],"state":{"v":0,"n":%[1]d}%[4]s}`+"\n", seq, reading, time.Now().UnixNano(), rest))
		return reading
	}
	var sent string
	await.Until(t, "an event to be measured narrowly", func() bool {
		sent = witness.post(`"state":{"v":0}`)
		return m.newestIsMeasured("m", time.Second)
	})
	sendSlow(`,"received":[` + sent + "]")
	witness.post(`"last":true`)
	await.Until(t, "an export to begin with the doubt", func() bool {
		time.Sleep(100 * time.Millisecond)
		from := sendSlow("")
		return slices.ContainsFunc(m.ask("/v1/events", past.Between(from, from+1), "process", "z").lines, func(line string) bool {
			var first struct {
				Doubt struct {
					Clock struct {
						Drag int64 `json:",string"`
					}
				}
			}
			return json.Unmarshal([]byte(line), &first) == nil && first.Doubt.Clock.Drag > int64(slow/2)
		})
	})
}
