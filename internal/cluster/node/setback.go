package node

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Each shard's leader tells its log when the cluster's time crosses the date of a change of rules. If that
// is backwards, frames wait for it, or a process that begins then would get the rules of before the change.

const (
	// fallSettles is how long a fall must last. A node that wakes from a freeze sees a false one until its next probe.
	fallSettles = 100 * time.Millisecond
	// fallWait is how long frames wait for a leader that does not see the fall.
	fallWait = 2 * time.Second
)

// watchDates sees to that until ctx ends.
func (h *held) watchDates(ctx context.Context) {
	for fallen := time.Duration(0); ctxtime.Sleep(ctx, tendEvery); {
		taken := h.Machine.Rules()
		now, agreed := h.n.clock.View().Agreed(socktime.Now())
		readings := taken.MissedFall(now, h.n.takenRules)
		fell := taken.SetBack(now) || readings != nil
		if leader, _ := h.Replica.Leader(); !agreed || !fell {
			fallen = 0
		} else if leader != 0 && h.Serving() {
			fallen += tendEvery
		}
		h.fallUnheeded.Store(fallen > fallWait)
		if reading, due := taken.Reading(now); due {
			readings = []entry.Reading{reading}
		}
		if readings != nil && agreed && (!fell || fallen >= fallSettles) && h.Leads() && h.Ready() {
			h.saveReadings(ctx, readings)
		}
	}
}

func (h *held) saveReadings(ctx context.Context, readings []entry.Reading) {
	// One that fails is still due.
	won, _ := h.commitControl(ctx, func(b *entry.Builder) {
		for _, r := range readings {
			b.Reading(r)
		}
	})
	if r := readings[len(readings)-1]; won && r.Now < r.Was {
		h.log.Warn("the cluster's time has gone back before the date of a change of rules", "version", r.Version)
	} else if won {
		h.log.Info("the cluster's time has reached the date of a change of rules", "version", r.Version)
	}
}

// lacksFall reports whether frames must wait for the shard to hear that the cluster's time was set back.
func (h *held) lacksFall(m *shard.Machine) bool {
	taken := m.Rules()
	now, agreed := h.n.clock.View().Agreed(socktime.Now())
	return agreed && (taken.SetBack(now) || taken.MissedFall(now, h.n.takenRules) != nil) && !h.fallUnheeded.Load()
}

// awaitsDate reports whether a version is still pending at a time.
func (n *Node) awaitsDate(r *shard.Rules, now int64) bool {
	if !r.Pending || now >= r.From {
		return false
	}
	for taken := range n.takenRules {
		if taken.Version == r.Version && taken.KeptInForce() {
			return false
		}
	}
	return true
}

// takenRules yields the rules of each replica on the node.
func (n *Node) takenRules(yield func(shard.Rules) bool) {
	for _, h := range n.view.Load().held {
		if h != nil && !yield(h.Machine.Rules()) {
			return
		}
	}
}
