//go:build unix

package workerpool

import (
	"syscall"
	"time"
)

// Used is how long the program has run on each of its cores, on average. It is 0 without OwnThreads.
func Used() time.Duration {
	var usage syscall.Rusage
	cores := owned.Load()
	if cores == 0 {
		return 0
	}
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return time.Duration((usage.Utime.Nano() + usage.Stime.Nano()) / cores)
}
