package sim

import (
	"slices"
	"time"
)

// history is what the group has been seen to do.
type history struct {
	// applied is the highest entry that any member has applied, and so acknowledged.
	applied uint64
	leaders map[uint64]uint64
	votes   map[ballot]uint64
	// founded says that the first members have all been ready. Until then, one
	// that missed the founding counts as an empty disk.
	founded bool
	// forced says that an operator has knowingly given up saved entries.
	forced bool
	// forgetful is the node whose disk has lost synced data and is not yet made
	// good, or 0. The promises allow for one. hidden says that it may not know.
	forgetful uint64
	hidden    bool
}

type ballot struct{ node, term uint64 }

func newHistory() history {
	return history{leaders: map[uint64]uint64{}, votes: map[ballot]uint64{}}
}

// watch is what one process is held to.
type watch struct {
	// mustReach was acknowledged before the process started.
	mustReach uint64
	// readReaches was acknowledged before the barrier with this ticket was asked for.
	ticket, readReaches uint64
	leader, term        uint64
	ready               bool
}

// observe checks a node after each of its steps.
func (n *Node) observe() {
	w, h, s := n.world, &n.world.history, n.core.Status()
	if s.Leader != n.watch.leader || s.Term != n.watch.term || s.Ready != n.watch.ready {
		w.logf("node %d: %+v", n.ID, s)
		n.watch.leader, n.watch.term, n.watch.ready = s.Leader, s.Term, s.Ready
	}
	h.applied = max(h.applied, s.Applied)
	h.founded = h.founded || s.Ready && w.AllReady()
	if s.Ready && h.forgetful == n.ID && !h.hidden {
		h.forgetful = 0
	}
	if h.forced {
		return
	}
	if s.Leader != 0 && !agrees(h.leaders, s.Term, s.Leader) {
		w.Failf("term %d has two leaders, %d and %d", s.Term, h.leaders[s.Term], s.Leader)
	}
	if b := (ballot{n.ID, s.Term}); s.Vote != 0 && s.Vote != n.ID && !agrees(h.votes, b, s.Vote) {
		w.Failf("P8: node %d voted for both %d and %d in term %d", n.ID, h.votes[b], s.Vote, s.Term)
	}
	if s.Ready && s.Applied < n.watch.mustReach {
		w.Failf("P8: node %d is ready at entry %d, but %d was acknowledged before it started", n.ID, s.Applied, n.watch.mustReach)
	}
	if n.watch.ticket != 0 && n.core.Passed() >= n.watch.ticket {
		if s.Applied < n.watch.readReaches {
			w.Failf("node %d passed a barrier at entry %d, but %d was acknowledged before it", n.ID, s.Applied, n.watch.readReaches)
		}
		w.Stats["barriers passed"]++
		n.watch.ticket = 0
	}
}

// agrees records the first value for a key, and reports whether v is that value.
func agrees[K, V comparable](seen map[K]V, key K, v V) bool {
	first, ok := seen[key]
	if !ok {
		seen[key] = v
	}
	return !ok || first == v
}

func (n *Node) readThroughBarrier() {
	if n.core != nil && n.watch.ticket == 0 && n.world.chance(0.05) {
		n.watch.ticket, n.watch.readReaches = n.core.Barrier(), n.world.history.applied
	}
}

// AllReady reports whether the wanted members are the voters, and are ready.
func (w *World) AllReady() bool {
	for _, id := range w.members {
		if s := w.Node(id).Status(); !s.Ready || !slices.Equal(s.Voters, w.members) || len(s.Learners) > 0 {
			return false
		}
	}
	return true
}

// recoverWithin is how long a healed group has to recover and deliver everything.
const recoverWithin = 10 * time.Second

// Settle waits for a healthy group to finish its work, and audits each member.
func (w *World) Settle() error {
	start := w.now
	w.Await("the members to be ready", recoverWithin, w.AllReady)
	w.Await("the work to finish", recoverWithin-(w.now-start), w.workload.Settled)
	if t, judged := w.workload.(*Towers); judged {
		// The judge waits for a process that has ended to return, and for relays, though never past what P3 allows.
		due := t.logTime + reportWithin
		w.Await("the verdicts to be due", reportWithin+recoverWithin, func() bool { return t.logTime >= due && t.Settled() })
	}
	acknowledged := w.history.applied
	for _, id := range w.members {
		n := w.Node(id)
		// Damage may come to light at any time, even during the audit.
		var err error
		w.Await("a member to pass its audit", recoverWithin, func() bool {
			if s := n.Status(); !s.Ready || s.Applied < acknowledged && !w.history.forced {
				return false
			}
			err = w.workload.Audit(n)
			return !w.explains(err)
		})
		if err != nil {
			w.Failf("node %d: %v", id, err)
		}
	}
	return w.err
}
