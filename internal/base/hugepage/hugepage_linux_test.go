// The race detector touches memory of its own for every object.
//go:build !race

package hugepage

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// advised reports whether the kernel has the advice for an address.
func advised(t *testing.T, address uintptr) bool {
	t.Helper()
	smaps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	within := false
	for line := range strings.Lines(string(smaps)) {
		var from, to uintptr
		if _, err := fmt.Sscanf(line, "%x-%x ", &from, &to); err == nil {
			within = from <= address && address < to
		}
		if within && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

func minorFaults(t *testing.T) int64 {
	t.Helper()
	var usage unix.Rusage
	if err := unix.Getrusage(unix.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return usage.Minflt
}

func TestLaterObjectsInheritTheAdvice(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no transparent huge pages")
	}
	before := minorFaults(t)
	Prefer(512 << 20)
	if faults := minorFaults(t) - before; faults*int64(os.Getpagesize()) > 256<<20 {
		t.Errorf("the advice touched %d pages", faults)
	}
	object := make([]byte, 32<<20)
	if !advised(t, uintptr(unsafe.Pointer(&object[len(object)-1]))) {
		t.Error("a new object lies outside the advised addresses")
	}
	runtime.KeepAlive(object)
}
