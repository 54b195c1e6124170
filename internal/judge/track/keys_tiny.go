package track

import (
	"sync/atomic"

	"github.com/skewmon/skewmon/internal/model/rules"
)

// tinyStates remembers the classes of states of one or two bytes, two to a word. Each state has its own
// place and so needs no key, which lets some thousands stay in the nearest cache while events stream
// through it. A class is stored as its difference from Wild. It is safe for concurrent use.
type tinyStates [(1<<9 + 1<<16) / 2]atomic.Uint32

// place is beyond the table for a state that is too long.
func (*tinyStates) place(state packedState) (word, shift uint64) {
	i := uint64(uint16(state)) + uint64(state>>16<<9)
	return i / 2, i % 2 * 16
}

// class gives Wild for a state that it does not know.
func (t *tinyStates) class(state packedState) rules.Class {
	word, shift := t.place(state)
	if word >= uint64(len(t)) {
		return rules.Wild
	}
	return rules.Class(t[word].Load()>>shift) ^ rules.Wild
}

// remember must always be given the same class for a state.
func (t *tinyStates) remember(state packedState, class rules.Class) {
	word, shift := t.place(state)
	if word < uint64(len(t)) {
		t[word].Or(uint32(class^rules.Wild) << shift)
	}
}
