package api

import (
	"bytes"
	"errors"
	"net"
	"os"
	"slices"
	"testing"
)

// recordedConn keeps its writes, and fails one of them.
type recordedConn struct {
	net.Conn
	writes  [][]byte
	failure error
}

func (c *recordedConn) Write(b []byte) (int, error) {
	err := c.failure
	c.writes, c.failure = append(c.writes, slices.Clone(b)), nil
	return len(b), err
}

func writeEach(g *gatherer, parts ...[]byte) error {
	return g.gather(func() error {
		_, err := (*net.Buffers)(&parts).WriteTo(g)
		return err
	})
}

func TestAChunkLeavesInOneWriteUnlessItIsLarge(t *testing.T) {
	for size, writes := range map[int]int{writeSize: 1, mostGathered: 3} {
		conn, parts := new(recordedConn), [][]byte{[]byte("head"), make([]byte, size), []byte("\r\n")}
		err := writeEach(&gatherer{Conn: conn}, slices.Clone(parts)...)
		if err != nil || len(conn.writes) != writes || !bytes.Equal(slices.Concat(conn.writes...), slices.Concat(parts...)) {
			t.Errorf("%d bytes left in %d writes, with error %v; want them whole, in %d", size, len(conn.writes), err, writes)
		}
	}
}

func TestNothingFollowsAGatheredWriteThatFailed(t *testing.T) {
	conn := &recordedConn{failure: os.ErrDeadlineExceeded}
	g := &gatherer{Conn: conn}
	first := writeEach(g, []byte("lost"))
	_, second := g.Write([]byte("later"))
	if !errors.Is(first, os.ErrDeadlineExceeded) || second == nil || len(conn.writes) != 1 {
		t.Errorf("the errors were %v and %v, after the writes %q", first, second, conn.writes)
	}
}
