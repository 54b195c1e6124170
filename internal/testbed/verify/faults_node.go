package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// probeTimeout is how long a node has to say whether it is ready.
const probeTimeout = 400 * time.Millisecond

// injection is one fault being carried out. Each kind's method does the damage,
// holds it, undoes it, and returns the proof that it took effect.
type injection struct {
	*run
	Fault
	ctx context.Context
}

func (in *injection) hold() { ctxtime.Sleep(in.ctx, time.Duration(in.Hold)) }

// holdUntil holds the fault, and then for as long as it takes to show.
func (in *injection) holdUntil(shown func() bool) bool {
	in.hold()
	return waitFor(in.ctx, confirmLimit, shown)
}

// victim returns the number of the node that the fault hits.
func (in *injection) victim() int {
	if !in.Leader {
		return in.Node
	}
	c := in.client(0)
	defer c.Close()
	status, err := c.Status(in.ctx, 1)
	if err != nil || len(status.Nodes) == 0 {
		return in.Node
	}
	leader := slices.MaxFunc(status.Nodes, func(a, b api.NodeStatus) int { return a.Leads - b.Leads })
	return max(slices.Index(in.addresses, leader.Address), 0)
}

func (in *injection) node(i int) *local.Node { return in.cluster.Nodes[i%len(in.addresses)] }

func (r *run) ready(ctx context.Context, node int) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return r.nodeClients[node%len(r.addresses)].Ready(ctx) == nil
}

// down takes a node down in some way, and confirms that it had been up and no longer answers.
func (in *injection) down(node int, how func(*local.Node)) error {
	wasRunning := in.node(node).Running()
	how(in.node(node))
	if !wasRunning || in.ready(in.ctx, node) {
		return fmt.Errorf("node %d was not running, or still answers", node)
	}
	return nil
}

// revive starts a node again. Its answers count towards P8 for a while.
func (in *injection) revive(node int) error {
	in.timeline.begin(returning, node%len(in.addresses))()
	return in.node(node).Start()
}

func (in *injection) downAndUp(verb string, how func(*local.Node)) (string, error) {
	node := in.victim()
	err := in.down(node, how)
	in.hold()
	return fmt.Sprintf("node %d was %s and stopped answering", node, verb), errors.Join(err, in.revive(node))
}

func (in *injection) kill() (string, error)    { return in.downAndUp("killed", (*local.Node).Kill) }
func (in *injection) restart() (string, error) { return in.downAndUp("stopped", (*local.Node).Stop) }

func (in *injection) freeze() (string, error) {
	node := in.victim()
	var failure error
	err := in.down(node, func(n *local.Node) { failure = n.Freeze() })
	in.hold()
	return fmt.Sprintf("node %d was frozen and stopped answering", node), errors.Join(failure, err, in.node(node).Thaw())
}

// wires selects among the wires between nodes.
func (in *injection) wires(selects func(from, to int) bool) []*wire {
	var list []*wire
	for from, row := range in.network.peers {
		for to := range row {
			if from != to && selects(from, to) {
				list = append(list, &row[to])
			}
		}
	}
	return list
}

// sever cuts wires. It returns a count of the bytes lost so far, and what mends them.
func sever(wires []*wire) (lost func() int64, mend func()) {
	for _, w := range wires {
		w.dropped.Store(0)
		w.cut.Store(true)
	}
	return total(wires, func(w *wire) int64 { return w.dropped.Load() }), func() { mendAll(wires) }
}

func total(wires []*wire, count func(*wire) int64) func() int64 {
	return func() (sum int64) {
		for _, w := range wires {
			sum += count(w)
		}
		return sum
	}
}

func mendAll(wires []*wire) {
	for _, w := range wires {
		w.mend()
	}
}

// counted holds a fault until a count of its effects is above zero.
func (in *injection) counted(format string, count func() int64) (string, error) {
	if !in.holdUntil(func() bool { return count() > 0 }) {
		return "", fmt.Errorf(format, 0)
	}
	return fmt.Sprintf(format, count()), nil
}

func (in *injection) cut(what string, wires []*wire) (string, error) {
	lost, mend := sever(wires)
	defer mend()
	return in.counted("%d bytes "+what+" were lost", lost)
}

func (in *injection) slow(what string, wires []*wire) (string, error) {
	defer mendAll(wires)
	for _, w := range wires {
		w.delayed.Store(0)
		w.delay.Store(int64(in.By))
	}
	return in.counted(fmt.Sprintf("%%d bytes %s were delayed by %v", what, in.By), total(wires, func(w *wire) int64 { return w.delayed.Load() }))
}

func (in *injection) around(node int) []*wire {
	return in.wires(func(from, to int) bool { return from == node || to == node })
}

func (in *injection) isolate() (string, error) {
	node := in.victim()
	return in.cut(fmt.Sprint("to and from node ", node), in.around(node))
}

func (in *injection) deafen() (string, error) {
	node := in.victim()
	return in.cut(fmt.Sprint("to node ", node), in.wires(func(_, to int) bool { return to == node }))
}

func (in *injection) mute() (string, error) {
	node := in.victim()
	return in.cut(fmt.Sprint("from node ", node), in.wires(func(from, _ int) bool { return from == node }))
}

// cutLink parts two nodes that both still reach the others.
func (in *injection) cutLink() (string, error) {
	a := in.victim()
	b := (a + 1) % len(in.addresses)
	return in.cut(fmt.Sprintf("between nodes %d and %d", a, b), []*wire{&in.network.peers[a][b], &in.network.peers[b][a]})
}

func (in *injection) splitAll() (string, error) {
	defer in.timeline.begin(unreachable, everyone)()
	return in.cut("between all nodes", in.wires(func(_, _ int) bool { return true }))
}

func (in *injection) delay() (string, error) {
	node := in.victim()
	return in.slow(fmt.Sprint("to and from node ", node), in.around(node))
}

// monitorClock restarts a node with a wrong wall clock, and then with a right one.
func (in *injection) monitorClock() (string, error) {
	node := in.victim()
	n := in.node(node)
	args := n.Args
	n.Kill()
	n.Args = append(slices.Clip(args), "--clock", "offset="+in.By.String())
	err := in.revive(node)
	if !waitFor(in.ctx, recoveryLimit, func() bool { return in.ready(in.ctx, node) }) {
		err = errors.Join(err, fmt.Errorf("node %d did not serve with a wrong clock", node))
	}
	since := towers.Now()
	in.holdUntil(func() bool { return in.checker.decidedThrough(since) })
	n.Kill()
	n.Args = args
	return fmt.Sprintf("node %d served with its clock out by %v", node, in.By), errors.Join(err, in.revive(node))
}
