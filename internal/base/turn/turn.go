// Package turn makes busy test packages run one at a time on a small machine, where
// they would starve the fault tests past their real-time limits.
package turn

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
)

const enoughCores = 8

// Run runs a package's tests in their turn. Call it from TestMain.
func Run(m *testing.M) {
	if runtime.GOMAXPROCS(0) < enoughCores {
		f, err := os.Create(filepath.Join(os.TempDir(), fmt.Sprint("skewmon-test-turn-", os.Getuid())))
		if err == nil {
			defer f.Close()
			err = lock(f)
		}
		if err != nil {
			panic(err)
		}
	}
	m.Run()
}
