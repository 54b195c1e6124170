package e2e

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

func TestEtcdExampleNamesTheLocksThatAFrozenOwnerShared(t *testing.T) {
	needs(t, "etcd")
	const source = "../../examples/etcd"
	binary := filepath.Join(t.TempDir(), "locks")
	run(t, exec.CommandContext(t.Context(), "go", "build", "-o", binary, source), 0)
	cluster := localtest.Start(t, local.Config{Rules: source + "/many.yaml"})
	nodes := "--cluster=" + strings.Join(cluster.Addresses(), ",")
	example := func(freeze string) string {
		return run(t, exec.CommandContext(patiently(t), binary, "-locks=600", "-freeze="+freeze, "-credentials=", nodes), 0)
	}

	expectText(t, example("false"), "trading 600 locks")
	expectNoAlarm(t, cluster.Client())

	out := example("true")
	frozen := regexp.MustCompile(`freezing (\S+) `).FindStringSubmatch(out)
	if frozen == nil {
		t.Fatalf("nobody was frozen:\n%s", out)
	}
	expectText(t, out, frozen[1]+" had lost")
	for _, v := range awaitProven(t, cluster.Client()) {
		if !slices.Contains(v.Processes, frozen[1]) {
			t.Errorf("%v are said to have shared a lock, but %s was frozen", v.Processes, frozen[1])
		}
	}
	_, cursor := parse(t, lines(t, cluster.Client(), client.Query{Status: "violated"})[0])
	expectText(t, run(t, command(t, cluster, "explain", cursor), 0), "Both `locks` of worker-", `have ["locks/job-`, " more]}")
}
