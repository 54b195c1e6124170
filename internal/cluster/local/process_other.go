//go:build !linux

package local

import (
	"errors"
	"syscall"
)

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// hasStopped cannot tell here.
func hasStopped(int) bool { return true }

func pinThread(cores []int) error {
	if len(cores) > 0 {
		return errors.New("pinning to cores needs Linux")
	}
	return nil
}

// Cores lists the cores that this process may run on, or nil if it cannot tell.
func Cores() []int { return nil }
