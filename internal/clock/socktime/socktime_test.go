package socktime

import (
	"errors"
	"io"
	"net"
	"runtime"
	"testing"
	"time"
)

type wrapper struct{ net.Conn }

func (w wrapper) NetConn() net.Conn { return w.Conn }

// watched returns the two ends of a connection, and the timer of the second.
func watched(t *testing.T) (sender, conn net.Conn, arrived Timer) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn, arrived = Watch(wrapper{Wrap(accepted)})
	t.Cleanup(func() { _, _ = sender.Close(), conn.Close() })
	return sender, conn, arrived
}

func TestTheFirstReadIsStamped(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux stamps packets")
	}
	// The kernel starts stamping a moment after it is first asked to.
	for range 500 {
		sender, conn, arrived := watched(t)
		_, _ = sender.Write([]byte("a"))
		time.Sleep(time.Millisecond)
		reading := Now()
		if _, err := conn.Read(make([]byte, 8)); err == nil && arrived() < reading {
			return
		}
	}
	t.Error("no connection's first read had a kernel timestamp")
}

func TestArrivalLiesBetweenWriteAndRead(t *testing.T) {
	sender, conn, arrived := watched(t)
	// The kernel starts stamping a moment after it is asked to.
	stamped, b := runtime.GOOS != "linux", make([]byte, 8)
	for i, deadline := 0, time.Now().Add(20*time.Second); i < 100 || !stamped; i++ {
		_, _ = sender.Write([]byte("a"))
		written := Now()
		_, _ = sender.Write([]byte("b"))
		time.Sleep(time.Millisecond)
		reading := Now()
		if _, err := io.ReadAtLeast(conn, b, 2); err != nil || time.Now().After(deadline) {
			t.Fatalf("no read had a kernel timestamp; the last returned %v", err)
		}
		if at := arrived(); at < written || at > Now() {
			t.Fatalf("a byte written after %d arrived at %d", written, at)
		}
		stamped = stamped || arrived() < reading
	}
	sender.Close()
	if _, err := conn.Read(b); !errors.Is(err, io.EOF) {
		t.Errorf("reading a closed connection returned %v", err)
	}
}
