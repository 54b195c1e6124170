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

// Room is how many more goroutines run at once than there are cores.
type Room int

// Each spare thread costs a busy node about a twentieth of a core, in waking.
const (
	NoRoom     Room = 0
	LittleRoom Room = 1
	AmpleRoom  Room = spareThreads
)

// LeaveRoom sets the Room. Go looks at the network only when it has a thread to spare, so a pool on every core
// holds up all messages until it is done. A change stops the world for a moment.
func LeaveRoom(room Room) {
	threads.Lock()
	defer threads.Unlock()
	threads.room = room
	setThreads()
}

// HasRoom reports whether there is AmpleRoom, which Collect takes away.
func HasRoom() bool {
	threads.Lock()
	defer threads.Unlock()
	return threads.room == AmpleRoom && owned.Load() > 0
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
	room       Room
	collecting bool
}

func setThreads() {
	switch cores := int(owned.Load()); {
	case cores == 0:
	case threads.collecting:
		runtime.GOMAXPROCS(cores)
	default:
		runtime.GOMAXPROCS(cores + int(threads.room))
	}
}
