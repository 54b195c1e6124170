package track

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/rules"
)

func TestEveryTinyStateKeepsItsOwnClassAndNoLongerOneGetsAny(t *testing.T) {
	var all []packedState
	for size := uint32(1); size <= smallBytes; size++ {
		for word := range uint64(1) << min(8*size, 17) {
			all = append(all, packState(word, size))
		}
	}
	classOf := func(state packedState) rules.Class { return rules.Class(state * 0x9e3779b1 >> 13) }
	var tiny tinyStates
	for _, state := range all {
		if got := tiny.class(state); got != rules.Wild {
			t.Fatalf("state %#x has class %d before it is remembered", state, got)
		}
		tiny.remember(state, classOf(state))
	}
	for _, state := range all {
		want := classOf(state)
		if state >= packState(0, 3) {
			want = rules.Wild
		}
		if got := tiny.class(state); got != want {
			t.Fatalf("state %#x has class %d, want %d", state, got, want)
		}
	}
}
