package verify

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

const (
	upgradeKind = "upgrade"
	// upgradeDelay is the longest that a violation may take during a rolling upgrade, unless the fault's By says otherwise.
	upgradeDelay = 2 * time.Second
)

// replace starts a node with the next release, and waits as an operator would.
func (in *injection) replace(node int) error {
	if err := in.down(node, (*local.Node).Stop); err != nil {
		return err
	}
	in.node(node).Binary = in.config.UpgradeTo
	return in.bringBack(node)
}

// bringBack holds, and starts a node again once the others have decided something without it.
func (in *injection) bringBack(node int) error {
	in.hold()
	if since := towers.Now(); !waitFor(in.ctx, recoveryLimit, func() bool { return in.checker.decidedThrough(since) || in.givenUp() }) {
		return errors.Join(fmt.Errorf("nothing was decided while node %d was down", node%in.members), in.revive(node))
	}
	if err := in.revive(node); err != nil {
		return err
	}
	if !in.awaitNodes(in.ctx) {
		return errors.New("a node did not become ready")
	}
	return nil
}

// roll replaces the nodes in turn, and calls between after each but the last.
func (in *injection) roll(between func(replaced int) error) (string, error) {
	first, refused := in.victim(), in.load.overflows.Load()
	in.checker.takeSlowest()
	for node := first; node < first+in.members; node++ {
		err := in.replace(node)
		if err == nil && node < first+in.members-1 {
			err = between(node)
		}
		if err != nil {
			return "", err
		}
	}
	in.settle(in.ctx, towers.Now())
	slowest := in.checker.takeSlowest().Round(ms)
	if slowest > cmp.Or(time.Duration(in.By), upgradeDelay) {
		in.findings.broken(P3, "a violation took %v during the upgrade", slowest)
	}
	if more := in.load.overflows.Load() - refused; more > 0 {
		in.findings.broken(P6, "%d changes were refused during the upgrade, with no overload", more)
	}
	return fmt.Sprintf("each node was replaced in turn, %s, and the slowest violation took %v", in.handovers(), slowest), nil
}

func (in *injection) upgrade() (string, error) { return in.roll(func(int) error { return nil }) }

// killWhileUpgrading kills an old node after the first is replaced, and from then on the one that was replaced last.
func (in *injection) killWhileUpgrading() (string, error) {
	ahead := 1
	return in.roll(func(replaced int) error {
		node := replaced + ahead
		ahead = 0
		return errors.Join(in.down(node, (*local.Node).Kill), in.bringBack(node))
	})
}

func (in *injection) upgradeAllAtOnce() (_ string, err error) {
	reachable := in.timeline.begin(unreachable, everyone)
	for node := range in.members {
		in.node(node).Kill()
	}
	in.hold()
	for node := range in.members {
		in.node(node).Binary = in.config.UpgradeTo
		err = errors.Join(err, in.revive(node))
	}
	in.awaitNodes(in.ctx)
	reachable()
	// A node is ready a moment before it logs its handover.
	in.settle(in.ctx, towers.Now())
	return "all nodes were killed and replaced, and " + in.handovers(), err
}

// handovers says what the nodes have logged. There are none between builds that have the same judge.
func (in *injection) handovers() string {
	count := 0
	for _, n := range in.cluster.Nodes {
		log, _ := os.ReadFile(n.Log) // One that cannot be read shows none.
		count += bytes.Count(log, []byte("has been handed over"))
	}
	return fmt.Sprintf("%d replicas changed their judge", count)
}
