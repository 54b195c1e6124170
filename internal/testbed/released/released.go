// Package released builds programs of earlier releases for tests, from the repository's history.
// They never change, so they are kept in the user's cache folder.
package released

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// The commits of the releases that tests run.
const (
	Fourth = "29ccf4dc"
	Fifth  = "bc6d8532"
	Sixth  = "dd2160c0"
)

// Bridge returns the path of the program that scripts/build-bridge makes.
func Bridge(tb testing.TB) string {
	tb.Helper()
	return filepath.Join(build(tb, Fifth, `scripts/build-bridge "$1"`, ""), "skewmon-bridge")
}

// unpack leaves a commit's source in the folder $1.
const unpack = `git archive "$0" | tar -x -C "$1" && cd "$1"`

// Binary returns the path of a release's skewmon, which lies at the top of its source.
func Binary(tb testing.TB, commit string) string {
	tb.Helper()
	return filepath.Join(build(tb, commit, unpack+` && go build -trimpath -ldflags=-s ./cmd/skewmon`, ""), "skewmon")
}

// Program builds a main package's source within a release, so that it may import that one's internal packages.
func Program(tb testing.TB, commit, source string) string {
	tb.Helper()
	const script = unpack + ` && mkdir cmd/program && printf %s "$2" >cmd/program/main.go && go build -trimpath -ldflags=-s ./cmd/program`
	return filepath.Join(build(tb, commit, script, source), "program")
}

var building sync.Mutex

// build returns the folder that a script has filled. It skips the test in a checkout that lacks the history.
func build(tb testing.TB, commit, script, input string) string {
	tb.Helper()
	if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
		tb.Skipf("this checkout lacks the release %s", commit)
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		tb.Fatal(err)
	}
	dir := filepath.Join(cache, "skewmon-releases", fmt.Sprintf("%s-%.8x", commit, sha256.Sum256([]byte(script+input))))
	building.Lock()
	defer building.Unlock()
	if _, err := os.Stat(dir); err == nil {
		return dir
	}
	if err := fill(dir, commit, script, input); err != nil {
		tb.Fatal(err)
	}
	return dir
}

func fill(dir, commit, script, input string) error {
	// Another package's tests may be building it too.
	draft := fmt.Sprint(dir, ".", os.Getpid())
	if err := os.MkdirAll(draft, 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	cmd := exec.Command("sh", "-c", `cd "$(git rev-parse --show-toplevel)" && `+script, commit, draft, input)
	cmd.Env = append(os.Environ(), "GOFLAGS=")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s: %w\n%s", commit, err, out)
	}
	if err := os.Rename(draft, dir); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}
