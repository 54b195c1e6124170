package hugepage

import (
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// memoryShare keeps the request small enough for the kernel to grant.
const memoryShare = 8

// Prefer asks for huge pages under about the first size bytes of the heap. Call
// it early. It takes no memory, and does nothing if GODEBUG has disablethp=1.
//
// The runtime has no way to ask, so this advises one large object that is never
// touched, and frees it. The heap then grows into those addresses, and the advice
// stays with them.
func Prefer(size int) {
	var system unix.Sysinfo_t
	if strings.Contains(os.Getenv("GODEBUG"), "disablethp=1") || unix.Sysinfo(&system) != nil {
		return
	}
	size = int(min(float64(size), float64(system.Totalram)*float64(system.Unit)/memoryShare))
	advise(size)
	debug.FreeOSMemory()
}

func advise(size int) {
	// make may clear an object, which touches all of it. A Builder does not.
	var object strings.Builder
	object.Grow(size)
	object.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(object.String()), size), unix.MADV_HUGEPAGE) // A kernel without them refuses.
}
