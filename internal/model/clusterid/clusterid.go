// Package clusterid names a cluster, and keeps a client with the one that it met first.
// An address is no such name: another cluster's node may come to use it.
package clusterid

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// ID is drawn at random when a cluster is founded. A node that has yet to find its cluster has 0.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ownBits are those of an ID that a restore draws anew.
const ownBits = 44

// Family is the same for a cluster and all that are restored from its backups. They take each other's cursors, as far as their verdicts are the same.
func (id ID) Family() uint64 { return uint64(id) >> ownBits }

// Restored returns another ID of the family.
func (id ID) Restored(random uint64) ID { return ID(id.Family()<<ownBits | random&(1<<ownBits-1) | 1) }

// ErrOther means that a node is not of the client's cluster.
var ErrOther = errors.New("the node belongs to another cluster")

// Mismatch says that a client of one cluster has reached a node of another, and what to do.
func Mismatch(client, node ID) error {
	if client.Family() == node.Family() {
		return fmt.Errorf("%w (%v) than the one that this client met first (%v): one was restored from a backup, so history may have gone back; "+
			"if the cluster was replaced on purpose, restart the client", ErrOther, node, client)
	}
	return fmt.Errorf("%w (%v) than the one that this client met first (%v); if the cluster was replaced on purpose, restart the client", ErrOther, node, client)
}

// Pin holds the first cluster that a client met. It is safe for concurrent use.
type Pin struct{ id atomic.Uint64 }

// ID is 0 until a cluster has been met.
func (p *Pin) ID() ID { return ID(p.id.Load()) }

// Meet takes a node's cluster, and fails if the client has met another before.
func (p *Pin) Meet(node ID) error {
	p.id.CompareAndSwap(0, uint64(node))
	if first := p.ID(); node != 0 && node != first {
		return Mismatch(first, node)
	}
	return nil
}
