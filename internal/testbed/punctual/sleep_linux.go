package punctual

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/skewmon/skewmon/internal/base/timeslice"
)

// Sleep may return early.
func (s *Sleeper) Sleep(d time.Duration) { s.Poll(nil, d) }

// Poll is Sleep that also ends once one of the descriptors is ready. It reports whether any is.
func (s *Sleeper) Poll(descriptors []unix.PollFd, d time.Duration) bool {
	s.tuneThread()
	wait := unix.NsecToTimespec(int64(d))
	first := unsafe.Pointer(unsafe.SliceData(descriptors))
	ready, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(first), uintptr(len(descriptors)), uintptr(unsafe.Pointer(&wait)), 0, 0, 0)
	return errno == 0 && ready > 0
}

// tuneThread ignores a refusal, which only makes the sleeper later. Its users measure that.
func (s *Sleeper) tuneThread() {
	thread := unix.Gettid()
	if thread == s.thread {
		return
	}
	s.thread = thread
	slack := uintptr(50 * time.Microsecond)
	if s.exact {
		slack = 1
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, slack, 0, 0, 0)
	timeslice.Shorten(thread)
}
