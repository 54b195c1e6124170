//go:build !unix

package transport

import "net"

func peekSocket(net.Conn) (first byte, ok bool, err error) { return 0, false, nil }
