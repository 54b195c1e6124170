package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/skewmon/skewmon/internal/base/await"
)

// processesWith counts the processes whose environment holds the entry.
func processesWith(entry string) (count int) {
	paths, _ := filepath.Glob("/proc/[0-9]*/environ")
	for _, path := range paths {
		if environment, _ := os.ReadFile(path); bytes.Contains(environment, []byte(entry+"\x00")) {
			count++
		}
	}
	return count
}

func TestDemoLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			cmd, temporary := command(t, nil, "demo", "--port=0"), t.TempDir()
			cmd.Env = append(cmd.Env, "TMPDIR="+temporary)
			demo := launch(t, cmd)
			expectText(t, demo.prints(t, "violated (proven"), "The live page is at http://127.0.0.1:")
			if n := processesWith("TMPDIR=" + temporary); n != 8 {
				t.Errorf("the demo is %d processes, not itself, three nodes and four of towers", n)
			}
			must(t, syscall.Kill(demo.PID(), signal))
			if err := demo.Wait(); signal == syscall.SIGINT {
				if files, _ := os.ReadDir(temporary); err != nil || len(files) > 0 || processesWith("TMPDIR="+temporary) > 0 {
					t.Errorf("the demo ended with %v, and left processes or %v", err, files)
				}
			}
			await.Until(t, "every process has ended", func() bool { return processesWith("TMPDIR="+temporary) == 0 })
		})
	}
}
