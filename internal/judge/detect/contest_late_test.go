package detect_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestAContestCoversAPartnerWhoseFirstEventsComeAfterIt(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, rule := range map[string]string{"pairs": "over: pairs, when: a.ch == b.ch", "all": "over: all, size: 2, when: p.ch == 7"} {
		for _, others := range []int{0, 40} {
			if others > 0 && name == "all" {
				continue
			}
			t.Run(fmt.Sprint(name, others), func(t *testing.T) {
				r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: clash, processes: ['w-*'], "+rule+"}\n")
				early := []string{"w-a"}
				r.send("w-a", 0, ch(1))
				for i := range others {
					early = append(early, fmt.Sprint("w-", i))
					r.send(early[i+1], 0, ch(int64(100+i)))
				}
				r.beat(100, early...)
				r.Contest("w-a", time.Second)
				r.beat(1000, early...)
				r.pass(2 * time.Second)
				r.beat(2000, early...)
				r.beat(3000, early...)
				r.send("w-b", 0, ch(2))
				r.beat(3000, "w-b")
				r.beat(4000, append(early, "w-b")...)
				r.finish()
				doubted := false
				for _, v := range r.verdicts {
					if strings.Join(v.Processes, " ") != "w-a w-b" || v.To <= t0+100*ms || v.From >= t0+1000*ms {
						continue
					}
					if doubted = true; v.Status != verdict.Uncertain {
						t.Errorf("%d to %d ms is %s", (v.From-t0)/ms, (v.To-t0)/ms, v.Status)
					}
				}
				if !doubted {
					t.Errorf("the contested time has no verdict:\n%s", r.transcript())
				}
			})
		}
	}
}
