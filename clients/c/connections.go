//go:build cgo

package main

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/sdk"
)

// destination is what processes must have in common to share a connection, which costs the nodes far less.
// It has what the folder of credentials holds, since that may be replaced.
type destination struct {
	nodes       string
	credentials secure.Client
	heartbeat   time.Duration
}

type connection struct {
	to destination
	// client dials at its first call, so that no other connection waits for that.
	client func() (*sdk.Client, error)
	users  int
}

var (
	// sharing guards connections and their users. No call that reports takes it.
	sharing     sync.Mutex
	connections []*connection
)

func (d destination) equal(other destination) bool {
	return d.nodes == other.nodes && d.heartbeat == other.heartbeat && d.credentials.Equal(other.credentials)
}

func (d destination) dial() (*sdk.Client, error) {
	return sdk.Dial(strings.Split(d.nodes, ","), sdk.WithHeartbeat(d.heartbeat), sdk.WithTLS(d.credentials.TLS), sdk.WithToken(d.credentials.Token))
}

// connect returns a connection, which the caller must release.
func connect(to destination) *connection {
	sharing.Lock()
	defer sharing.Unlock()
	connections = slices.DeleteFunc(connections, func(c *connection) bool { return c.to.equal(to) && c.turnedAway() })
	i := slices.IndexFunc(connections, func(c *connection) bool { return c.to.equal(to) })
	if i < 0 {
		i, connections = len(connections), append(connections, &connection{to: to, client: sync.OnceValues(to.dial)})
	}
	connections[i].users++
	return connections[i]
}

// turnedAway reports whether the nodes refuse it, or are another cluster's. A new process must then find out for itself.
func (c *connection) turnedAway() (away bool) {
	opened.Range(func(_, found any) bool {
		p := found.(*process)
		if p.connection != c {
			return true
		}
		status := p.Status()
		away = wire.IsRefusal(status.Err) || errors.Is(status.Err, sdk.ErrOtherCluster)
		return !away && status.Err != nil
	})
	return away
}

func (c *connection) release() {
	sharing.Lock()
	c.users--
	last := c.users == 0
	if last {
		connections = slices.DeleteFunc(connections, func(other *connection) bool { return other == c })
	}
	sharing.Unlock()
	if client, err := c.client(); last && err == nil {
		_ = client.Close() // Each process has told of its own failure.
	}
}
