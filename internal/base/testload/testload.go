// Package testload fits the tests to the machine. One with fewer than eight cores counts as small.
package testload

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
)

const (
	enoughCores = 8
	// A small machine plays one seed in this many.
	seedShare = 10
)

var small = runtime.GOMAXPROCS(0) < enoughCores

// Seeds returns how many of a property test's seeds to play: all, or a tenth on a small machine
// unless SKEWMON_ALL_SEEDS is set. A test plays the seeds that once failed besides.
func Seeds(all uint64) uint64 {
	if !small || os.Getenv("SKEWMON_ALL_SEEDS") != "" {
		return all
	}
	return (all + seedShare - 1) / seedShare
}

// CollectSeldom is for tests that make much garbage on a small heap, where the collector would take up to half their time.
func CollectSeldom() {
	debug.SetGCPercent(800)
	debug.SetMemoryLimit(int64(runtime.GOMAXPROCS(0)) << 29)
}

// CoresEach sets the default of -parallel so that each test has so many cores, since it has deadlines in real time.
// Tests that mostly wait may still run least at once, or a small machine would take too long. Call it first in TestMain.
func CoresEach(cores, least int) {
	n := max(runtime.GOMAXPROCS(0)/cores, least)
	if err := flag.Set("test.parallel", strconv.Itoa(n)); err != nil {
		panic(err)
	}
}

// RunInTurn runs a package's tests. On a small machine it first waits for every other package that calls
// it and shares a core, since together they would starve the fault tests past their real-time limits.
func RunInTurn(m *testing.M) {
	if small {
		for _, core := range cores() {
			f, err := os.Create(filepath.Join(os.TempDir(), fmt.Sprintf("skewmon-test-turn-%d-%d", os.Getuid(), core)))
			if err == nil {
				defer f.Close()
				err = lock(f)
			}
			if err != nil {
				panic(err)
			}
		}
	}
	m.Run()
}
