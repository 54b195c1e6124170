package node

import (
	"context"
	"errors"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// LeadsControl reports whether this node leads the control shard, and so is the
// one to do what the cluster should do only once, such as sending alerts. A backlog does not end that.
func (n *Node) LeadsControl() bool {
	h := n.view.Load().replica(controlShard)
	return h != nil && h.Serving() && h.Leads()
}

// Get reads the control shard's store, on a node that holds it.
func (n *Node) Get(key string) (value []byte, version uint64) {
	if h := n.view.Load().replica(controlShard); h != nil {
		return h.Machine.Get(key)
	}
	return nil, 0
}

// Put writes the control shard's store, if the key is still at that version. It waits for any backlog.
func (n *Node) Put(ctx context.Context, key string, value []byte, ifVersion uint64) error {
	h := n.view.Load().replica(controlShard)
	if h == nil {
		return errors.New("this node does not hold the control shard")
	}
	won, err := h.awaitControl(ctx, func(b *entry.Builder) { b.Put(entry.Put{Key: key, Value: value, IfVersion: ifVersion}) })
	if err == nil && !won {
		err = errors.New("another node has written the key")
	}
	return err
}
