package node_test

import (
	"fmt"
	"testing"

	"github.com/skewmon/skewmon/internal/model/past"
)

// The early message lies behind much other work, and the state is read as soon as it is saved.
func TestAStateIsNotProvenBeforeTheJudgeHasSeenItsEarlyMessage(t *testing.T) {
	t.Parallel()
	const last = 20_000
	m := startAll(plan(t, 1, 1, ring(3)))[0]
	early := fmt.Sprintf(`{"process":"t0","seq":%d,"time":%d,"hlc":[%[3]d,1],"received":[{"process":"t1","seq":%[1]d,"time":%[3]d,"hlc":[%[3]d,0]}]}`+"\n", last, second(last)-5e7, second(last))
	sent := fmt.Sprintf(`{"process":"t1","seq":%d,"time":%d,"hlc":[%[2]d,0]}`+"\n", last, second(last))
	m.send(steadily("t0", 1, last-1, 0) + early + steadily("t0", last+1, last+9, 0) +
		steadily("t1", 1, last-1, 1) + sent + steadily("t1", last+1, last+9, 1) + steadily("t2", 1, last+9, 2))
	at := second(last + 5)
	first := m.states(at)[0]
	m.awaitDecided(past.Between(at, at+1))
	if s := m.states(at); s[0].Reason != "skew" || s[1].Reason != "skew" {
		t.Fatalf("once that time is decided, the states are %+v", s)
	}
	if first.Certainty == "proven" {
		t.Errorf("the state is %+v", first)
	}
}
