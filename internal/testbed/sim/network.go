package sim

import (
	"bytes"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
)

type link struct{ from, to uint64 }

// network delivers in order on each link, as a connection does, except when it is noisy.
type network struct {
	latency time.Duration
	// noise is the chance that a message is lost, and also that it is repeated late.
	noise float64
	cut   map[link]bool
	// bulkPerByte is how long a message that carries data holds its link.
	bulkPerByte time.Duration
	// clearAt is when each link has delivered all that is on it.
	clearAt map[link]time.Duration
}

// Send implements replica.Transport.
func (n *Node) Send(to uint64, parts [][]byte) bool {
	w, l := n.world, link{n.ID, to}
	if w.Node(to).core == nil && w.chance(0.5) {
		return false
	}
	if w.net.cut[l] || w.chance(w.net.noise) {
		return true
	}
	data := bytes.Join(parts, nil)
	n.sent += len(data)
	deliver := func() {
		w.Node(to).Do(func(c *replica.Core) {
			if err := c.Receive(n.ID, data); err != nil {
				w.Failf("%v", err)
			}
		})
	}
	w.net.clearAt[l] = max(w.net.clearAt[l], w.now+w.Between(w.net.latency/2, w.net.latency*3/2))
	if len(parts) > 1 {
		end := w.net.clearAt[l] + time.Duration(len(data))*w.net.bulkPerByte
		for at := w.net.clearAt[l] + 20*ms; at < end; at += 20 * ms {
			w.After(at-w.now, func() { w.Node(to).Do(func(c *replica.Core) { c.Arriving(n.ID) }) })
		}
		w.net.clearAt[l] = end
	}
	w.After(w.net.clearAt[l]-w.now, deliver)
	if w.chance(w.net.noise) {
		w.After(w.Between(0, 500*ms), deliver)
	}
	return true
}

// Cut stops messages from one node to another, or lets them through again.
func (w *World) Cut(from, to uint64, cut bool) { w.net.cut[link{from, to}] = cut }

// Isolate cuts a node off both ways, or joins it again.
func (w *World) Isolate(id uint64, cut bool) {
	for _, other := range w.Nodes {
		w.Cut(id, other.ID, cut)
		w.Cut(other.ID, id, cut)
	}
}

// breakConnections tells the others, as a closed socket would.
func (w *World) breakConnections(id uint64) {
	for _, n := range w.Nodes {
		if n.ID != id && !w.net.cut[link{id, n.ID}] {
			w.After(w.Between(w.net.latency, 3*w.net.latency), func() {
				n.Do(func(c *replica.Core) { c.PeerDown(id) })
			})
		}
	}
}
