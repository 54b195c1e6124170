//go:build !unix

package workerpool

import "time"

// Used is always 0 here.
func Used() time.Duration { return 0 }
