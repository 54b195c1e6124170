package socktime

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"
)

// poll has a new poller call visit for conn until the test ends.
func poll(t *testing.T, conn net.Conn, visit func()) Socket {
	t.Helper()
	p, err := NewPoller()
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("this system has no poller")
	} else if err != nil {
		t.Fatal(err)
	}
	socket, done := p.Adopt(conn, visit), make(chan struct{})
	if socket == nil {
		t.Fatal("the connection was not adopted")
	}
	go func() {
		defer close(done)
		for p.Wait() {
			p.Nap(10 * time.Microsecond)
			p.Poll()
		}
		p.Close()
	}()
	t.Cleanup(func() { p.Interrupt(); <-done })
	return socket
}

// Reads of every size, with and without writes between them, each see every byte once.
func TestAdoptedConnectionEchoesAStreamToItsEnd(t *testing.T) {
	sender, conn, _ := watched(t)
	sent := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	var pending []byte
	ended, sizes := make(chan error, 1), rand.New(rand.NewPCG(1, 1))
	poll(t, conn, func() {
		for b := make([]byte, 1<<13); ; {
			n, err := conn.Read(b[:1+sizes.IntN(1<<sizes.IntN(14))])
			if pending = append(pending, b[:n]...); sizes.IntN(4) == 0 || errors.Is(err, io.EOF) {
				_, _ = conn.Write(pending)
				pending = pending[:0]
			}
			if err != nil {
				if !errors.Is(err, ErrDrained) && len(ended) == 0 {
					ended <- err
				}
				return
			}
		}
	})
	// Nothing is read back until all is sent, so the echo has to wait for room.
	_ = sender.SetDeadline(time.Now().Add(time.Minute))
	for rest, i := sent, 0; len(rest) > 0; i++ {
		n, err := sender.Write(rest[:min(len(rest), 1+i*i%(1<<(i/200)))])
		if rest = rest[n:]; err != nil {
			t.Fatal(err)
		}
	}
	_ = sender.(*net.TCPConn).CloseWrite()
	echo := make([]byte, len(sent))
	if _, err := io.ReadFull(sender, echo); err != nil || !bytes.Equal(echo, sent) {
		t.Fatalf("the echo differs, or ended with %v", err)
	}
	if err := <-ended; !errors.Is(err, io.EOF) {
		t.Errorf("the stream ended with %v", err)
	}
}

// Earlier bytes are still in the kernel, and must not lend the later ones their stamp.
func TestAdoptedConnectionTimesItsNewestByte(t *testing.T) {
	sender, conn, arrived := watched(t)
	times := make(chan int64)
	socket := poll(t, conn, func() {
		if n, _ := conn.Read(make([]byte, 8)); n > 0 {
			times <- arrived()
		}
	})
	for range 200 {
		time.Sleep(100 * time.Microsecond)
		written := Now()
		_, _ = sender.Write([]byte("a"))
		if at := <-times; at < written || at > Now() {
			t.Fatalf("a byte written after %d arrived at %d", written, at)
		}
	}
	conn.Close()
	<-socket.Closed()
	if _, err := sender.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("the close reached the peer as %v", err)
	}
}
