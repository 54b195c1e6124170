package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// slowChain plays a clock a that is 7 ms fast, until it is slewed right by 1 s if it mends. Bounds are 10 ms wide.
// Its chain through c to b at 100 ms is prompt, and the one at 200 ms is slow.
type slowChain struct{ mends bool }

func (s slowChain) fast(at int64) int64 {
	if s.mends {
		return min(max(1000-at, 0)/50, 7)
	}
	return 7
}

func (s slowChain) want() verdict.Status {
	if s.mends {
		return verdict.Clear
	}
	return verdict.Uncertain
}

// play returns a's events.
func (s slowChain) play(r *rig, since, until int64, others []string) (sent []*event.Event) {
	for at := since; at <= until; at += 50 {
		a := r.send("a", at+s.fast(at), around(s.fast(at), 5000), ch(1))
		b := []func(*event.Event){around(0, 5000), ch(2)}
		if sent = append(sent, a); at == 100 || at == 200 {
			b = append(b, heard(r.send("c", at+3, around(3, 5000), heard(a))))
		} else {
			r.send("c", at+3, around(3, 5000))
		}
		r.send("b", at+from(150, 20)(at), b...)
		for i := 0; i < len(others) && at%500 == 0; i++ {
			r.offer(frameOf(r.draft(others[i], at, around(3, 5000), ch(int64(10+i)))))
		}
	}
	return sent
}

func TestANewRuleInheritsTheDoubtOfAnExpiredChainThatASlowOneAnswered(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for _, s := range []slowChain{{}, {mends: true}} {
		for _, kind := range []string{"pairs", "all"} {
			for _, others := range []int{0, 30} {
				t.Run(fmt.Sprintf("%+v %s %d", s, kind, others), func(t *testing.T) {
					r, group := newRig(t, clash), pairAnd(others)
					s.play(r, 0, 2000, group[:others])
					r.pass(8 * time.Second)
					r.expectAt(1500, s.want())
					r.expireAll()
					r.apply(ruleOver(kind, "new", group), 2100)
					s.play(r, 2050, 3000, group[:others])
					r.finish()
					r.expectAt(2700, s.want())
				})
			}
		}
	}
}

func TestACopyThatJoinsAfterASlowChainInheritsTheDoubt(t *testing.T) {
	t.Parallel()
	for _, s := range []slowChain{{}, {mends: true}} {
		forBoth(t, func(r *rig) {
			home := newRig(t, clash)
			for _, sent := range s.play(home, 0, 1000, nil) {
				r.save(sent)
			}
			send := copyLater(home, r, around(0, 5000))
			for at := int64(1100); at <= 1600; at += 50 {
				r.save(home.send("a", at+s.fast(at), around(s.fast(at), 5000)))
				send(at, around(0, 5000))
			}
			r.finish()
			r.expectAt(1400, s.want())
		})
	}
}
