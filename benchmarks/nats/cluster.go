package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/skewmon/skewmon/internal/cluster/local"
)

const (
	nodeCount   = 3
	readyWithin = time.Minute
	retryEvery  = 100 * time.Millisecond
	// savedPrefix starts the subjects on which a stream republishes what it has saved.
	savedPrefix = "saved."
)

type cluster struct {
	dir       string
	urls      []string
	ports     []*local.Reservation
	processes []*local.Process
	// leaders holds the node that leads each stream.
	leaders []int
}

// startCluster starts the servers, unless the settings name some, and makes the
// streams. It returns a cluster to close even when it fails.
func startCluster(ctx context.Context, s settings, cores [][]int) (c *cluster, err error) {
	c = new(cluster)
	addresses := s.Cluster
	if len(addresses) == 0 {
		if addresses, err = c.startServers(ctx, s, cores); err != nil {
			return c, err
		}
	}
	for _, address := range addresses {
		c.urls = append(c.urls, "nats://"+address)
	}
	ctx, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	for stream := range s.Streams {
		if err := retry(ctx, func() error { return c.createStream(ctx, stream, s) }); err != nil {
			return c, err
		}
	}
	return c, nil
}

// startServers returns their addresses for clients.
func (c *cluster) startServers(ctx context.Context, s settings, cores [][]int) (addresses []string, _ error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	if c.dir, err = os.MkdirTemp("", "nats-bench-"); err != nil {
		return nil, err
	}
	for range 2 * nodeCount {
		port, err := local.Reserve("")
		if err != nil {
			return nil, err
		}
		c.ports, addresses = append(c.ports, port), append(addresses, port.Address)
	}
	if cores == nil {
		cores = make([][]int, nodeCount)
	}
	clients, routes := addresses[:nodeCount], addresses[nodeCount:]
	for node := range nodeCount {
		command := exec.CommandContext(ctx, self, "serve", "--cluster", strings.Join(clients, ","), "--routes", strings.Join(routes, ","),
			"--node", strconv.Itoa(node), "--data", filepath.Join(c.dir, strconv.Itoa(node)), "--sync", s.Sync)
		command.Env = append(os.Environ(), s.Env...)
		process, err := local.Spawn(command, cores[node])
		if err != nil {
			return nil, err
		}
		c.processes = append(c.processes, process)
	}
	return clients, nil
}

func streamName(stream int) string { return "towers" + strconv.Itoa(stream) }

// createStream succeeds once the stream exists and is led by the node whose turn it is.
func (c *cluster) createStream(ctx context.Context, stream int, s settings) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	conn, js, err := c.connect(0)
	if err != nil {
		return err
	}
	defer conn.Close()
	name, leader := streamName(stream), stream%nodeCount
	config := jetstream.StreamConfig{
		Name: name, Subjects: []string{name + ".*"}, Replicas: nodeCount, Storage: jetstream.FileStorage,
		AllowBatchPublish: s.Mode == "fast", AllowAtomicPublish: s.Mode == "atomic",
	}
	if s.Republish {
		config.RePublish = &jetstream.RePublish{Source: ">", Destination: savedPrefix + ">"}
	}
	created, err := js.CreateStream(ctx, config)
	if err != nil {
		return err
	}
	if created.CachedInfo().Cluster.Leader != strconv.Itoa(leader) {
		_, err := conn.RequestWithContext(ctx, "$JS.API.STREAM.LEADER.STEPDOWN."+name, fmt.Appendf(nil, `{"placement":{"preferred":"%d"}}`, leader))
		return errors.Join(fmt.Errorf("node %d does not lead %s", leader, name), err)
	}
	c.leaders = append(c.leaders, leader)
	return nil
}

// connect prefers one node, and moves to another at once if that fails.
func (c *cluster) connect(node int) (*nats.Conn, jetstream.JetStream, error) {
	urls := strings.Join(append(c.urls[node:nodeCount:nodeCount], c.urls[:node]...), ",")
	// The default handler prints a line for every connection when a node is killed.
	quiet := nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {})
	conn, err := nats.Connect(urls, quiet, nats.DontRandomize(), nats.ReconnectWait(10*time.Millisecond), nats.ReconnectJitter(0, 0), nats.MaxReconnects(-1))
	if err != nil {
		return nil, nil, err
	}
	js, err := jetstream.New(conn)
	return conn, js, err
}

func retry(ctx context.Context, try func() error) error {
	for {
		err := try()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(retryEvery)
	}
}

// deleteStreams leaves servers that are not the run's own as it found them.
func (c *cluster) deleteStreams() error {
	ctx, cancel := context.WithTimeout(context.Background(), drainWithin)
	defer cancel()
	conn, js, err := c.connect(0)
	if err != nil {
		return err
	}
	defer conn.Close()
	for stream := range c.leaders {
		err = errors.Join(err, js.DeleteStream(ctx, streamName(stream)))
	}
	return err
}

func (c *cluster) close() {
	if len(c.processes) == 0 && len(c.leaders) > 0 {
		if err := c.deleteStreams(); err != nil {
			fmt.Fprintln(os.Stderr, "The run's streams are still on the servers:", err)
		}
	}
	for _, p := range c.processes {
		p.Kill()
	}
	if c.dir != "" {
		_ = os.RemoveAll(c.dir) // It is in the temporary folder.
	}
}
