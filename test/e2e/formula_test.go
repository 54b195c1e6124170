package e2e

import (
	"strings"
	"testing"
)

func TestANameIsNoFormulaInCSV(t *testing.T) {
	t.Parallel()
	cluster := start(t, "[['=1+1', b]]")
	send(t, cluster.Client(), clashes(&tower{name: "=1+1"}, &tower{name: "b"}, 0, 1))
	for _, line := range []string{"export", "processes", "state --at now"} {
		expectText(t, run(t, command(t, cluster, strings.Fields(line+" --csv")...), 0), "\n'=1+1,", "\nb,")
	}
}
