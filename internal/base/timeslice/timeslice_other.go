//go:build !linux

package timeslice

// ShortenAll does nothing on this system.
func ShortenAll() {}
