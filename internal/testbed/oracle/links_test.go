package oracle_test

import (
	"testing"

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
	if findings, _ := agrees(script.Run(), d); len(findings) > 0 {
		t.Error(findings)
	}
}
