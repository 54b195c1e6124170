package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strings"

	"github.com/nats-io/nats-server/v2/server"
)

const serverConfig = `server_name: "%d"
listen: %q
jetstream { store_dir: %q, sync_interval: %s, max_buffered_msgs: 1000000, limits { batch { max_inflight_per_stream: 1000 } } }
cluster { name: bench, listen: %q, routes: ["nats://%s"], compression: off }
`

// node is one NATS server. It asks for no credentials, so use a network that you trust.
type node struct {
	Cluster []string `required:"" placeholder:"HOST:PORT" help:"The three servers' addresses for clients."`
	Routes  []string `required:"" placeholder:"HOST:PORT" help:"Their addresses for each other."`
	Node    int      `required:"" help:"This server's place in both lists, from 0."`
	Data    string   `required:"" type:"path" placeholder:"DIR" help:"Its folder."`
	Sync    string   `default:"always" help:"Its sync_interval."`
}

// Run serves until ctx ends.
func (n *node) Run(ctx context.Context) error {
	if len(n.Cluster) != nodeCount || len(n.Routes) != nodeCount || n.Node < 0 || n.Node >= nodeCount {
		return errors.New("--cluster and --routes need three addresses each, and --node is 0, 1 or 2")
	}
	options := &server.Options{NoSigs: true}
	err := options.ProcessConfigString(fmt.Sprintf(serverConfig, n.Node, listenAt(n.Cluster[n.Node]), filepath.ToSlash(n.Data), n.Sync,
		listenAt(n.Routes[n.Node]), strings.Join(n.Routes, `","nats://`)))
	if err != nil {
		return err
	}
	s, err := server.NewServer(options)
	if err != nil {
		return err
	}
	s.ConfigureLogger()
	s.Start()
	<-ctx.Done()
	s.Shutdown()
	return nil
}

// listenAt keeps only the port of a named host, since a machine's own name often resolves to loopback.
func listenAt(address string) string {
	if _, err := netip.ParseAddrPort(address); err == nil {
		return address
	}
	_, port, _ := net.SplitHostPort(address) // The server refuses an empty port.
	return net.JoinHostPort("0.0.0.0", port)
}
