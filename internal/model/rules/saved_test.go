package rules_test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"weak"

	"github.com/skewmon/skewmon/internal/model/rules"
)

func TestLargeSavedRulesAreParsedOnceWhileInUseAndThenFreed(t *testing.T) {
	source := []byte("epsilon: 5ms\nrules: [{name: r, over: neighbours, when: a.x == b.x}]\ntopology: |\n")
	for i := range 10_000 {
		source = fmt.Appendf(source, "  n%d n%d\n", i, i+1)
	}
	var sets [4]*rules.Set
	var readers sync.WaitGroup
	for i := range sets {
		readers.Go(func() { sets[i], _ = rules.ParseSaved(source) })
	}
	readers.Wait()
	other, err := rules.ParseSaved(append(source, "  n0 n2\n"...))
	if err != nil || len(other.Edges) != 10_001 || len(sets[0].Edges) != 10_000 || sets != [4]*rules.Set{sets[0], sets[0], sets[0], sets[0]} {
		t.Fatalf("the sets are %p, %p, %p and %p, and another source gives %p, %v", sets[0], sets[1], sets[2], sets[3], other, err)
	}
	first := weak.Make(sets[0])
	clear(sets[:])
	if runtime.GC(); first.Value() != nil {
		t.Error("a set that nothing uses is kept")
	}
}
