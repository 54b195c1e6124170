// Package local runs a cluster on this machine, one process for each node, and
// can kill, freeze, restart and wipe each of them.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	defaultNodes = 3
	// addressesFile lets a cluster restart on the addresses that name its members.
	addressesFile   = "addresses"
	addressesHeader = "# skewmon local cluster, version 1\n"
)

// Config describes a cluster.
type Config struct {
	// Binary is the skewmon program. It defaults to the running one.
	Binary string
	// Command is the command that runs a node. It defaults to "node".
	Command string
	// Dir holds a folder and a log for each node. A Dir that was used before
	// brings back the same nodes on the same addresses.
	Dir string
	// Rules is the path of the rules file that seeds the cluster.
	Rules string
	// Nodes is the size of a new cluster. It defaults to 3.
	Nodes int
	// Founders, if not 0, is how many of them found it. Start leaves the rest for the caller to start and add.
	Founders int
	// Port, if not 0, is the first of the consecutive ports that a new cluster
	// prefers. A node whose port is taken gets a free one.
	Port int
	// Credentials is a folder that secure.Create wrote, or empty for none.
	Credentials string
	// DividesVolume tells the nodes that they share one, which an earlier release does not understand.
	DividesVolume bool
	// Args and Env are added to every node's. Nodes inherit no SKEWMON_ variable.
	Args, Env []string
	// Cores, if not nil, lists the cores to which each node is pinned.
	Cores [][]int
}

// Cluster is a set of node processes.
type Cluster struct {
	Nodes []*Node

	config      Config
	credentials secure.Client
	ports       []*Reservation
	// returning says that the folder has been used before.
	returning bool
}

// Start runs a cluster, and returns once every node is ready.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := c.Start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// New chooses the nodes' addresses and starts nothing, so that the caller can
// adjust each Node first.
func New(config Config) (*Cluster, error) {
	c := &Cluster{config: config}
	if err := c.prepare(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) prepare() (err error) {
	if c.config.Binary == "" {
		if c.config.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.config.Credentials != "" {
		if c.credentials, err = secure.LoadClient(filepath.Join(c.config.Credentials, string(secure.Admin))); err != nil {
			return fmt.Errorf("%s is not a folder that `skewmon secure` wrote: %w", c.config.Credentials, cmp.Or(errors.Unwrap(err), err))
		}
	}
	if err := os.MkdirAll(c.config.Dir, 0o700); err != nil {
		return err
	}
	path := filepath.Join(c.config.Dir, addressesFile)
	saved, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		if err = c.choosePorts(); err == nil {
			err = c.saveAddresses()
		}
	case err == nil:
		c.returning = true
		err = c.reclaimPorts(path, string(saved))
	}
	return err
}

func (c *Cluster) saveAddresses() error {
	text := addressesHeader + strings.Join(c.Addresses(), "\n") + "\n"
	return os.WriteFile(filepath.Join(c.config.Dir, addressesFile), []byte(text), 0o600)
}

// Add appends a node that is not started, and is not yet a member of the running
// cluster. It must not be called concurrently with other methods.
func (c *Cluster) Add() (*Node, error) {
	if err := c.addNode(""); err != nil {
		return nil, err
	}
	return c.Nodes[len(c.Nodes)-1], c.saveAddresses()
}

func (c *Cluster) choosePorts() error {
	for i := range cmp.Or(c.config.Nodes, defaultNodes) {
		if c.config.Port != 0 && c.addNode(Loopback(c.config.Port+i)) == nil {
			continue
		}
		if err := c.addNode(""); err != nil {
			return err
		}
	}
	if c.config.Port == 0 {
		// The order of addresses decides which nodes found the cluster and hold each shard, so it is not left to chance.
		for i, address := range slices.Sorted(slices.Values(c.Addresses())) {
			c.Nodes[i].Address = address
		}
	}
	return nil
}

func (c *Cluster) reclaimPorts(path, saved string) error {
	list, ok := strings.CutPrefix(saved, addressesHeader)
	addresses := strings.Fields(list)
	if !ok || len(addresses) == 0 {
		return fmt.Errorf("%s does not list a local cluster's addresses", path)
	}
	if n := c.config.Nodes; n != 0 && n != len(addresses) {
		return fmt.Errorf("%s holds a cluster of %d nodes, not %d", c.config.Dir, len(addresses), n)
	}
	for _, address := range addresses {
		if err := c.addNode(address); err != nil {
			return fmt.Errorf("is the cluster in %s running already? %w", c.config.Dir, err)
		}
	}
	return nil
}

func (c *Cluster) addNode(address string) error {
	port, err := Reserve(address)
	if err != nil {
		return err
	}
	index := len(c.Nodes)
	dir := filepath.Join(c.config.Dir, fmt.Sprintf("node-%d", index+1))
	n := &Node{Address: port.Address, Dir: dir, Log: dir + ".log", cluster: c,
		Args: slices.Clone(c.config.Args), Env: slices.Clone(c.config.Env)}
	if index < len(c.config.Cores) {
		n.Cores = c.config.Cores[index]
	}
	c.Nodes, c.ports = append(c.Nodes, n), append(c.ports, port)
	return nil
}

func (c *Cluster) founders() []*Node { return c.Nodes[:cmp.Or(c.config.Founders, len(c.Nodes))] }

// Start runs every founder that is not running, and returns once all are ready that have not been drained.
func (c *Cluster) Start(ctx context.Context) error {
	for _, n := range c.founders() {
		if err := n.Start(); err != nil {
			return err
		}
	}
	if c.returning {
		if err := c.findDrained(ctx); err != nil {
			return err
		}
	}
	return waitReady(ctx, members(c.founders()))
}

// findDrained asks the cluster which nodes it no longer has.
func (c *Cluster) findDrained(ctx context.Context) error {
	anyNode := c.Client()
	defer anyNode.Close()
	var roster placement.Roster
	err := poll(ctx, c.founders(), func() error { return anyNode.Call(ctx, http.MethodGet, api.RosterPath, nil, &roster) })
	for _, n := range c.founders() {
		n.drained = err == nil && roster.ID(n.Address) == 0
	}
	return err
}

// Members lists the nodes but for those that Start found to have been drained.
func (c *Cluster) Members() []*Node { return members(c.Nodes) }

func members(nodes []*Node) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.drained })
}

// WaitReady returns once every member is ready, or with the log of one that has ended.
func (c *Cluster) WaitReady(ctx context.Context) error {
	return waitReady(ctx, c.Members())
}

// Addresses lists the nodes' addresses.
func (c *Cluster) Addresses() []string {
	addresses := make([]string, len(c.Nodes))
	for i, n := range c.Nodes {
		addresses[i] = n.Address
	}
	return addresses
}

// Binary is the program that the nodes run.
func (c *Cluster) Binary() string { return c.config.Binary }

// URL is the first member's base URL.
func (c *Cluster) URL() string { return client.URL(c.Members()[0].Address, c.credentials) }

// Client returns a client of all the nodes, with the admin token if there is one.
func (c *Cluster) Client() *client.Client { return client.New(c.Addresses(), c.credentials) }

// Close stops every node and returns once all are gone. Their folders stay.
func (c *Cluster) Close() {
	var stopping sync.WaitGroup
	for _, n := range c.Nodes {
		stopping.Go(n.Stop)
	}
	stopping.Wait()
	for _, port := range c.ports {
		port.Release()
	}
}
