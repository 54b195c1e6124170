package node_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/node"
)

func TestANodeThatKeepsAReplacedFolderIsNotAdded(t *testing.T) {
	t.Parallel()
	first, _ := onceRestored(t)
	stopAll(first)
	m := replaceTwoLost(first)[0]
	first[0].start()
	first[1].start()
	first[0].awaitReason("keeps its folder")
	err := m.settle(func(ctx context.Context) error {
		return m.Call(ctx, "POST", node.ClusterPath, fmt.Appendf(nil, `{"add":%q}`, first[0].config.Address), nil)
	})
	if e := refusal(t, err); !strings.Contains(e.Message, "empty the folder") || new(m.roster()).ID(first[0].config.Address) != 0 {
		t.Errorf("got %v", e)
	}
}
