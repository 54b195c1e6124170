//go:build experiment

package main

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"strings"
)

// mesh is a connection to each other node, each with a bounded queue.
type mesh struct{ queues map[uint64]chan [][]byte }

func newMesh() *mesh {
	m := &mesh{map[uint64]chan [][]byte{}}
	for i, addr := range strings.Split(*addrs, ",") {
		if id := uint64(i + 1); id != *nodeID {
			conn, err := net.Dial("tcp", addr)
			check(err)
			m.queues[id] = make(chan [][]byte, 4096)
			go write(conn, m.queues[id])
		}
	}
	return m
}

// Send implements replica.Transport.
func (m *mesh) Send(to uint64, parts [][]byte) bool {
	select {
	case m.queues[to] <- parts:
		return true
	default:
		return false
	}
}

func (m *mesh) broadcast(parts ...[]byte) {
	for id := range m.queues {
		m.Send(id, parts)
	}
}

func write(conn net.Conn, queue chan [][]byte) {
	out := net.Buffers{{byte(*nodeID)}}
	for parts := range queue {
		size := 0
		for _, p := range parts {
			size += len(p)
		}
		if out = slices.Concat(out, net.Buffers{binary.LittleEndian.AppendUint32(nil, uint32(size))}, parts); len(queue) == 0 {
			if _, err := out.WriteTo(conn); err != nil {
				return
			}
		}
	}
}

func (m *mesh) serve(e engine) {
	l, err := net.FileListener(os.NewFile(3, "listener"))
	check(err)
	for range m.queues {
		conn, err := l.Accept()
		check(err)
		go read(bufio.NewReaderSize(conn, 256<<10), e)
	}
}

func read(r *bufio.Reader, e engine) {
	from, err := r.ReadByte()
	for head := make([]byte, 4); err == nil; {
		if _, err = io.ReadFull(r, head); err == nil {
			message := make([]byte, binary.LittleEndian.Uint32(head))
			if _, err = io.ReadFull(r, message); err == nil {
				e.receive(uint64(from), message)
			}
		}
	}
	e.peerDown(uint64(from))
}
