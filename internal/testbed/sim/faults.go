package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

// fault does harm to a node, and returns what undoes it, or nil if it did none.
type fault struct {
	name   string
	inject func(w *World, n *Node) (undo func())
}

var faults = []fault{
	{"kill", func(_ *World, n *Node) func() { n.Kill(); return n.Start }},
	{"power loss", func(_ *World, n *Node) func() { n.CutPower(); return n.Start }},
	{"power loss everywhere", (*World).blackout},
	{"death mid-write", func(w *World, n *Node) func() { n.opsLeft = 1 + w.Rand.IntN(60); return func() {} }},
	{"freeze", func(_ *World, n *Node) func() { n.Freeze(true); return func() { n.Freeze(false) } }},
	{"isolation", func(w *World, n *Node) func() { w.Isolate(n.ID, true); return func() { w.Isolate(n.ID, false) } }},
	{"one-way partition", (*World).cutOneWay},
	{"broken connections", func(w *World, n *Node) func() { w.breakConnections(n.ID); return func() {} }},
	{"noisy network", func(w *World, _ *Node) func() { return setFor(&w.net.noise, w.Rand.Float64()/4, 0) }},
	{"slow network", func(w *World, _ *Node) func() { return setFor(&w.net.latency, w.Between(ms, 80*ms), ms/2) }},
	{"slow disk or machine", (*World).slowLane},
	{"failing disk", func(w *World, n *Node) func() { return setFor(&n.flaky, w.Rand.Float64()/3, 0) }},
	{"full disk", (*World).fillDisk},
	{"empty disk", (*World).wipe},
	{"power loss everywhere, and an empty disk", func(w *World, n *Node) func() { w.wipe(n); return w.blackout(n) }},
	{"old disk", (*World).rollBack},
	{"damaged disk", (*World).corrupt},
	{"leader transfer", (*World).transfer},
	{"member change", (*World).replaceMember},
}

// setFor sets a value, and returns what sets it back.
func setFor[T any](at *T, now, after T) func() {
	*at = now
	return func() { *at = after }
}

// Storm starts every node, harms them for the given time, heals them, and checks the outcome.
func (w *World) Storm(lasts time.Duration) error {
	w.startAll()
	// Each run draws on its own few kinds of fault, which meets rare
	// combinations far sooner than drawing on all of them every time.
	kinds := slices.Clone(faults)
	w.Rand.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	kinds = kinds[:2+w.Rand.IntN(len(kinds)-1)]
	gap, end := w.Between(50*ms, 800*ms), w.now+lasts
	for w.Run(w.Between(0, gap)); w.now < end && w.err == nil; w.Run(w.Between(0, gap)) {
		f, n := kinds[w.Rand.IntN(len(kinds))], w.victim()
		w.logf("fault: %s, node %d", f.name, n.ID)
		if undo := f.inject(w, n); undo != nil {
			w.Stats["fault: "+f.name]++
			w.After(min(w.Between(0, w.Between(0, 2*time.Second)), end-w.now), undo)
		}
	}
	w.logf("healed")
	for _, n := range w.Nodes {
		n.opsLeft = 0
		n.Disk.SetCapacity(0)
	}
	w.startAll()
	return w.Settle()
}

func (w *World) startAll() {
	for _, n := range w.Nodes {
		n.Start()
	}
}

// Leader returns the node that leads in the highest term, or nil.
func (w *World) Leader() (leader *Node) {
	var term uint64
	for _, n := range w.Nodes {
		if s := n.Status(); s.Leader == n.ID && s.Term > term {
			leader, term = n, s.Term
		}
	}
	return leader
}

func (w *World) victim() *Node {
	if leader := w.Leader(); leader != nil && w.chance(0.3) {
		return leader
	}
	if w.chance(0.1) {
		return w.Nodes[w.Rand.IntN(len(w.Nodes))]
	}
	return w.Node(w.members[w.Rand.IntN(len(w.members))])
}

func (w *World) blackout(*Node) func() {
	for _, n := range w.Nodes {
		n.CutPower()
	}
	return w.startAll
}

