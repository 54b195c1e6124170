// Package newcomers lets a client outlive the nodes that it was given.
package newcomers

import (
	"slices"
	"sync"
)

// Set holds the nodes that a client may use besides those that it was given.
type Set struct {
	mu           sync.Mutex
	first, since []string
}

// Hear takes a node's list of the members, if it gave one. If that has any of the given addresses, the client
// reaches members directly, and may use all. Otherwise it may be meant to go through proxies, and
// takes up only those that join later, which the program could not have named.
func (n *Set) Hear(members, given []string) {
	if len(members) == 0 {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.first == nil {
		n.first = members
	}
	direct := slices.ContainsFunc(given, func(addr string) bool { return slices.Contains(members, addr) })
	// A node's list may be old, so none is dropped for missing from it.
	for _, addr := range members {
		if (direct || !slices.Contains(n.first, addr)) && !slices.Contains(n.since, addr) {
			n.since = append(n.since, addr)
		}
	}
	n.since = n.since[max(len(n.since)-len(members)-maxNewcomers, 0):]
}

// maxNewcomers is how many are remembered beyond the number of members.
const maxNewcomers = 16

// List returns their addresses, oldest first.
func (n *Set) List() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.since)
}
