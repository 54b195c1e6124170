// Package upgrade has the bridge bring the folders of earlier releases up to date.
//
// Only the judge that wrote a log can replay it under the same cursors. The bridge is the fifth
// release, which has those of the first three and can take over from the fourth. It converts a
// folder only by running as a member of its cluster, so it stands in for the node until then.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/node/volume"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	// The rest between inspections grows with the wait, from shortestRest to longestRest. It is at least restsPerLook times as long as one takes.
	shortestRest, longestRest, restsPerLook = 20 * time.Millisecond, time.Second, 10
	// sayEvery is how often the log says why the bridge still runs.
	sayEvery = 10 * time.Second
)

// Node is a node whose folder may be an earlier release's.
type Node struct {
	// Config needs a Log. Its Dir must be a folder of the operating system's.
	Config node.Config
	// Bridge returns the command that runs the bridge in the node's place.
	Bridge func() (*exec.Cmd, error)
	// Serve runs the node itself, while its folder is locked.
	Serve func(context.Context, node.Config) error
	// FolderCopied is the operator's word that the folder has a copy, so its old logs need no room.
	FolderCopied bool
}

// Run runs the bridge for as long as the folder needs it, and otherwise the node, until
// ctx ends. If the bridge ends by itself, the error has its *exec.ExitError.
func (n *Node) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		bridge, err := n.serveOrPrepare(ctx)
		if bridge == nil {
			return err
		}
		// The bridge uses up an order of trust-disk, and may end before it has acted on that. To the operator, both are one start.
		trusted, began := volume.HasTrust(vfs.OS{}, n.Config.Dir), time.Now()
		if err := n.cross(ctx, bridge); err != nil {
			return err
		}
		n.Config.TrustSpent = time.Since(began)
		n.Config.TrustDisk = trusted && n.Config.TrustSpent < volume.TrustLasts
	}
	return nil
}

// serveOrPrepare returns the bridge's command once the folder needs it, or nil if the node has ended.
func (n *Node) serveOrPrepare(ctx context.Context) (*exec.Cmd, error) {
	unlock, err := volume.Lock(n.Config.Dir)
	if err != nil {
		return nil, err
	}
	defer unlock()
	for {
		if old := inspect(n.Config.Dir); len(old) > 0 {
			bridge, err := n.prepare(old)
			if err == nil || slices.ContainsFunc(old, oldShard.needs) {
				return bridge, err
			}
		}
		yielded, err := n.serve(ctx)
		if !yielded || err != nil || ctx.Err() != nil {
			return nil, err
		}
	}
}

func (n *Node) prepare(old []oldShard) (*exec.Cmd, error) {
	bridge, err := n.Bridge()
	if err == nil && !n.FolderCopied {
		err = checkRoom(old, n.Config)
	}
	if err != nil {
		return nil, fmt.Errorf("%s has an earlier release's data, and is left as it is: %w", n.Config.Dir, err)
	}
	return bridge, nil
}

// serve yields to the bridge if a peer lends the node a checkpoint that needs it, as when an empty node joins a cluster in mid-upgrade.
func (n *Node) serve(ctx context.Context) (yielded bool, err error) {
	ctx, stop := context.WithCancel(ctx)
	lent := make(chan struct{}, 1)
	config := n.Config
	config.TooOld = func() {
		select {
		case lent <- struct{}{}:
		default:
		}
	}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		yielded = n.awaitNeed(ctx, lent)
		stop()
	})
	err = n.Serve(ctx, config)
	stop()
	watcher.Wait()
	return yielded, err
}

// awaitNeed reports false if ctx ends before the bridge is needed and can run.
func (n *Node) awaitNeed(ctx context.Context, lent <-chan struct{}) bool {
	for {
		select {
		case <-ctx.Done():
			return false
		case <-lent:
		}
		old := inspect(n.Config.Dir)
		if !slices.ContainsFunc(old, oldShard.needs) {
			continue
		}
		_, err := n.prepare(old)
		if err == nil {
			return true
		}
		n.Config.Log.Error("a shard cannot be judged here until its other replicas are upgraded", "error", err)
		ctxtime.Sleep(ctx, sayEvery)
	}
}

// cross runs the bridge until the node can take its place, or ctx ends.
func (n *Node) cross(ctx context.Context, cmd *exec.Cmd) error {
	log := n.Config.Log
	if cmd.Stderr == nil {
		cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	}
	log.Info("the folder has an earlier release's data, so the bridge runs in this node's place", "bridge", cmd.Path)
	bridge, err := local.Spawn(cmd, nil)
	if err != nil {
		return err
	}
	defer bridge.Stop()
	started := time.Now()
	for rest, saidAt := shortestRest, started; ; {
		select {
		case <-ctx.Done():
			return nil
		case <-bridge.Done():
			return ended(ctx, bridge.Wait())
		case <-time.After(rest):
		}
		began := time.Now()
		old := inspect(n.Config.Dir)
		rest = max(shortestRest, min(time.Since(started)/100, longestRest), restsPerLook*time.Since(began))
		why := n.stillNeeded(ctx, old)
		if why == nil {
			log.Info("the bridge has brought the folder up to date, and this program takes over")
			return nil
		}
		if time.Since(saidAt) >= sayEvery {
			log.Info("the bridge runs on", "reason", why)
			saidAt = time.Now()
		}
	}
}

// stillNeeded waits for the other members too. A node that restarts must hear from them all before it
// votes, and one of the fourth release is about to be stopped.
func (n *Node) stillNeeded(ctx context.Context, old []oldShard) error {
	if len(old) > 0 {
		return fmt.Errorf("%s is not yet converted", old[0].dir)
	}
	return node.CheckPeersUpgraded(ctx, n.Config)
}

// errBridgeStopped says that the bridge, and not the node, was told to stop.
var errBridgeStopped = errors.New("the bridge was stopped")

// ended allows for a signal that went to both processes, as a service manager's does.
func ended(ctx context.Context, err error) error {
	switch {
	case err != nil:
		return fmt.Errorf("the bridge has failed: %w", err)
	case ctxtime.Sleep(ctx, time.Second):
		return errBridgeStopped
	}
	return nil
}
