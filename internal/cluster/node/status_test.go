package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestStatusNamesEachRuleThatIsSlowOnAnyShardOnce(t *testing.T) {
	var status api.Status
	merge(&status, 1, []api.Status{{Slow: []string{"twins"}}, {}, {Slow: []string{"clash", "twins"}}})
	if !slices.Equal(status.Slow, []string{"clash", "twins"}) {
		t.Errorf("%v are slow", status.Slow)
	}
	status.Rules.Version = 1
	if got := blindSpots(&status); len(got) != 1 || got[0].Name != "slow-rule" || !strings.HasSuffix(got[0].Summary, `["clash" "twins"]`) {
		t.Errorf("the troubles are %+v", got)
	}
}
