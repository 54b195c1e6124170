package node_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node"
)

// One copy makes no quorum, so the message must name its fellows.
func TestTheEventsOfAReplacedFolderCanBeReadAsItsMessageSays(t *testing.T) {
	t.Parallel()
	first := startAll(plan(t, 3, 1, ring(8)))
	kept, fellows := first[0], first[1:]
	first[2].wantsHoldings(8, kept.fill(8, 1, 2))
	first[2].stop()
	saved := kept.fill(8, 3, 3)
	stopAll(first)
	first[1].wipe()
	startTrusting(fellows)[0].send(rerun(0))
	later := replaceAll(fellows, first[:1])
	kept.start()
	kept.awaitReason("its former fellows, empty if need be")
	stopAll(slices.Concat(first, later))
	for _, m := range fellows {
		m.wipe()
	}
	startTrusting(first)[0].wantsHoldings(8, saved)
}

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
