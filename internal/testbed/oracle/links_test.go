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
