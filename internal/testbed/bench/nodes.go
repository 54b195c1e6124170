package bench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

const (
	readyWithin = time.Minute
	replicas    = 3
)

// nodes are the cluster under test.
type nodes struct {
	plan      *plan
	addresses []string
	// own is nil unless the benchmark started them.
	own       *local.Cluster
	profiling []*local.Reservation
}

func (p *plan) startNodes(ctx context.Context, dir string, cores *Cores, result *Result) (*nodes, error) {
	ctx, cancel := context.WithTimeout(ctx, readyWithin)
	defer cancel()
	n := &nodes{plan: p, addresses: p.Cluster}
	var err error
	if len(p.Cluster) == 0 {
		err = n.start(ctx, dir, cores)
	}
	if err == nil {
		err = n.describe(ctx, result)
	}
	if err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

func (n *nodes) start(ctx context.Context, dir string, cores *Cores) error {
	p := n.plan
	rules, err := p.writeRules(dir)
	if err != nil {
		return err
	}
	config := local.Config{Binary: p.Binary, Dir: dir, Rules: rules, Nodes: p.Nodes, Cores: cores.Nodes, Args: p.NodeArg}
	if p.Shards > 0 {
		config.Args = append(config.Args, "--shards", strconv.Itoa(p.Shards))
	}
	if n.own, err = local.New(config); err != nil {
		return err
	}
	if n.addresses = n.own.Addresses(); p.Pprof != "" {
		if err := n.openProfiling(); err != nil {
			return err
		}
	}
	if p.Network {
		if err := n.separate(); err != nil {
			return err
		}
	}
	return n.own.Start(ctx)
}

// separate makes the nodes dial each other through the network, and take each other for other machines.
func (n *nodes) separate() error {
	for a, from := range n.own.Nodes {
		from.Args = append(from.Args, "--clock", "apart")
		for b, to := range n.own.Nodes {
			if a == b {
				continue
			}
			via, err := n.plan.network.Between(a, b).Relay(to.Address)
			if err != nil {
				return err
			}
			from.Args = append(from.Args, "--dial-via", to.Address+"="+via)
		}
	}
	return nil
}

// describe notes the cluster's size, and fails if it lacks the profile's rule.
func (n *nodes) describe(ctx context.Context, result *Result) error {
	c := n.client(n.plan.Host)
	defer c.Close()
	status, err := c.Status(ctx, 1)
	for err == nil && status.Shards == 0 { // The cluster is still forming.
		if err = ctxtime.Wait(ctx, roundEvery); err == nil {
			status, err = c.Status(ctx, 1)
		}
	}
	if err != nil {
		return err
	}
	result.Nodes, result.Shards = len(status.Nodes), status.Shards
	if n.own != nil || n.plan.Host > 0 {
		return nil
	}
	rules, err := c.Rules(ctx)
	if err == nil && !strings.Contains(rules.Source, pairRule) {
		err = fmt.Errorf("the cluster has no rule %q; start it with the rules from --write-rules", pairRule)
	}
	return err
}

// client prefers the node at that place, counting round.
func (n *nodes) client(place int) *client.Client {
	place %= len(n.addresses)
	c := client.New(slices.Concat(n.addresses[place:], n.addresses[:place]), n.plan.Credentials)
	if n.plan.Network {
		c.ActRemote()
	}
	return c
}

// died returns the log of a node that has ended by itself.
func (n *nodes) died() error {
	if n.own == nil {
		return nil
	}
	for _, node := range n.own.Nodes {
		if !node.Running() {
			return fmt.Errorf("node %s ended during the run; its log ends with:\n%s", node.Address, node.LogTail())
		}
	}
	return nil
}

// diskBytes is the size of one replica of everything, or 0 if it cannot be seen.
func (n *nodes) diskBytes() (total int64) {
	if n.own == nil {
		return 0
	}
	for _, node := range n.own.Nodes {
		// Files come and go during the walk, and those that went take no room.
		_ = fs.WalkDir(os.DirFS(node.Dir), ".", func(path string, _ fs.DirEntry, _ error) error {
			if info, err := os.Stat(filepath.Join(node.Dir, path)); err == nil && info.Mode().IsRegular() {
				total += info.Size()
			}
			return nil
		})
	}
	return total / int64(min(replicas, len(n.own.Nodes)))
}

func (n *nodes) close() {
	if n.own != nil {
		n.own.Close()
	}
	for _, port := range n.profiling {
		port.Release()
	}
}
