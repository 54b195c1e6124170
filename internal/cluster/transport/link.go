package transport

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxQueued bounds the bytes that wait on one link, and so one message.
	MaxQueued = 32 << 20
	// keptBuffer is the most that an idle buffer holds on to after a burst.
	keptBuffer = 2 << 20
	// The receiver writes a byte every pulse. A link that hears none for
	// pulseTimeout dials again, since TCP alone may take minutes to notice.
	pulse        = 50 * time.Millisecond
	pulseTimeout = 2 * time.Second
	// quietAfter is the lack of pulses that suggests a frozen or cut-off peer.
	quietAfter = 4 * pulse
	// Most links of a large cluster carry nothing. One that has had no message for busyFor
	// gets a pulse only every idlePulse. Its sender relies on quick ones for half that time.
	busyFor, idlePulse = time.Second, 800 * time.Millisecond
	// arrivingEvery is how often a message that is slow to come in is announced.
	arrivingEvery = 20 * time.Millisecond
	// The pause between dials doubles from the first value to the second.
	firstRedial = 10 * time.Millisecond
	lastRedial  = 160 * time.Millisecond
)

// Link sends messages to one peer, in order, and reconnects by itself. It drops
// messages while the peer is unreachable or too far behind.
type Link struct {
	port          *Port
	addr, service string
	wake          chan struct{}

	mu      sync.Mutex
	queue   []byte
	up      bool
	dropped uint64
	// pulsed is when the peer was last heard. sent is when the newest message was queued,
	// and busy when the first was since the link was idle.
	pulsed, sent, busy time.Time
	refusal            string
	distance           distance
}

// NewLink prepares a link to a service of the peer at addr.
func (p *Port) NewLink(addr, service string) *Link {
	return &Link{port: p, addr: addr, service: service, wake: make(chan struct{}, 1)}
}

// Send copies one message, given in parts, and reports whether it was queued.
// It never blocks.
func (l *Link) Send(head []byte, parts ...[]byte) bool {
	size := len(head)
	for _, part := range parts {
		size += len(part)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.up || len(l.queue)+size > MaxQueued {
		l.dropped++
		return false
	}
	now := time.Now()
	if now.Sub(l.sent) > busyFor/2 {
		l.busy = now
	}
	if l.sent = now; size == 0 {
		l.distance.probe(now)
	}
	l.queue = append(binary.BigEndian.AppendUint32(l.queue, uint32(size)), head...)
	for _, part := range parts {
		l.queue = append(l.queue, part...)
	}
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return true
}

// LinkState is a link's health at one moment.
type LinkState struct {
	// Up says that the link is connected, and Lively that it has just heard from the peer.
	Up, Lively bool
	// Queued counts bytes, and Dropped messages.
	Queued  int
	Dropped uint64
	// Refusal is why the peer turned the last dial away, if it did.
	Refusal string
	// RoundTrip is about how long an answer takes. It is 0 for a near peer.
	RoundTrip time.Duration
}

// State returns the link's health.
func (l *Link) State() LinkState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return LinkState{l.up, l.up && l.lively(time.Now()), len(l.queue), l.dropped, l.refusal, l.distance.roundTrip()}
}

func (l *Link) lively(now time.Time) bool {
	quiet, allowed := now.Sub(l.pulsed), idlePulse+quietAfter
	if l.pulsed.Sub(l.sent) < busyFor/2 && now.Sub(l.busy) > quietAfter+l.distance.roundTrip() {
		allowed = quietAfter
	}
	return quiet < allowed
}

// rouse makes the pulses quick, and measures the link, with an empty message if need be.
func (l *Link) rouse() {
	l.mu.Lock()
	due := l.up && (time.Since(l.sent) > busyFor/4 || l.distance.due(time.Now()))
	l.mu.Unlock()
	if due {
		l.Send(nil)
	}
}

// WhileLively returns a context that also ends if the peer falls quiet, so that a
// call need not wait out its whole time on a frozen peer.
func (l *Link) WhileLively(ctx context.Context) (context.Context, context.CancelFunc) {
	l.rouse()
	ctx, cancel := context.WithCancelCause(ctx)
	watch := time.AfterFunc(pulse, func() {
		for ; ctx.Err() == nil; time.Sleep(pulse / 2) {
			l.rouse()
			if !l.State().Lively {
				cancel(errors.New("it has fallen quiet"))
			}
		}
	})
	return ctx, func() {
		watch.Stop()
		cancel(nil)
	}
}

