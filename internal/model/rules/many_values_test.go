package rules

import (
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/yamlfile"
)

func TestADenseFileIsRefusedInLittleMemory(t *testing.T) {
	for _, form := range [][3]string{{"rules: [", "a,", "a]"}, {"rules:\n", "- a\n", ""}, {"", "a:\n", ""}, {"", "?\n", ""}, {"[", `"":a,`, "]"}} {
		source := []byte(form[0] + strings.Repeat(form[1], 4_000_001) + form[2])
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if _, err := Parse(source, ""); !strings.Contains(fmt.Sprint(err), "over 4000000 values") {
			t.Fatalf("%q gives %.200v", form, err)
		}
		runtime.ReadMemStats(&after)
		if times := (after.TotalAlloc - before.TotalAlloc) / uint64(len(source)); times > 0 {
			t.Errorf("%q takes %d times its size", form, times)
		}
	}
}

func TestAMillionEdgesMayBeListed(t *testing.T) {
	if err := yamlfile.CheckDensity([]byte("topology:\n" + strings.Repeat(`- ["db-1:5432", db-2:5432]`+"\n", 1_000_000))); err != nil {
		t.Error(err)
	}
}

// As a list, this topology has too many values. It was once refused for that.
func TestATableWithTextIsMarshalledWithinTheLimit(t *testing.T) {
	const columns, edges = 100, 20_000
	var table, when strings.Builder
	table.WriteString("  source target kind")
	for c := range columns {
		fmt.Fprint(&table, " c", c)
		fmt.Fprintf(&when, " && edge.c%d == 1", c)
	}
	for i := range edges {
		fmt.Fprintf(&table, "\n  t%d t%d \"dark fibre\"%s", i, i+1, strings.Repeat(" 1", columns))
	}
	set, err := Parse(fmt.Appendf(nil, "epsilon: 5ms\nrules: [{name: r, over: neighbours, when: 'a.x == b.x && edge.kind != \"\"%s'}]\ntopology: |\n%s\n", &when, &table), "")
	if err != nil {
		t.Fatal(err)
	}
	if back, err := Parse(set.Marshal(), ""); err != nil || !reflect.DeepEqual(back.Topologies, set.Topologies) {
		t.Errorf("it is not read back: %v", err)
	}
}

func TestMistakesAreCollectedOnlyUpToALimit(t *testing.T) {
	source := "epsilon: 5ms\nrules: [{name: r, over: pairs, when: 'a.x == b.x', processes: [" + strings.Repeat("a,", 110_000) + "b]}]"
	if _, err := Parse([]byte(source), ""); err == nil || !strings.HasPrefix(err.Error(), "at least 100000 mistakes") {
		t.Errorf("%.200v", err)
	}
}
