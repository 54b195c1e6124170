package shard

import (
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// exemptAfter is how long a hold stops the rules that do not change too. Most changes come sooner.
const exemptAfter = 2 * time.Second

// hold stops the judging while a change of rules is being dated. Frames are saved meanwhile.
type hold struct {
	// Hold sums up all that are in force, since any of their changes may be the one that comes.
	entry.Hold
	// number differs from that of the one before.
	number uint64
	lasted time.Duration
}

func (h *hold) append(b []byte) []byte {
	return varint.AppendUints(h.Append(b), h.number, uint64(h.lasted))
}

func (h *hold) read(r *varint.Reader) {
	*h = hold{entry.ReadHold(r), r.Uint(), time.Duration(r.Uint())}
}

func (m *Machine) held() bool { return m.hold.number > 0 && m.hold.Version > m.Rules().Version }

// stopped reports whether no rule judges.
func (m *Machine) stopped() bool {
	// After that the judge goes on with every rule, and a change applies from where it has got to.
	return m.held() && (m.judge == nil || m.hold.lasted < exemptAfter)
}

// addHold reports false if rules have judged on in an earlier hold. The new change may touch those, and no one floor would then serve both.
func (m *Machine) addHold(h entry.Hold) bool {
	switch {
	case !m.held():
		m.hold = hold{Hold: h, number: m.hold.number + 1}
	case m.stopped():
		touched := func(name string) bool { return !slices.Contains(h.Unchanged, name) }
		m.hold.Hold = entry.Hold{Version: max(m.hold.Version, h.Version), Unchanged: slices.DeleteFunc(m.hold.Unchanged, touched)}
		m.hold.number++
	default:
		return false
	}
	return true
}

func (m *Machine) release(r entry.Release) {
	if uint64(r) == m.hold.number {
		m.hold.Hold = entry.Hold{}
	}
}

func (m *Machine) showHold() {
	if m.held() {
		m.control.holding.Store(m.hold.number)
	} else {
		m.control.holding.Store(0)
	}
}

// Holding returns what would end the hold that is in force, or 0.
func (m *Machine) Holding() entry.Release { return entry.Release(m.control.holding.Load()) }
