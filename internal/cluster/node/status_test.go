package node

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestStatusNamesEachRuleThatIsSlowOnAnyShardOnce(t *testing.T) {
	var status api.Status
	merge(&status, 1, []api.Status{{Slow: []string{"twins"}}, {}, {Slow: []string{"clash", "twins"}}})
	if !slices.Equal(status.Slow, []string{"clash", "twins"}) {
		t.Errorf("%v are slow", status.Slow)
	}
}
