package sdk

import (
	"maps"

	"github.com/skewmon/skewmon/internal/base/goroutine"
)

// losses keeps track of who has yet to be told that a new incarnation cost more than heartbeats.
type losses struct {
	// count is that of such losses, and told that of those which some Flush has returned.
	count, told int
	// caller made the newest report, which the event numbered seq holds or will hold. earlier
	// has the same for other goroutines, until those events are saved.
	caller  goroutine.ID
	seq     uint64
	earlier map[goroutine.ID]uint64
	// losers have lost a report, and not flushed since.
	losers map[goroutine.ID]bool
}

// report notes that the calling goroutine has a stake in an event. Those up to saved are saved.
func (l *losses) report(seq, saved uint64) {
	caller := goroutine.Current()
	if caller != l.caller && l.seq > saved {
		l.setAside()
	}
	l.caller, l.seq = caller, seq
}

func (l *losses) setAside() {
	if l.earlier == nil {
		l.earlier = map[goroutine.ID]uint64{}
	}
	l.earlier[l.caller], l.seq = max(l.earlier[l.caller], l.seq), 0
}

func (l *losses) release(saved uint64) {
	maps.DeleteFunc(l.earlier, func(_ goroutine.ID, seq uint64) bool { return seq <= saved })
}

// lose charges a loss to all who have reported something after the event saved.
func (l *losses) lose(saved uint64) {
	l.setAside()
	l.release(saved)
	if l.count++; l.losers == nil {
		l.losers = map[goroutine.ID]bool{}
	}
	for caller := range l.earlier {
		l.losers[caller] = true
	}
	l.earlier = nil
}

// restart moves the reports that no event holds yet to the next incarnation's first.
func (l *losses) restart(saved uint64) {
	l.setAside()
	l.release(saved)
	for caller := range l.earlier {
		l.earlier[caller] = 1
	}
}

// renumber follows the events after the one saved into a new incarnation.
func (l *losses) renumber(saved uint64) {
	l.setAside()
	l.release(saved)
	for caller := range l.earlier {
		l.earlier[caller] -= saved
	}
}

// tell reports whether a Flush that began when told had the given value must return ErrSealed.
// What a final one is told, every later one is too.
func (l *losses) tell(told int, final bool) bool {
	caller := goroutine.Current()
	if l.count == told && !l.losers[caller] {
		return false
	}
	if final {
		l.told = min(l.told, l.count-1)
	} else {
		l.told = l.count
		delete(l.losers, caller)
	}
	return true
}
