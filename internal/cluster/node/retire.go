package node

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// RetirePath takes a POST of a Named, and answers with the same once no shard waits for that process.
const RetirePath = "/v1/retire"

// retireEvery is how often a shard that copies a process is told to give it up.
const retireEvery = 100 * time.Millisecond

var (
	locateCall = shardCall[string, api.Position]{"locate", slowWait}
	retireCall = shardCall[entry.Retire, none]{"retire", api.QuorumTimeout}
)

// Named is the body of a request about one process.
type Named struct {
	Process string `json:"process"`
}

// locate reads a request's Named, and finds that process's newest incarnation at its home shard.
func (n *Node) locate(ctx context.Context, w http.ResponseWriter, r *http.Request) (at api.Position, home int, _ error) {
	var named Named
	if err := readJSON(w, r, &named, `{"process":"NAME"}`); err != nil {
		return at, 0, err
	}
	if err := api.CheckSender(r, named.Process); err != nil {
		return at, 0, err
	}
	at, err := locateCall.insistHome(ctx, n, named.Process, named.Process)
	if err != nil {
		return at, 0, err
	}
	if at.Process = named.Process; at.NextSeq == 0 {
		err = api.Errorf(api.CodeNotFound, "no process named %q has saved an event", named.Process)
	}
	return at, n.view.Load().layout.Home(named.Process), err
}

func (h *held) locate(ctx context.Context, process string) (api.Position, error) {
	if err := h.catchUp(ctx); err != nil {
		return api.Position{}, err
	}
	return h.positionOf(process), nil
}

// postRetire begins with the home shard, because the others give up only on what it has sealed.
func (n *Node) postRetire(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), api.QuorumTimeout)
	defer cancel()
	at, home, err := n.locate(ctx, w, r)
	if at.Process != "" {
		if copied := n.newestCopy(ctx, at.Process); copied.NextSeq > 0 && (at.NextSeq == 0 || copied.Incarnation > at.Incarnation) {
			at, err = copied, nil
		}
	}
	if err != nil {
		return err
	}
	retireIn := func(shard int) error {
		_, err := retireCall.insist(ctx, n, shard, entry.Retire{Process: at.Process, Incarnation: at.Incarnation})
		return err
	}
	if err = retireIn(home); err == nil {
		err = cmp.Or(inParallel(len(n.view.Load().held), retireIn)...)
	}
	if err != nil {
		return api.Errorf(api.CodeNoQuorum, "some shards may still wait for %q, so retire it again: %v", at.Process, err)
	}
	api.WriteJSON(w, Named{at.Process})
	return nil
}

// newestCopy finds a process's newest incarnation in any shard. After a restore, that may be one which its home lacks.
func (n *Node) newestCopy(ctx context.Context, process string) api.Position {
	ctx, cancel := n.briefly(ctx, quickWait)
	defer cancel()
	return slices.MaxFunc(inParallel(len(n.view.Load().held), func(shard int) api.Position {
		at, _ := locateCall.ask(ctx, n, shard, process) // A shard that is away fails the request later.
		return at
	}), func(a, b api.Position) int {
		return cmp.Or(cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.NextSeq, b.NextSeq))
	})
}

// retire returns once the shard has given up on the process. Where that is copied, the item
// only starts an inquiry at its home, which lapses if more copies come. So it is repeated.
func (h *held) retire(ctx context.Context, r entry.Retire) (none, error) {
	err := h.catchUp(ctx)
	if layout := h.n.view.Load().layout; err == nil && layout != nil && layout.Home(r.Process) != h.shard {
		// Copies that are still to come would start a new wait.
		err = h.decide(ctx)
	}
	if err != nil {
		return false, err
	}
	for !h.Machine.Retired(r) {
		if err := h.Commit(ctx, h.Build(func(b *entry.Builder) { b.Retire(r) }), func(*shard.Outcome) {}); err != nil {
			return false, err
		}
		if !h.Machine.Retired(r) && !ctxtime.Sleep(ctx, retireEvery) {
			return false, ctx.Err()
		}
	}
	return false, nil
}
