package workerpool

import (
	"runtime"
	"sync/atomic"
)

// spareThreads is room for one goroutine that waits for the disk, and one that has a message to handle.
const spareThreads = 2

// owned is the number of cores, once OwnThreads has been called.
var owned atomic.Int64

// Cores is how many cores the program has to work with.
func Cores() int {
	if cores := owned.Load(); cores > 0 {
		return int(cores)
	}
	return runtime.GOMAXPROCS(0)
}

// OwnThreads lets LeaveRoom set the whole program's GOMAXPROCS.
func OwnThreads() { owned.Store(int64(Cores())) }

// LeaveRoom says whether to run a few more goroutines at once than there are cores.
// Go looks at the network only when it has a thread to spare, so a pool on every core
// holds up all messages until it is done. But a pool that is short of time should not
// share its cores. A change stops the world for a moment.
func LeaveRoom(room bool) {
	switch cores := int(owned.Load()); {
	case cores == 0:
	case room:
		runtime.GOMAXPROCS(cores + spareThreads)
	default:
		runtime.GOMAXPROCS(cores)
	}
}
