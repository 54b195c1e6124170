package node

import (
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestStatusNamesEachRuleThatIsFullOnAnyShardOnce(t *testing.T) {
	var status api.Status
	merge(&status, 1, []api.Status{{Full: []string{"twins"}}, {}, {Full: []string{"clash", "twins"}}})
	if !slices.Equal(status.Full, []string{"clash", "twins"}) {
		t.Errorf("%v are full", status.Full)
	}
}
