//go:build !linux

package timeslice

import "context"

// ShortenAll does nothing on this system.
func ShortenAll(context.Context) {}
