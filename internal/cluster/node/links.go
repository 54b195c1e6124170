package node

import "github.com/skewmon/skewmon/internal/base/varint"

// arriving tells every replica of a message that is slow to come in, since the heartbeats of all wait behind it.
func (n *Node) arriving(start []byte) {
	r := varint.NewReader(start)
	_, from := r.Uint(), r.Uint()
	for _, h := range n.view.Load().held {
		if h != nil && r.Err() == nil {
			h.Replica.Arriving(from)
		}
	}
}
