package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node"
)

// The order comes while the node is opening its folder, and so has yet to stand aside.
func TestANodeThatKeepsAReplacedFolderIsNotAdded(t *testing.T) {
	t.Parallel()
	first, live, _ := replacedWithMore(t)
	m := live[0]
	release := make(chan struct{})
	for _, old := range first {
		old.config.Log = slog.New(slog.NewTextHandler(heldLog{&old.log, "msg=roster", release}, nil))
		old.start()
	}
	time.AfterFunc(time.Second, func() { close(release) })
	err := m.settle(func(ctx context.Context) error {
		return m.Call(ctx, "POST", node.ClusterPath, fmt.Appendf(nil, `{"add":%q}`, first[0].config.Address), nil)
	})
	if e := refusal(t, err); !strings.Contains(e.Message, "empty the folder") || new(m.roster()).ID(first[0].config.Address) != 0 {
		t.Errorf("got %v", e)
	}
}
