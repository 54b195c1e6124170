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

const serverConfig = `server_name: "%d"
listen: %s
jetstream { store_dir: %q, sync_interval: %s, max_buffered_msgs: 1000000, limits { batch { max_inflight_per_stream: 1000 } } }
cluster { name: bench, listen: %s, routes: [%s], compression: off }
`

type cluster struct {
	dir       string
	urls      []string
	ports     []*local.Reservation
	processes []*local.Process
	// leaders holds the node that leads each stream.
	leaders []int
}

// startCluster returns a cluster to close even when it fails.
func startCluster(ctx context.Context, s settings, cores [][]int) (c *cluster, err error) {
	c = new(cluster)
	server, err := exec.CommandContext(ctx, "go", "tool", "-n", "nats-server").Output()
	if err != nil {
		return c, fmt.Errorf("building nats-server, which needs this folder's go.mod: %w", err)
	}
	if c.dir, err = os.MkdirTemp("", "nats-bench-"); err != nil {
		return c, err
	}
	for range 2 * nodeCount {
		port, err := local.Reserve("")
		if err != nil {
			return c, err
		}
		c.ports = append(c.ports, port)
	}
	if cores == nil {
		cores = make([][]int, nodeCount)
	}
	for node := range nodeCount {
		if err := c.startNode(ctx, strings.TrimSpace(string(server)), node, s, cores[node]); err != nil {
			return c, err
		}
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

func (c *cluster) startNode(ctx context.Context, server string, node int, s settings, cores []int) error {
	var routes []string
	for _, port := range c.ports[nodeCount:] {
		routes = append(routes, `"nats://`+port.Address+`"`)
	}
	folder := filepath.Join(c.dir, strconv.Itoa(node))
	config := fmt.Appendf(nil, serverConfig, node, c.ports[node].Address, folder, s.Sync, c.ports[nodeCount+node].Address, strings.Join(routes, ","))
	if err := os.WriteFile(folder+".conf", config, 0o600); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, server, "-c", folder+".conf")
	command.Env = append(os.Environ(), s.Env...)
	process, err := local.Spawn(command, cores)
	if err == nil {
		c.processes, c.urls = append(c.processes, process), append(c.urls, "nats://"+c.ports[node].Address)
	}
	return err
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

func (c *cluster) close() {
	for _, p := range c.processes {
		p.Kill()
	}
	if c.dir != "" {
		_ = os.RemoveAll(c.dir) // It is in the temporary folder.
	}
}
