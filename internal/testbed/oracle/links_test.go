package oracle_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

func TestEdgeValuesHopsAndGroupsAgreeWithOracleAcrossRestores(t *testing.T) {
	forAll(t, worldsWith(func(f *oracle.Features) { f.Links = true }), agreesAcrossRestores)
}

func TestLateRelaysLoseNoMatchOnEdgesOrBetweenGroups(t *testing.T) {
	forAll(t, []world{{"declared", oracle.Features{Links: true}}}, agreesThoughLate)
}

// In this story a message is early, then a chain is, and the only timely message was sent between the two.
func TestAMessageThatAnEarlyChainOvertookEndsNoDoubt(t *testing.T) {
	script, d := draw(73, oracle.Features{Change: oracle.Midway, Dragged: true, Links: true})
	x := script.Run()
	findings, verdicts := agrees(x, d)
	if len(findings) > 0 {
		t.Error(findings)
	}
	// They are early by the second epsilon only. This event has the first message that p4 sent after the chain began.
	answer := x.Events[slices.IndexFunc(x.Events, func(e *oracle.Event) bool { return e.Process == "p0" && e.Seq == 14 })]
	doubtedTo := x.Eras[1].Since
	for _, v := range verdicts {
		if v.Rule == "dirty" && slices.Equal(v.Processes, []string{"p0", "p4"}) && v.Reason == verdict.Skew && v.From == doubtedTo {
			doubtedTo = v.To
		}
	}
	if doubtedTo != answer.Time {
		t.Errorf("the doubt ends %v before its answer", time.Duration(answer.Time-doubtedTo))
	}
}
