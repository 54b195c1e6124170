// Package slowdns gives tests names that are slow to look up. Importing it replaces the process's name servers with one in memory.
package slowdns

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"time"
)

func init() { net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: dial} }

// Address returns a HOST:PORT that leads to a port on 127.0.0.1 once its lookup has taken so long.
func Address(loopback string, lookup time.Duration) string {
	_, port, _ := net.SplitHostPort(loopback)
	return fmt.Sprintf("wait%d.test:%s", lookup.Milliseconds(), port)
}

// patient outlasts the resolver's wait for one server, as a second server would.
type patient struct{ net.Conn }

func (patient) SetDeadline(time.Time) error { return nil }

func dial(context.Context, string, string) (net.Conn, error) {
	ours, theirs := net.Pipe()
	go serve(ours)
	return patient{theirs}, nil
}

// serve answers one query, framed as over TCP (RFC 1035, section 4).
func serve(conn net.Conn) {
	defer conn.Close()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	query := make([]byte, size)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	const header, typeA, noSuchName = 12, 1, 3
	end := header
	for query[end] != 0 {
		end += 1 + int(query[end])
	}
	reply := append([]byte{query[0], query[1], 0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[header:end+5]...)
	var milliseconds int64
	if _, err := fmt.Sscanf(string(query[header+1:][:query[header]]), "wait%d", &milliseconds); err != nil {
		reply[3] |= noSuchName
	} else if binary.BigEndian.Uint16(query[end+1:]) == typeA {
		reply[7] = 1
		reply = append(reply, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 0, 0, 4, 127, 0, 0, 1)
	}
	time.Sleep(time.Duration(milliseconds) * time.Millisecond)
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}