// cutOneWay stops some or all of what a node sends, or of what it receives.
func (w *World) cutOneWay(n *Node) func() {
	var links []link
	inbound, share := w.chance(0.5), []float64{0.5, 1}[w.Rand.IntN(2)]
	for _, other := range w.Nodes {
		l := link{n.ID, other.ID}
		if inbound {
			l = link{other.ID, n.ID}
		}
		if w.chance(share) {
			links = append(links, l)
			w.net.cut[l] = true
		}
	}
	return func() {
		for _, l := range links {
			w.net.cut[l] = false
		}
	}
}

func (w *World) slowLane(n *Node) func() {
	lane := w.Rand.IntN(len(n.pace))
	return setFor(&n.pace[lane], w.Between(5*ms, 500*ms), healthyPace[lane])
}

func (w *World) fillDisk(n *Node) func() {
	n.Disk.SetCapacity(n.Disk.Used() + 1 + w.Rand.Int64N(8<<10))
	return func() { n.Disk.SetCapacity(0) }
}

// mayForget reports whether n can lose synced data within the promises, and if so notes that it has.
func (w *World) mayForget(n *Node) bool {
	h := &w.history
	if !h.founded || h.forgetful != 0 && h.forgetful != n.ID || !slices.Contains(w.members, n.ID) {
		return false
	}
	h.forgetful = n.ID
	return true
}

func (w *World) wipe(n *Node) func() {
	if !w.mayForget(n) {
		return nil
	}
	n.Wipe()
	w.history.hidden = false
	return n.Start
}

// Wipe kills the process and gives the node an empty disk.
func (n *Node) Wipe() {
	n.Kill()
	n.Disk = vfs.NewMem(n.world.Rand.Uint64())
}

// rollBack takes a backup now, and puts it in place later.
func (w *World) rollBack(n *Node) func() {
	if w.history.hidden {
		return nil
	}
	backup := n.Disk.Crash()
	return func() {
		if w.mayForget(n) {
			w.Stats["restored a backup"]++
			n.Kill()
			n.Disk = backup
			n.Disk.SetCapacity(0)
			n.Start()
		}
	}
}

func (w *World) corrupt(n *Node) func() {
	names := n.Disk.Names()
	if len(names) == 0 || !w.mayForget(n) {
		return nil
	}
	w.history.hidden = true
	name := names[w.Rand.IntN(len(names))]
	w.logf("damaging %s", name)
	if w.chance(0.5) {
		n.Kill()
	}
	if data, err := vfs.ReadFile(n.Disk, name); err == nil && len(data) > 0 && (n.Up() || w.chance(0.8)) {
		n.Disk.FlipBit(name, w.Rand.Int64N(int64(len(data))))
	} else if !n.Up() {
		n.Disk.SetFault(nil)
		_ = n.Disk.Remove(name) // it was just listed
	}
	return n.Start
}

// explains reports whether err is damage that the storm did, which the node is yet to repair.
func (w *World) explains(err error) bool {
	var logDamage *wal.DamageError
	return w.history.hidden && (errors.Is(err, vfs.ErrDamaged) || errors.As(err, &logDamage))
}

func (w *World) transfer(n *Node) func() {
	leader := w.Leader()
	if leader == nil {
		return nil
	}
	leader.Do(func(c *replica.Core) { c.TransferLeader(n.ID) })
	return func() {}
}

// replaceMember swaps a member for another node, whose disk may hold an earlier membership.
func (w *World) replaceMember(n *Node) func() {
	at, newcomer := slices.Index(w.members, n.ID), w.Nodes[w.Rand.IntN(len(w.Nodes))].ID
	if at < 0 || slices.Contains(w.members, newcomer) || !w.history.founded || w.history.forgetful != 0 {
		return nil
	}
	members := slices.Clone(w.members)
	members[at] = newcomer
	w.SetMembers(members)
	return func() {}
}

// SetMembers tells every node which voters the operator wants.
func (w *World) SetMembers(members []uint64) {
	w.members = slices.Sorted(slices.Values(members))
	w.logf("wanted members: %v", w.members)
	for _, n := range w.Nodes {
		n.Do(func(c *replica.Core) { c.SetMembers(w.members) })
	}
}
