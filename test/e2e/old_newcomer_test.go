package e2e

import (
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

func TestANodeOfTheFifthReleaseIsAddedOnlyOnceItIsUpgraded(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Nodes: 4, Founders: 3})
	newcomer, starts := cluster.Nodes[3], 0
	add := func(binary string, status int) string {
		newcomer.Binary, starts = binary, starts+1
		must(t, newcomer.Start())
		await.Until(t, "the newcomer listens", func() bool { return strings.Count(readText(t, newcomer.Log), "msg=listening") >= starts })
		return run(t, command(t, cluster, "cluster", "add", newcomer.Address), status)
	}
	expectText(t, add(released.Binary(t, released.Fifth), 2), "upgrade it before you add it")
	newcomer.Kill()
	add(localtest.Binary(t), 0)
}
