package e2e

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

func (l library) opensWithTheTokenThatTheFolderHasNow(t *testing.T) {
	cluster := startSecured(t, local.Config{Nodes: 1})
	for _, name := range []string{"old", "new"} {
		cluster.as("admin", 0, "token", "add", name, "--processes", "t-*", "--dir", filepath.Join(cluster.keys, name))
	}
	folder := filepath.Join(cluster.keys, "old")
	host := aimedAt(t, cluster.Cluster, t.TempDir(), l.compile(t, strictC+"testdata/reopen.c"+sharedFlags), folder)
	in, err := host.StdinPipe()
	must(t, err)
	out, err := host.StdoutPipe()
	must(t, err)
	must(t, host.Start())
	defer func() { in.Close(); must(t, host.Wait()) }()
	lines := bufio.NewScanner(out)
	ask := func(word string) string {
		fmt.Fprintln(in, word)
		lines.Scan()
		return lines.Text()
	}
	expect := func(word, want string) {
		t.Helper()
		if got := ask(word); got != want {
			t.Errorf("%s is %s, want %s", word, got, want)
		}
	}

	expect("t-1", "saved")
	cluster.as("admin", 0, "token", "remove", "old")
	await.Until(t, "the first process is refused", func() bool { return ask("status") == "refused" })
	expect("t-2", "refused")
	must(t, os.Rename(filepath.Join(cluster.keys, "new", "token"), filepath.Join(folder, "token")))
	expect("t-3", "saved")
}
