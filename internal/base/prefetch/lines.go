//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches so many bytes from p on. It never faults.
//
//go:noescape
func lines(p unsafe.Pointer, bytes uintptr)
