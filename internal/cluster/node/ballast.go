package node

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// To delete history takes some room, for a tick and a checkpoint. So a node whose volume is filling
// sets some aside in two files. The first goes as soon as the volume is full, so that the node goes on
// answering. Other files or idle ticks may use that up, so the second goes only once history is due to expire.
var ballastFiles = [...]string{"ballast-1", "ballast-2"}

// A volume is filling once it has room for under fillingAt of those.
const fillingAt = 32

func (n *Node) keepBallast(ctx context.Context) {
	for again := true; again; again = ctxtime.Sleep(ctx, 5*tendEvery) {
		var held int64
		for i, name := range ballastFiles {
			held += n.adjustBallast(path.Join(n.cfg.Dir, name), i == 0)
		}
		n.ballast.Store(held)
	}
}

// adjustBallast returns the file's size. What fails is tried again at the next call.
func (n *Node) adjustBallast(name string, first bool) int64 {
	free, total, err := n.cfg.FS.Space(n.cfg.Dir)
	if err != nil {
		return 0
	}
	names, _ := n.cfg.FS.List(n.cfg.Dir)
	size, exists := int64(quota.Ballast(uint64(total))), slices.Contains(names, path.Base(name))
	switch full := free < size; {
	case exists && (free > 2*fillingAt*size || full && (first || n.hasHistoryToExpire())):
		exists = n.cfg.FS.Remove(name) != nil
	case !exists && free < fillingAt*size && free > 4*size:
		exists = allocate(n.cfg.FS, name, size) == nil
	}
	if !exists {
		return 0
	}
	return size
}

func allocate(fsys vfs.FS, name string, size int64) error {
	f, err := fsys.Create(name)
	if err != nil {
		return err
	}
	if err := errors.Join(f.Allocate(size), f.Close()); err != nil {
		return errors.Join(err, fsys.Remove(name))
	}
	return nil
}

func (n *Node) hasHistoryToExpire() bool {
	return slices.ContainsFunc(n.view.Load().held, func(h *held) bool {
		if h == nil {
			return false
		}
		usage, limits := h.Machine.Usage(), h.limits()
		budget := limits.Disk
		// The machine lacks what it has had no room to apply, and the log still has what it could not drop.
		kept := max(usage.Bytes, uint64(h.Replica.Status().LogBytes))
		return limits.Due > 0 || shard.BudgetFor(kept) >= min(budget, cmp.Or(usage.Budget, budget)) || n.cfg.Retain > 0 && usage.Age > n.cfg.Retain
	})
}
