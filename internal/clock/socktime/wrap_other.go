//go:build !linux || !(amd64 || arm64)

package socktime

import (
	"errors"
	"net"
)

// Wrap returns c: this system has no receive timestamps that the package reads.
func Wrap(c net.Conn) net.Conn { return c }

// NewPoller fails on this system, so each connection needs a goroutine.
func NewPoller() (Poller, error) { return nil, errors.ErrUnsupported }
