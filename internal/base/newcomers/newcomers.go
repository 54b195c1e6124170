// Package newcomers lets a client outlive the nodes that it was given.
package newcomers

import (
	"slices"
	"sync"
)

// Set holds the nodes that have joined the cluster since a client first heard of its members.
// The program could not have named them. Those that it could, and did not, are left alone: it may
// have meant them to be, or reach them by other addresses.
type Set struct {
	mu           sync.Mutex
	first, since []string
}

// Hear takes a node's list of the members, if it gave one.
func (n *Set) Hear(members []string) {
	if len(members) == 0 {
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.first == nil {
		n.first = members
	}
	// A node's list may be old, so none is dropped for missing from it.
	for _, addr := range members {
		if !slices.Contains(n.first, addr) && !slices.Contains(n.since, addr) {
			n.since = append(n.since, addr)
		}
	}
	n.since = n.since[max(len(n.since)-maxNewcomers, 0):]
}

// maxNewcomers is how many of the latest are remembered.
const maxNewcomers = 16

// List returns their addresses, oldest first.
func (n *Set) List() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.since)
}
