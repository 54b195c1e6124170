package client

import (
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/base/newcomers"
)

// FollowMembers lets it also ask the nodes that join the cluster, as saved events and
// statuses tell of them. Call it before any request.
func (c *Client) FollowMembers() { c.joined = new(newcomers.Set) }

// known returns the URLs of the nodes that it was given, and then of those that have joined.
func (c *Client) known() []string {
	if c.joined == nil {
		return c.nodes
	}
	joined := slices.DeleteFunc(c.joined.List(), func(node string) bool { return slices.Contains(c.nodes, node) })
	return slices.Concat(c.nodes, joined)
}

// hear takes a list of the members' addresses. If none is one that it knows, it reaches
// them through a proxy, and their own addresses may be out of its reach.
func (c *Client) hear(addresses []string) {
	if c.joined == nil {
		return
	}
	for _, node := range c.known() {
		scheme, address, _ := strings.Cut(node, "://")
		if slices.Contains(addresses, address) {
			members := make([]string, len(addresses))
			for i, address := range addresses {
				members[i] = scheme + "://" + address
			}
			c.joined.Hear(members)
			return
		}
	}
}
