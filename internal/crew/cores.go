package crew

import (
	"runtime"
	"sync/atomic"
)

// spareThreads is room for one goroutine that waits for the disk, and one that has a message to handle.
const spareThreads = 2

var spare atomic.Int64

// Cores is how many cores the program has to work with.
func Cores() int { return max(runtime.GOMAXPROCS(0)-int(spare.Load()), 1) }

// LeaveRoom lets the whole program run a few more goroutines at once than it has
// cores. Go looks at the network only when it has a thread to spare, so a crew on
// every core would hold up all messages until it was done.
func LeaveRoom() {
	cores := Cores()
	spare.Store(spareThreads)
	runtime.GOMAXPROCS(cores + spareThreads)
}
