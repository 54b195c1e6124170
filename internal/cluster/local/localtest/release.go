package localtest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// lastRelease is the commit from which a running cluster must be able to upgrade.
const lastRelease = "29ccf4dc"

var buildLast = sync.OnceValues(func() (string, error) {
	source := filepath.Join(binaryDir, lastRelease)
	// With the paths trimmed, each test run's folder can use the build cache of the one before.
	const script = `mkdir "$1" && git -C "$(git rev-parse --show-toplevel)" archive "$0" | tar -x -C "$1" &&
		go -C "$1" build -trimpath -ldflags=-w ./cmd/skewmon`
	if out, err := exec.Command("sh", "-c", script, lastRelease, source).CombinedOutput(); err != nil {
		return "", fmt.Errorf("building %s: %w\n%s", lastRelease, err, out)
	}
	return filepath.Join(source, "skewmon"), nil
})

// LastBinary is Binary for the last release, and lies at the top of that release's source.
// It skips the test in a checkout that lacks the history.
func LastBinary(tb testing.TB) string {
	tb.Helper()
	if exec.Command("git", "cat-file", "-e", lastRelease).Run() != nil {
		tb.Skipf("this checkout lacks the last release, %s", lastRelease)
	}
	return built(tb, buildLast)
}
