package verify

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

// NodeCommand is the hidden command that runs a node on a disk that can be given
// faults. It takes the flags of `skewmon node`, and --disk-port.
const NodeCommand = "verify-node"

// openCluster starts the nodes, or gives the run's rules to an existing cluster.
func (r *run) openCluster(ctx context.Context) error {
	rulesPath := filepath.Join(r.config.Dir, "rules.yaml")
	if err := os.WriteFile(rulesPath, r.workload.rules(0), 0o600); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	r.addresses, r.members = r.config.Cluster, r.config.Founders
	var err error
	if len(r.addresses) > 0 {
		err = r.replaceRules(ctx)
	} else {
		err = r.startNodes(ctx, rulesPath)
	}
	for _, address := range r.addresses {
		r.nodeClients = append(r.nodeClients, client.New([]string{address}, r.config.Credentials))
	}
	return err
}

func (r *run) replaceRules(ctx context.Context) error {
	c := r.client(0)
	defer c.Close()
	version, err := c.ApplyRules(ctx, r.workload.rules(0), 0, 0)
	if err != nil {
		return fmt.Errorf("replacing the cluster's rules: %w", err)
	}
	ctxtime.Sleep(ctx, time.Until(time.Unix(0, int64(version.Everywhere())))+2*r.config.Slack)
	return nil
}

func (r *run) startNodes(ctx context.Context, rulesPath string) (err error) {
	c := &r.config
	r.cluster, err = local.New(local.Config{Binary: c.Binary, Command: NodeCommand, Dir: filepath.Join(c.Dir, "nodes"), Rules: rulesPath, Nodes: c.Nodes, Founders: c.Founders, Args: c.NodeArgs})
	if err != nil {
		return err
	}
	r.addresses = r.cluster.Addresses()
	for _, n := range r.cluster.Nodes {
		address, err := r.network.reserve()
		if err != nil {
			return err
		}
		_, port, _ := net.SplitHostPort(address) // A reservation is HOST:PORT.
		r.diskPorts, n.Args = append(r.diskPorts, port), append(slices.Clip(n.Args), "--disk-port", port)
	}
	if err := r.network.interpose(context.WithoutCancel(ctx), r.cluster.Nodes); err != nil {
		return err
	}
	return r.cluster.Start(ctx)
}

// closeCluster stops the nodes. Their data is large, and stays only as evidence.
func (r *run) closeCluster() {
	for _, c := range r.nodeClients {
		c.Close()
	}
	if r.cluster == nil {
		return
	}
	r.cluster.Close()
	for _, n := range r.cluster.Nodes {
		if !r.findings.anyBroken() {
			os.RemoveAll(n.Dir)
		}
	}
}

// awaitNodes reports whether every node becomes ready. One that has ended by
// itself is a finding, and is started once more.
func (r *run) awaitNodes(ctx context.Context) bool {
	for i, n := range r.cluster.Nodes[:r.members] {
		r.findings.checked(Alive, 1)
		ready, restarted := false, false
		inTime := waitFor(ctx, recoveryLimit, func() bool {
			if !n.Running() {
				r.findings.broken(Alive, "node %d ended by itself: %s", i, n.LogTail())
				if restarted || n.Start() != nil {
					return true
				}
				restarted = true
			}
			ready = r.ready(ctx, i)
			return ready || r.givenUp()
		})
		if !inTime && ctx.Err() == nil {
			r.findings.broken(Alive, "node %d is not ready %v after the fault: %v", i, recoveryLimit, r.nodeClients[i].Ready(ctx))
		}
		if !ready {
			return false
		}
	}
	return true
}

// residentMB is a process's memory, or 0 on a system that does not show it.
func residentMB(pid int) int64 {
	var size, resident int64
	if text, err := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid)); err == nil {
		_, _ = fmt.Sscan(string(text), &size, &resident) // Unreadable counts as 0.
	}
	return resident * int64(os.Getpagesize()) >> 20
}

func (r *run) watchMemory(ctx context.Context) {
	began, result := time.Now(), &r.result
	every(ctx, roundEvery, func() {
		if result.CheckerMB = max(result.CheckerMB, residentMB(os.Getpid())); r.cluster == nil {
			return
		}
		if len(result.NodeMB) <= int(time.Since(began).Minutes()) {
			result.NodeMB = append(result.NodeMB, 0)
		}
		peak := &result.NodeMB[len(result.NodeMB)-1]
		for _, n := range r.cluster.Nodes {
			if process := n.Process(); process != nil {
				*peak = max(*peak, residentMB(process.PID()))
			}
		}
	})
}

// watchOutages learns of faults that come from outside by asking each node
// whether it is ready. While none is, the cluster counts as unreachable.
func (r *run) watchOutages(ctx context.Context) {
	was := slices.Repeat([]bool{true}, len(r.addresses))
	var endOutage func()
	every(ctx, roundEvery, func() {
		is := make([]bool, len(was))
		var probes sync.WaitGroup
		for node := range is {
			probes.Go(func() { is[node] = r.ready(ctx, node) })
		}
		if probes.Wait(); ctx.Err() != nil {
			return
		}
		for node, address := range r.addresses {
			if is[node] && !was[node] {
				r.history.notef("%s serves again", address)
				r.findings.checked(Alive, 1)
			} else if was[node] && !is[node] {
				r.history.notef("%s has stopped serving", address)
				r.result.NodeOutages++
			}
			if is[node] != was[node] {
				r.timeline.begin(returning, node)()
			}
		}
		if serving := slices.Contains(is, true); serving && endOutage != nil {
			endOutage()
			endOutage = nil
		} else if !serving && endOutage == nil {
			endOutage = r.timeline.begin(unreachable, everyone)
			r.result.ClusterOutages++
		}
		was = is
	})
	if endOutage != nil {
		r.findings.broken(Alive, "no node was serving when the run ended")
	}
}