// Run keeps the link connected until ctx ends. It calls broken each time an
// established connection is lost, which a killed peer causes at once.
func (l *Link) Run(ctx context.Context, broken func()) {
	log := l.port.cfg.Log.With("peer", l.addr)
	pause, refusal := firstRedial, ""
	for ctx.Err() == nil {
		conn, err := l.port.Dial(ctx, l.addr, l.service)
		l.noteDial(err)
		if err == nil {
			pause, refusal = firstRedial, ""
			began := time.Now()
			if err = l.carry(ctx, conn); ctx.Err() != nil {
				return
			}
			// A peer that has just joined the cluster drops its first links on purpose.
			if broken(); time.Since(began) > time.Second {
				log.Warn("lost the link to a peer", "error", err)
			}
		} else if errors.Is(err, ErrRefused) && err.Error() != refusal {
			refusal = err.Error()
			log.Error("a peer turns this node away", "error", err)
		}
		select {
		case <-time.After(pause):
			pause = min(2*pause, lastRedial)
		case <-ctx.Done():
		}
	}
}

func (l *Link) noteDial(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refusal = ""
	if errors.Is(err, ErrRefused) {
		l.refusal = err.Error()
	}
}

func (l *Link) setUp(up bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.up, l.queue, l.pulsed = up, nil, time.Now()
	l.distance.connect()
}

// carry writes the queue to conn until either fails.
func (l *Link) carry(ctx context.Context, conn net.Conn) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	l.setUp(true)
	defer l.setUp(false)
	go func() { fail(l.awaitSilence(conn)) }()
	l.rouse()
	var batch []byte
	for {
		select {
		case <-l.wake:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		l.mu.Lock()
		batch, l.queue = l.queue, emptied(batch)
		l.mu.Unlock()
		if _, err := conn.Write(batch); err != nil {
			fail(err)
		}
	}
}

func emptied(b []byte) []byte {
	if cap(b) > keptBuffer {
		return nil
	}
	return b[:0]
}

// awaitSilence returns when the receiver's pulses stop.
func (l *Link) awaitSilence(conn net.Conn) error {
	for b := make([]byte, 64); ; {
		if err := conn.SetReadDeadline(time.Now().Add(pulseTimeout)); err != nil {
			return err
		}
		n, err := io.ReadAtLeast(conn, b, 1)
		if err != nil {
			return err
		}
		l.mu.Lock()
		l.pulsed = time.Now()
		l.distance.pulsed(b[n-1], l.pulsed)
		l.mu.Unlock()
	}
}

// Receive reads the far end of a Link until it fails. Each message is in new
// memory, which deliver may keep. While one is slow to come in, arriving is
// shown its start now and then. The caller closes conn.
func Receive(conn net.Conn, deliver, arriving func(message []byte)) error {
	heard := make(chan struct{}, 1)
	var probes atomic.Uint32
	go sendPulses(conn, heard, &probes)
	return readMessages(bufio.NewReaderSize(conn, 256<<10), func(message []byte) {
		if len(message) == 0 {
			probes.Add(1)
		}
		select {
		case heard <- struct{}{}:
		default:
		}
		if len(message) > 0 {
			deliver(message)
		}
	}, arriving)
}

// sendPulses returns once conn fails.
func sendPulses(conn net.Conn, heard <-chan struct{}, probes *atomic.Uint32) {
	for busyUntil := time.Now().Add(busyFor); ; {
		if _, err := conn.Write([]byte{byte(probes.Load())}); err != nil {
			return
		}
		time.Sleep(pulse)
		if len(heard) == 0 && time.Now().Before(busyUntil) {
			continue
		}
		select {
		case <-heard:
			busyUntil = time.Now().Add(busyFor)
		case <-time.After(idlePulse - pulse):
		}
	}
}

func readMessages(r io.Reader, deliver, arriving func(message []byte)) error {
	var head [4]byte
	for {
		if _, err := io.ReadFull(r, head[:]); err != nil {
			return err
		}
		size := int(binary.BigEndian.Uint32(head[:]))
		if size < 0 || size > MaxQueued {
			return fmt.Errorf("a message has %d bytes; the limit is %d", size, MaxQueued)
		}
		message := make([]byte, size)
		if err := fill(r, message, arriving); err != nil {
			return err
		}
		deliver(message)
	}
}

func fill(r io.Reader, message []byte, arriving func(start []byte)) error {
	var announced time.Time
	for got := 0; got < len(message); {
		n, err := io.ReadAtLeast(r, message[got:], 1)
		switch got += n; {
		case err != nil:
			return err
		case got == len(message):
		case announced.IsZero():
			announced = time.Now()
		case time.Since(announced) >= arrivingEvery:
			announced = time.Now()
			arriving(message[:got])
		}
	}
	return nil
}
