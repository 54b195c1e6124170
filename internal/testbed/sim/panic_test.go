package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// poison saves an entry at which the nodes' machines panic.
func (p play) poison(nodes ...uint64) {
	p.history.forced = true
	p.workload.(*Ledger).onApply = func(node uint64, data []byte) {
		if string(data) == "poison entry" && slices.Contains(nodes, node) {
			panic("a fault in the machine")
		}
	}
	_ = p.a.Propose([]byte("poison entry"))
}

func TestAMemberWhoseMachinePanicsCopiesALaterCheckpoint(t *testing.T) {
	script(t, func(p play) {
		p.poison(p.b.ID)
		p.Await("the panic", time.Second, func() bool { return !p.b.Status().Ready })
		p.Await("its return", 15*time.Second, p.AllReady)
	})
}

func TestAnEntryThatPanicsEverywhereLosesNothing(t *testing.T) {
	script(t, func(p play) {
		p.poison(1, 2, 3)
		p.Run(8 * time.Second)
		for _, n := range p.Nodes[:3] {
			if s := n.Status(); s.Ready || !strings.Contains(s.Waiting, "a fault in the machine") {
				p.Failf("node %d says %+v", n.ID, s)
			}
		}
		p.workload.(*Ledger).onApply = nil
	})
}
