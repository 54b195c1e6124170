package e2e

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

// host builds a program of testdata/hosts.
func (l library) host(t *testing.T, source, linking string) string {
	t.Helper()
	return l.compile(t, "cc -O1 -pthread testdata/hosts/"+source+linking+" -ldl")
}

// expectUnharmed runs a program that needs no cluster, and takes well under a second unless it hangs.
func expectUnharmed(t *testing.T, bug *knownbug.Bug, program string, args ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if out, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
		bug.Shows("%v %.200s", err, out)
	}
}

func (l library) harmsNoHost(t *testing.T) {
	t.Run("a call from a constructor", func(t *testing.T) {
		expectUnharmed(t, knownbug.Open(t, "static-library-before-main"), l.host(t, "constructor.c", staticFlags))
	})
	t.Run("a mask from a constructor", func(t *testing.T) {
		expectUnharmed(t, knownbug.Open(t, "static-library-before-main"), l.host(t, "mask.c", staticFlags))
	})
	t.Run("SIGRTMIN", func(t *testing.T) {
		expectUnharmed(t, knownbug.Open(t, "signals-harm-c-host"), l.host(t, "realtime.c", sharedFlags))
	})
	t.Run("a handler with no stack of its own", func(t *testing.T) {
		expectUnharmed(t, knownbug.Sometimes(t, "signals-harm-c-host"), l.host(t, "handler.c", sharedFlags))
	})
	t.Run("a thread that removes its signal stack", func(t *testing.T) {
		expectUnharmed(t, knownbug.Sometimes(t, "signals-harm-c-host"), l.host(t, "thread_end.c", sharedFlags))
	})
	t.Run("a plug-in that is unloaded", func(t *testing.T) {
		expectUnharmed(t, knownbug.Open(t, "loading-the-c-library"), l.host(t, "unload.c", ""), l.host(t, "plugin.c", " -shared -fPIC"+staticFlags))
	})
	t.Run("little static TLS", func(t *testing.T) {
		// How much there is depends on the C library.
		neighbour := l.host(t, "neighbour.c", " -shared -fPIC")
		expectUnharmed(t, knownbug.Sometimes(t, "loading-the-c-library"), l.host(t, "load.c", ""), neighbour, filepath.Join(string(l), "lib/libskewmon.so"))
	})
}
