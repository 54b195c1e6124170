package local

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports are drawn from below the range that kernels hand to outgoing
// connections, so that none of those takes a node's port while it is down.
const (
	lowestPort = 10000
	portCount  = 20000
	portTries  = 200
)

// Reservation keeps other users of this package off a loopback port, by holding
// the UDP port of the same number. The TCP port stays free for its user.
type Reservation struct {
	Address string
	lock    net.PacketConn
}

// Reserve claims the given HOST:PORT, or a free loopback port if it is empty.
func Reserve(address string) (*Reservation, error) {
	if address != "" {
		return reserve(address)
	}
	for range portTries {
		if r, err := reserve(Loopback(lowestPort + rand.IntN(portCount))); err == nil {
			return r, nil
		}
	}
	return nil, errors.New("found no free port on 127.0.0.1")
}

// FreeAddresses returns n loopback addresses that are free now, for TCP and UDP.
func FreeAddresses(n int) ([]string, error) {
	var addresses []string
	for range n {
		r, err := Reserve("")
		if err != nil {
			return nil, err
		}
		defer r.Release()
		addresses = append(addresses, r.Address)
	}
	return addresses, nil
}

// reserve takes the lock first, since trying the TCP port would keep a holder from listening on it.
func reserve(address string) (*Reservation, error) {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, fmt.Errorf("%s is taken: %w", address, err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		_ = lock.Close()
		return nil, fmt.Errorf("%s is taken: %w", address, err)
	}
	defer listener.Close()
	return &Reservation{address, lock}, nil
}

// Release gives the port up.
func (r *Reservation) Release() { _ = r.lock.Close() }

// Loopback returns the address of a port on 127.0.0.1.
func Loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
