package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/secure"
)

const (
	readyPoll    = 20 * time.Millisecond
	logTailBytes = 2048
)

// Node is one member of a Cluster. Its methods are safe for concurrent use.
// Its fields may be changed while it is not running.
type Node struct {
	Address string
	// Dir is its data folder, and Log the file that takes its output.
	Dir, Log string
	// Binary, if set, takes the place of the cluster's.
	Binary string
	// Args and Env are added to its command line and environment.
	Args, Env []string
	// Cores are those that it is pinned to, if any.
	Cores []int

	cluster *Cluster
	drained bool
	mu      sync.Mutex
	process *Process
}

// Start runs the node unless it is running. It does not wait until it is ready.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil && n.process.Running() {
		return nil
	}
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	words := n.CommandLine()
	cmd := exec.Command(words[0], words[1:]...)
	// The shell's settings are meant for another cluster: a demo or a benchmark
	// must not alert the user's real webhook.
	cmd.Env = append(slices.DeleteFunc(os.Environ(), isSetting), n.Env...)
	cmd.Stdout, cmd.Stderr = log, log
	n.process, err = Spawn(cmd, n.Cores)
	return err
}

// BridgeVariable names the program that upgrades old folders. It is no cluster's setting, so every node gets it.
const BridgeVariable = "SKEWMON_BRIDGE"

func isSetting(variable string) bool {
	return strings.HasPrefix(variable, "SKEWMON_") && !strings.HasPrefix(variable, BridgeVariable+"=")
}

// Settings returns the node settings in this process's environment, for a
// Config.Env that should pass them on. Credentials there are a client's.
func Settings() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return !isSetting(variable) || strings.HasPrefix(variable, secure.Variable+"=")
	})
}

// CommandLine is the command that runs the node.
func (n *Node) CommandLine() []string {
	config := &n.cluster.config
	peers := n.cluster.Addresses()[:len(n.cluster.founders())]
	if !slices.Contains(peers, n.Address) {
		peers = append(peers, n.Address)
	}
	words := []string{cmp.Or(n.Binary, config.Binary), cmp.Or(config.Command, "node"),
		"--listen", n.Address, "--peers", strings.Join(peers, ","), "--data", n.Dir}
	if config.Rules != "" {
		words = append(words, "--rules", config.Rules)
	}
	if config.Credentials != "" {
		words = append(words, "--credentials", filepath.Join(config.Credentials, secure.NodeFolder))
	}
	if config.DividesVolume {
		words = append(words, fmt.Sprint("--volume-sharers=", len(n.cluster.Nodes)))
	}
	return append(words, n.Args...)
}

// Process returns the node's newest process, or nil if it never started.
func (n *Node) Process() *Process {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process
}

// Running reports whether the node has a process, frozen or not.
func (n *Node) Running() bool {
	p := n.Process()
	return p != nil && p.Running()
}

// Kill ends the node without warning, and returns once it is gone.
func (n *Node) Kill() {
	if p := n.Process(); p != nil {
		p.Kill()
	}
}

// Stop ends the node cleanly, and returns once it is gone.
func (n *Node) Stop() {
	if p := n.Process(); p != nil {
		p.Stop()
	}
}

// Freeze suspends the node. Its sockets stay open.
func (n *Node) Freeze() error { return n.signal((*Process).Freeze) }

// Thaw resumes a frozen node.
func (n *Node) Thaw() error { return n.signal((*Process).Thaw) }

func (n *Node) signal(send func(*Process) error) error {
	if !n.Running() {
		return fmt.Errorf("node %s is not running", n.Address)
	}
	return send(n.Process())
}

// Restart kills the node and starts it again.
func (n *Node) Restart() error {
	n.Kill()
	return n.Start()
}

// Wipe kills the node and deletes its data.
func (n *Node) Wipe() error {
	n.Kill()
	return os.RemoveAll(n.Dir)
}

// Client returns a client of this node alone.
func (n *Node) Client() *client.Client { return client.New([]string{n.Address}, n.cluster.credentials) }

// waitReady returns once the nodes are ready, or with the log of one that has ended.
func waitReady(ctx context.Context, nodes []*Node) error {
	for _, n := range nodes {
		err := poll(ctx, nodes, func() error {
			c := n.Client()
			defer c.Close()
			if err := c.Ready(ctx); err != nil {
				return fmt.Errorf("node %s is not ready: %w", n.Address, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// poll asks until there is no error. It watches all the nodes, since the one that died may be what another waits for.
func poll(ctx context.Context, nodes []*Node, ask func() error) (reason error) {
	for ; ; time.Sleep(readyPoll) {
		for _, n := range nodes {
			if !n.Running() {
				return fmt.Errorf("node %s is not running; %s ends with:\n%s", n.Address, n.Log, n.LogTail())
			}
		}
		switch err := ask(); {
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return errors.Join(cmp.Or(reason, err), ctx.Err())
		default:
			reason = err
		}
	}
}

// LogTail returns the end of the node's log.
func (n *Node) LogTail() string {
	log, err := os.Open(n.Log)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	_, _ = log.Seek(-logTailBytes, io.SeekEnd) // A shorter log is read from its start.
	tail, _ := io.ReadAll(log)
	return string(bytes.TrimSpace(tail))
}
