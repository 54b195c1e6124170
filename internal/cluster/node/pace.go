package node

import "context"

// Pace implements api.History.
func (n *Node) Pace(ctx context.Context) func() error { return n.pacer.Pace(ctx) }

func (n *Node) watchLoad(ctx context.Context) { n.pacer.WatchLoad(ctx, n.savedEvents) }

func (n *Node) savedEvents() (events uint64) {
	for _, h := range n.view.Load().held {
		if h != nil {
			events += h.Machine.Usage().Events
		}
	}
	return events
}
