package e2e

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

func TestEtcdExampleProvesADoubleHolderOnlyAfterAFreeze(t *testing.T) {
	needs(t, "etcd")
	const source = "../../examples/etcd"
	binary := filepath.Join(t.TempDir(), "locks")
	run(t, exec.CommandContext(t.Context(), "go", "build", "-o", binary, source), 0)
	cluster := localtest.Start(t, local.Config{Rules: source + "/rules.yaml"})
	example := func(args ...string) string {
		return run(t, exec.CommandContext(patiently(t), binary, append(args, "-credentials=", "-cluster="+strings.Join(cluster.Addresses(), ","))...), 0)
	}

	expectText(t, example("-freeze=false"), "worker-1 holds", "worker-2 holds", "worker-3 holds")
	expectNoAlarm(t, cluster.Client())

	out := example("-handovers=3")
	story := regexp.MustCompile(`freezing (\S+) .*\n(\S+) holds`).FindStringSubmatch(out)
	if story == nil {
		t.Fatalf("nobody took the lock from a frozen holder:\n%s", out)
	}
	expectText(t, out, story[1]+" had lost")
	proven := awaitProven(t, cluster.Client())
	if want := slices.Sorted(slices.Values(story[1:])); len(proven) != 1 || !slices.Equal(proven[0].Processes, want) {
		t.Errorf("got %d proven violations, the first of %v; want one of %v", len(proven), proven[0].Processes, want)
	}
}
