package workerpool

import (
	"runtime"
	"sync"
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
	threads.Lock()
	defer threads.Unlock()
	threads.room = room
	setThreads()
}

// HasRoom gives what LeaveRoom was last told, if that had any effect.
func HasRoom() bool {
	threads.Lock()
	defer threads.Unlock()
	return threads.room && owned.Load() > 0
}

// Collect collects garbage with no room left. The runtime would put every spare thread to that, and the
// kernel give them the same share as those with real work. Without them, it takes mostly the cores' idle time.
func Collect() {
	collecting := func(is bool) {
		threads.Lock()
		defer threads.Unlock()
		threads.collecting = is
		setThreads()
	}
	collecting(true)
	defer collecting(false)
	runtime.GC()
}

var threads struct {
	sync.Mutex
	room, collecting bool
}

func setThreads() {
	switch cores := int(owned.Load()); {
	case cores == 0:
	case threads.room && !threads.collecting:
		runtime.GOMAXPROCS(cores + spareThreads)
	default:
		runtime.GOMAXPROCS(cores)
	}
}
