package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
	"github.com/skewmon/skewmon/internal/cluster/secure"
)

func TestASecuredClusterIsBackedUpAndRestoredByTheCommands(t *testing.T) {
	t.Parallel()
	keys, dir := filepath.Join(t.TempDir(), "keys"), filepath.Join(t.TempDir(), "backup")
	must(t, secure.Create(keys, []string{"127.0.0.1"}))
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Credentials: keys})
	c, a, b := cluster.Client(), &tower{name: "a"}, &tower{name: "b"}
	send(t, c, clashes(a, b, 0, 5))
	expectText(t, run(t, command(t, cluster, "backup", dir, "--credentials", filepath.Join(keys, "read")), 2), "needs the admin token")
	expectText(t, run(t, command(t, cluster, "backup", dir, "--credentials", filepath.Join(keys, "admin")), 0), "Backed up", "1 shard")
	lost := clashes(a, b, 5, 9)
	send(t, c, lost)

	for _, n := range cluster.Nodes {
		args := []string{"restore", dir, "--data", n.Dir, "--advertise", n.Address, "--peers", strings.Join(cluster.Addresses(), ","), "--replace"}
		expectText(t, run(t, command(t, nil, args...), 2), "another node is using")
		must(t, n.Wipe())
		expectText(t, run(t, command(t, nil, args...), 0), "Restored 1 of 1 shard")
	}
	must(t, cluster.Start(patiently(t)))
	expectClashes(t, verdicts(t, c, client.Query{Status: "violated"}), 5)
	send(t, c, lost)
	expectClashes(t, verdicts(t, c, client.Query{Status: "violated"}), 9)
}
