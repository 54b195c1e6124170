package check

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// bystanders is a trace of right clocks, all on from 1 to 2 s. a is measured, and hears from a peer that is in no rule. b and c may give true offsets.
func bystanders(peerAhead int64, offset string) string {
	const start, ms = 1_790_000_000e9, 1e6
	var trace strings.Builder
	for i := range int64(31) {
		at := start + i*100*ms
		own := fmt.Sprintf(`"seq":%d,"time":%d,"state":{"on":%t},"last":%t,"arrived":%d`, i+1, at, 10 <= i && i < 20, i == 30, at+ms)
		sent := at - ms + peerAhead*ms
		stamp := fmt.Sprintf(`"process":"peer","seq":%d,"time":%d,"hlc":[%[2]d,0]`, i+1, sent)
		measured := fmt.Sprintf(`"measured":{"acked":%d,"bounds":[{"ref":7,"lo":-102400,"hi":102400}]}`, i)
		fmt.Fprintf(&trace, `{%s,"arrived":%d}`+"\n", stamp, at)
		fmt.Fprintf(&trace, `{"process":"a",%s,%s,"hlc":[%d,1],"received":[{%s}]}`+"\n", own, measured, max(at, sent), stamp)
		for _, process := range []string{"b", "c"} {
			fmt.Fprintf(&trace, `{"process":%q,%s,"hlc":[%d,0]%s}`+"\n", process, own, at, offset)
		}
	}
	return trace.String()
}

func TestAFastPeerHidesNoViolationOfGoodClocks(t *testing.T) {
	for name, rule := range map[string]string{
		"pair":  "over: pairs, processes: [a, b], when: a.on && b.on",
		"count": "over: all, processes: [a, b, c], at_least: 2, when: p.on",
	} {
		t.Run(name, func(t *testing.T) {
			set, err := rules.Parse([]byte("epsilon: 5ms\nrules: [{name: on, "+rule+"}]"), "")
			if err != nil {
				t.Fatal(err)
			}
			reported := func(peerAhead int64, offset string) bool {
				found, err := Run(t.Context(), set, strings.NewReader(bystanders(peerAhead, offset)), func(*verdict.Verdict) {})
				if err != nil {
					t.Fatal(err)
				}
				return found.Proven+found.Possible > 0
			}
			if !reported(0, "") {
				t.Fatal("the violation is not reported though all clocks are right")
			}
			if !reported(40, `,"offset":[-250000,250000]`) {
				t.Error("a peer that is 40 ms fast hides a violation of senders that give offsets")
			}
			if !reported(40, "") {
				t.Error("a peer that is 40 ms fast hides a violation of 1 s")
			}
		})
	}
}
