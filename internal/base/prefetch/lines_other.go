//go:build !amd64 && !arm64

package prefetch

func lines(Address, uintptr) {}

// Lines fetches the cache line of each address.
func Lines(_, _, _, _, _, _ Address) {}
