// Package build tells which build of the program is running.
package build

import (
	"runtime/debug"
	"sync"
)

// Version is the module's version, which names the commit if it has no tag.
var Version = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
})
