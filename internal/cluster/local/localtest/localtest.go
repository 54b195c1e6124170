// Package localtest gives tests the real skewmon binary, and clusters of it.
package localtest

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/testload"
	"github.com/skewmon/skewmon/internal/cluster/local"
)

const startTimeout = time.Minute

var (
	// binaryDir is set by Main.
	binaryDir string
	build     = sync.OnceValues(func() (string, error) { return buildRelease("") })
	buildNext = sync.OnceValues(func() (string, error) { return buildRelease("next") })
)

func buildRelease(release string) (string, error) {
	path := filepath.Join(binaryDir, release, "skewmon")
	// A debugger's tables would take much of the linker's time.
	linking := "-ldflags=-w -X github.com/skewmon/skewmon/internal/store/shard.release=" + release
	if out, err := exec.Command("go", "build", linking, "-o", path, "github.com/skewmon/skewmon/cmd/skewmon").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building skewmon: %w\n%s", err, out)
	}
	return path, nil
}

// Main runs a package's tests and then deletes the binary. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if binaryDir, err = os.MkdirTemp("", "skewmon-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDir)
	testload.RunInTurn(m)
}

// Binary builds skewmon, once for the package, and returns its path.
func Binary(tb testing.TB) string {
	tb.Helper()
	return built(tb, build)
}

// NextBinary is Binary for a stand-in for the next release, whose judge gives other verdicts in another order.
func NextBinary(tb testing.TB) string {
	tb.Helper()
	return built(tb, buildNext)
}

func built(tb testing.TB, build func() (string, error)) string {
	tb.Helper()
	if binaryDir == "" {
		tb.Fatal("call localtest.Main from TestMain")
	}
	path, err := build()
	if err != nil {
		tb.Fatal(err)
	}
	return path
}

// Addresses returns n loopback addresses for TCP, which no other test gets until this one ends.
func Addresses(tb testing.TB, n int) (addresses []string) {
	tb.Helper()
	for range n {
		port, err := local.Reserve("")
		if err != nil {
			tb.Fatal(err)
		}
		tb.Cleanup(port.Release)
		addresses = append(addresses, port.Address)
	}
	return addresses
}

// Start runs a cluster until the test ends, and shows the nodes' logs if it
// fails. It fills in the config's Dir, and its Binary if that is empty.
func Start(tb testing.TB, config local.Config) *local.Cluster {
	tb.Helper()
	config.Binary, config.Dir = cmp.Or(config.Binary, Binary(tb)), tb.TempDir()
	ctx, cancel := context.WithTimeout(tb.Context(), startTimeout)
	defer cancel()
	cluster, err := local.Start(ctx, config)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() {
		cluster.Close()
		if tb.Failed() {
			for _, n := range cluster.Nodes {
				tb.Logf("log of %s:\n%s", n.Address, n.LogTail())
			}
		}
	})
	return cluster
}
