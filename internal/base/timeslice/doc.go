// Package timeslice asks the kernel for short turns on the cores.
//
// A thread that wakes beside a busy one may wait until that one's turn is over, which usually takes some milliseconds.
// With short turns it runs almost at once, and gets no more time in all. Linux grants them from 6.12, to any user.
// A refusal is ignored, since it only costs delay.
package timeslice
