package e2e

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
)

func TestUpComesBackWithoutADrainedNode(t *testing.T) {
	t.Parallel()
	args := []string{"up", "--port=0", "--nodes=4", "--data", t.TempDir(), "--rules", writeFile(t, "rules.yaml", clashRules("[[a, b]]"))}
	up := launch(t, command(t, nil, args...))
	out := up.prints(t, "skewmon watch")
	first := regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(out)
	shell(t, advice(out, "export")+"skewmon cluster drain "+first, 0)
	must(t, syscall.Kill(up.PID(), syscall.SIGINT))
	must(t, up.Wait())

	again := launch(t, command(t, nil, args...)).prints(t, "skewmon watch")
	if expectText(t, again, "A cluster of 3 nodes", first+" was drained"); strings.Contains(advice(again, "export|curl"), first) {
		t.Errorf("it points to the drained node:\n%s", again)
	}
}
