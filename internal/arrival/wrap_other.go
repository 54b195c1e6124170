//go:build !linux || !(amd64 || arm64)

package arrival

import "net"

// Wrap returns c: this system has no receive timestamps that the package reads.
func Wrap(c net.Conn) net.Conn { return c }
