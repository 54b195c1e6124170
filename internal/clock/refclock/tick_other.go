//go:build !windows

package refclock

// tick is how far two durations from the system's clock may together overstate
// the truth, in nanoseconds.
const tick = 200
