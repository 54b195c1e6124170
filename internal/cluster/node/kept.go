package node

import "github.com/skewmon/skewmon/internal/serve/api"

// SubscribeKept implements alert.Cluster. Each shard goes on from its place in the cursor, or else from its oldest verdict.
func (n *Node) SubscribeKept(after string, filter api.Filter) (api.Subscription, error) {
	s, err := n.Subscribe(after, filter)
	if merged, ok := s.(*subscription); ok {
		for i := range merged.feeds {
			f := &merged.feeds[i]
			f.detach()
			f.skipsExpired = true
			merged.attach(f)
		}
	}
	return s, err
}
