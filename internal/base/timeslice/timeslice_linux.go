package timeslice

import (
	"context"
	"os"
	"runtime/pprof"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

// shortest is the least that Linux grants. With a patient slice, a thread that wakes lets the running one go on.
const shortest, patient = 100 * time.Microsecond, 20 * time.Millisecond

// Shorten asks for one thread, and for those that it starts later.
func Shorten(thread int) { ask(thread, shortest) }

func ask(thread int, slice time.Duration) {
	attributes, err := unix.SchedGetAttr(thread, 0)
	if err == nil {
		attributes.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(thread, attributes, 0)
	}
}

// ShortenAll asks for the whole program until ctx ends, but for the runtime's monitor. That wakes
// every 70 µs after a sync, and would interrupt the work each time. Threads that it starts take after it, and so must be found.
func ShortenAll(ctx context.Context) {
	for known, alive := 0, true; alive; alive = ctxtime.Sleep(ctx, 250*time.Millisecond) {
		if threads := pprof.Lookup("threadcreate").Count(); threads != known {
			known = threads
			askForEach()
		}
	}
}

func askForEach() {
	folder, err := os.Open("/proc/self/task")
	if err != nil {
		return
	}
	defer folder.Close()
	// They are listed as they were started, and the monitor is the first that the runtime starts.
	names, _ := folder.Readdirnames(0)
	for i, name := range names {
		if thread, _ := strconv.Atoi(name); i == 1 {
			ask(thread, patient)
		} else {
			Shorten(thread)
		}
	}
}
