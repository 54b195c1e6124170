// Package goroutine tells the callers of a shared value apart.
package goroutine

import (
	"bytes"
	"runtime"
	"strconv"
)

// ID is the same throughout a goroutine's life, and differs from that of any other that is alive. It is
// never 0. A goroutine may get the ID of one that has ended.
type ID uintptr

// fromTrace reads the number in the head of a stack trace, which takes microseconds.
func fromTrace() ID {
	var head [64]byte
	fields := bytes.Fields(head[:runtime.Stack(head[:], false)])
	n, _ := strconv.ParseUint(string(fields[1]), 10, 64) // The test pins the form.
	return ID(n)
}
