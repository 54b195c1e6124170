package transport

import (
	"net"
	"net/netip"
	"slices"
	"time"
)

// maxCallers bounds the list of callers.
const maxCallers = 64

// RedialsWithin is how soon a node that begins to listen at addr is dialled by any running peer
// that has a Link to it. A dial to a machine that was down waits a second for TCP to try again.
func RedialsWithin(addr string) time.Duration {
	host, _, _ := net.SplitHostPort(addr)
	if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || host == "localhost" {
		return 3 * lastRedial
	}
	return dialTimeout + 3*lastRedial
}

func (p *Port) noteCaller(h hello) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if (p.cluster == 0 || p.cluster == h.Cluster) && h.Cluster != 0 && h.To == p.cfg.Self && len(p.callers) < maxCallers && !slices.Contains(p.callers, h.From) {
		p.callers = append(p.callers, h.From)
	}
}

// Callers lists the nodes of its cluster that have dialled this one, or of any cluster while it has none.
func (p *Port) Callers() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.callers)
}

// ForgetCaller takes one off that list, until it dials again.
func (p *Port) ForgetCaller(addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.callers = slices.DeleteFunc(p.callers, func(caller string) bool { return caller == addr })
}
