package node

import "github.com/skewmon/skewmon/internal/clock/refclock"

// Clock implements api.Backend.
func (n *Node) Clock() *refclock.Clock { return n.clock }
