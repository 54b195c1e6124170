// Package punctual lets a goroutine sleep for microseconds, and go on at once however busy the others are.
//
// Go's timers round a short sleep up to a millisecond. A goroutine that sleeps in an ordinary system call
// loses its processor, and then queues behind the hundreds that a flush has woken. So a Sleeper
// adds a processor to the runtime, and keeps it while it sleeps.
package punctual

import (
	"runtime"
	"sync"
)

// sleepers counts those that are open.
var sleepers struct {
	sync.Mutex
	count int
}

func addProcessors(n int) {
	sleepers.Lock()
	defer sleepers.Unlock()
	sleepers.count += n
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
}

// Cores is GOMAXPROCS without what sleepers have added.
func Cores() int {
	sleepers.Lock()
	defer sleepers.Unlock()
	return runtime.GOMAXPROCS(0) - sleepers.count
}

// Sleeper belongs to one goroutine.
type Sleeper struct {
	// thread is the last that it slept on.
	thread int
	exact  bool
}

// NewSleeper raises GOMAXPROCS until Close. Unless it is exact, the kernel may add 50 µs to each sleep.
func NewSleeper(exact bool) *Sleeper {
	addProcessors(1)
	return &Sleeper{exact: exact}
}

// Close gives the processor back.
func (*Sleeper) Close() { addProcessors(-1) }
