//go:build cgo

package main

import (
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/sdk"
)

// destination is what processes must have in common to share a connection, which costs the nodes far less.
type destination struct {
	nodes, credentials string
	heartbeat          time.Duration
}

type connection struct {
	to     destination
	client *sdk.Client
	users  int
}

var (
	// dialling guards connections and their users. No call that reports takes it.
	dialling    sync.Mutex
	connections = map[destination]*connection{}
)

func connect(to destination) (*connection, error) {
	dialling.Lock()
	defer dialling.Unlock()
	if connections[to] == nil {
		options := []sdk.Option{sdk.WithHeartbeat(to.heartbeat)}
		if to.credentials != "" {
			options = append(options, sdk.WithCredentials(to.credentials))
		}
		client, err := sdk.Dial(strings.Split(to.nodes, ","), options...)
		if err != nil {
			return nil, err
		}
		connections[to] = &connection{to: to, client: client}
	}
	connections[to].users++
	return connections[to], nil
}

func (c *connection) release() {
	dialling.Lock()
	defer dialling.Unlock()
	if c.users--; c.users == 0 {
		delete(connections, c.to)
		_ = c.client.Close() // Each process has told of its own failure.
	}
}
