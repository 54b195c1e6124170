package e2e

import (
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/local/localtest"
)

func folderSize(dir string) (size int64) {
	// Files come and go meanwhile, and one that has gone counts for nothing.
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil && !entry.IsDir() {
			size += info.Size()
		}
		return nil
	})
	return size
}

func TestTheDiskStaysWithinItsBudgetAndAWipedNodeCatchesUp(t *testing.T) {
	const budget, rounds = 16 << 20, 48
	cluster := localtest.Start(t, local.Config{Rules: writeFile(t, "rules.yaml", clashRules("[[a, b]]")), Args: []string{"--disk=16MiB", "--shards=1"}})
	a, b, idle, ballast := &tower{name: "a"}, &tower{name: "b"}, &tower{name: "idle"}, &tower{name: "ballast"}
	send(t, cluster.Client(), idle.takes(0, 1), clashes(a, b, 0, 1))
	_, oldest := parse(t, lines(t, cluster.Client(), client.Query{})[0])
	for round := 1; round < rounds; round++ {
		var megabyte []string
		for range 100 {
			megabyte = append(megabyte, ballast.event(round, `,"state":{"text":"`+strings.Repeat("x", 10_000)+`"}`))
		}
		send(t, cluster.Client(), strings.Join(megabyte, ""), clashes(a, b, round, round+1))
	}
	wiped := cluster.Nodes[2]
	must(t, wiped.Wipe())
	must(t, cluster.Start(patiently(t)))

	for _, node := range cluster.Nodes {
		await.Until(t, "the folder is within --disk", func() bool { return folderSize(node.Dir) <= budget })
		for request, want := range map[string]int{
			"GET /v1/events?process=idle": http.StatusOK, "GET /v1/events?process=ballast": http.StatusGone,
			"GET /v1/verdicts?after=" + oldest: http.StatusGone, "GET /v1/explain?cursor=" + oldest: http.StatusGone,
		} {
			if got := call(t, node, request, ""); got.status != want {
				t.Errorf("%s on %s got %d: %.200s", request, node.Address, got.status, got.body)
			}
		}
		kept := verdicts(t, node.Client(), client.Query{})
		if len(kept) < 5 || kept[len(kept)-1].From != at(100*(rounds-1)) {
			t.Errorf("%s keeps %d violations", node.Address, len(kept))
		}
	}
}
