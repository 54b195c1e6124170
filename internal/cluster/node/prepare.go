package node

import (
	"context"
	"runtime"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// A replica saves nothing while it applies an entry, and a million edges take seconds to parse. So all nodes parse
// large rules before those are proposed, and their replicas find them ready.
const (
	askPrepare    = transport.Method[[]byte, none]("prepare")
	leastPrepared = 1 << 20
	keepPrepared  = time.Minute
)

// PrepareRules implements api.Backend. A node that does not answer soon enough parses them as it applies them.
func (n *Node) PrepareRules(ctx context.Context, set *rules.Set) {
	source, v := set.Marshal(), n.view.Load()
	if len(source) < leastPrepared || v.roster == nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		began := time.Now()
		_, _ = n.prepare(ctx, source) // They have been parsed once already.
		time.AfterFunc(slowWait+2*time.Since(began), cancel)
	}()
	inParallel(len(v.roster.Members), func(i int) error {
		ctx, stop := v.whileLively(ctx, v.roster.Members[i].ID)
		defer stop()
		_, err := askPrepare.Call(ctx, n.calls, v.roster.Members[i].Address, source)
		return err
	})
}

// prepare holds a source's set for a while, so that rules.ParseSaved gives it again, and placement.NewLayout finds its work done.
func (n *Node) prepare(_ context.Context, source []byte) (none, error) {
	set, err := rules.ParseSaved(source)
	if layout := n.view.Load().layout; err == nil && layout != nil {
		placement.NewLayout(layout.Plan, set)
	}
	time.AfterFunc(keepPrepared, func() { runtime.KeepAlive(set) })
	return false, err
}
