//go:build amd64 || arm64

package prefetch

// lines fetches so many bytes from p on. It never faults.
func lines(p Address, bytes uintptr)

// Lines fetches the cache line of each address. One call for all costs much less than one for each.
func Lines(a, b, c, d, e, f Address)
