package towers

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
)

// Split spreads a fleet over machines. Each runs the same Config with its own
// Index, and so an equal range of the towers. Messages between machines go by
// UDP, and take the network's delay in place of the drawn one. They are neither
// authenticated nor encrypted.
type Split struct {
	// Hosts lists every machine's HOST:PORT. It is empty for a whole fleet.
	Hosts []string
	Index int
}

// Range gives the towers, from first up to but not including end, that this
// machine runs out of n.
func (s Split) Range(n int) (first, end int) {
	hosts := max(1, len(s.Hosts))
	return s.Index * n / hosts, (s.Index + 1) * n / hosts
}

func (s Split) hostOf(tower, n int) int { return ((tower+1)*max(1, len(s.Hosts)) - 1) / n }

// A datagram starts with its kind, which changes when its layout does.
const (
	// kindMessages is followed by messages: a letterhead and a stamp each.
	kindMessages = 1
	// kindAskTime is followed by the asker's time and as many spare bytes, and
	// kindTellTime by the asker's time and the first host's.
	kindAskTime  = 2
	kindTellTime = 3
	timeBytes    = 17
	// letterhead holds the tower, channel, seq, incarnation and the stamp's length.
	letterhead = 4 + 4 + 8 + 8 + 2
	// A datagram is full when under datagramRoom is left of a packet, for the headers and
	// one more message. A packet has the size of an Ethernet frame, or up to largestPacket.
	datagramRoom                  = 400
	ethernetPacket, largestPacket = 1500, 16_000
)

// The first host's clock is taken from the quickest of syncProbes round trips.
// With many hosts each asks less often, so that one of them does every syncTurn.
const (
	syncProbes  = 8
	syncTurn    = 10 * time.Millisecond
	syncEvery   = 2 * time.Second
	syncTimeout = 200 * time.Millisecond
)

// restFactor keeps a worker from spending more than about a tenth of its time on sending.
const restFactor = 10

var order = binary.LittleEndian

// exchange is one machine's end of the network between towers.
type exchange struct {
	fleet *Fleet
	conn  *net.UDPConn
	addrs map[int]netip.AddrPort
	times chan timeSample
	// packet is the size of the packets that reach the first host whole.
	packet int
	// quickest is the shortest round trip to the first host so far.
	quickest int64
}

type timeSample struct{ ahead, roundTrip int64 }

func (f *Fleet) listen() error {
	split := f.config.Split
	x := &exchange{fleet: f, addrs: map[int]netip.AddrPort{}, times: make(chan timeSample, syncProbes), quickest: never}
	wanted := []int{0, split.Index}
	for _, t := range f.local {
		wanted = append(wanted, t.hosts...)
	}
	for _, host := range wanted {
		if _, known := x.addrs[host]; known {
			continue
		}
		addr, err := net.ResolveUDPAddr("udp", split.Hosts[host])
		if err != nil {
			return err
		}
		x.addrs[host] = netip.AddrPortFrom(addr.AddrPort().Addr().Unmap(), uint16(addr.Port))
	}
	// A machine's own name often resolves to loopback, so only a literal
	// address narrows where it listens.
	own := &net.UDPAddr{Port: int(x.addrs[split.Index].Port())}
	if literal, err := netip.ParseAddrPort(split.Hosts[split.Index]); err == nil {
		own = net.UDPAddrFromAddrPort(literal)
	}
	var err error
	if x.conn, err = net.ListenUDP("udp", own); err != nil {
		return err
	}
	x.packet, f.exchange = packetSize(x.addrs[0]), x
	f.running.Go(x.receive)
	return nil
}

// packetSize goes by the interface whose network holds the address.
func packetSize(to netip.AddrPort) int {
	interfaces, _ := net.Interfaces() // Without them, the usual size will do.
	for _, each := range interfaces {
		addrs, _ := each.Addrs()
		for _, addr := range addrs {
			if network, ok := addr.(*net.IPNet); ok && network.Contains(to.Addr().AsSlice()) {
				return min(each.MTU, largestPacket)
			}
		}
	}
	return ethernetPacket
}

func (x *exchange) receive() {
	buffer := make([]byte, math.MaxUint16)
	for {
		n, from, err := x.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		switch b, now := buffer[:n], Now(); {
		case n > 0 && b[0] == kindMessages:
			x.fleet.deliver(b[1:])
		case n == timeBytes && b[0] == kindAskTime:
			b[0] = kindTellTime
			_, _ = x.conn.WriteToUDPAddrPort(order.AppendUint64(b[:9], uint64(now)), from) // The asker tries again.
		case n == timeBytes && b[0] == kindTellTime:
			asked, told := int64(order.Uint64(b[1:])), int64(order.Uint64(b[9:]))
			select {
			case x.times <- timeSample{told - asked - (now-asked)/2, now - asked}:
			default:
			}
		}
	}
}

// deliver posts a datagram's messages in the stand-in outboxes of their senders.
func (f *Fleet) deliver(b []byte) {
	for len(b) >= letterhead {
		from, end := uint64(order.Uint32(b)), letterhead+int(order.Uint16(b[24:]))
		m := message{channel: int32(order.Uint32(b[4:])), seq: order.Uint64(b[8:]), incarnation: order.Uint64(b[16:])}
		if end > len(b) || from >= uint64(len(f.towers)) || m.stamp.UnmarshalBinary(b[letterhead:end]) != nil {
			return
		}
		if o := &f.outboxes[from]; f.towers[from] == nil && o.ring != nil {
			o.post(&m)
		}
		b = b[end:]
	}
}

// synchronise centres this machine's towers on the first host's clock, by the quickest
// of some round trips, and reports whether that host answered.
func (x *exchange) synchronise(ctx context.Context, probes int) bool {
	best := timeSample{roundTrip: never}
	for range probes {
		ask := order.AppendUint64(order.AppendUint64([]byte{kindAskTime}, uint64(Now())), 0)
		_, _ = x.conn.WriteToUDPAddrPort(ask, x.addrs[0]) // A failure shows as no answer.
		select {
		case sample := <-x.times:
			if sample.roundTrip < best.roundTrip {
				best = sample
			}
		case <-time.After(syncTimeout):
		case <-ctx.Done():
		}
	}
	if best.roundTrip == never {
		return false
	}
	// An answer that queued says less than the last estimate does.
	if x.quickest = min(x.quickest, best.roundTrip); best.roundTrip <= 2*x.quickest {
		x.fleet.centre.Store(best.ahead)
	}
	return true
}

// settle takes the first host's clock. Hosts that ask together queue there, and would be
// out by half the wait. So once it answers they take turns, and all go on after the last.
func (x *exchange) settle(ctx context.Context) error {
	split := x.fleet.config.Split
	round := syncTurn * time.Duration(len(split.Hosts))
	for split.Index > 0 && !x.synchronise(ctx, 1) {
		if !ctxtime.Sleep(ctx, rand.N(syncEvery/2)) {
			return fmt.Errorf("no answer from the first host, %v: %w", x.addrs[0], ctx.Err())
		}
	}
	// The first turn begins once every host has found the first.
	first := time.Now().Add(min(round, syncEvery))
	if split.Index > 0 && ctxtime.Sleep(ctx, time.Until(first)+syncTurn*time.Duration(split.Index)) {
		for len(x.times) > 0 {
			<-x.times // Late answers would take the place of fresh ones.
		}
		x.synchronise(ctx, syncProbes)
	}
	ctxtime.Sleep(ctx, time.Until(first)+round)
	return ctx.Err()
}

// follow stands in for a time daemon: machines' clocks may differ by more than
// epsilon, and every verdict would then be uncertain. It returns once the clock
// is settled, and keeps asking, in its turn, until alive ends.
func (x *exchange) follow(ctx, alive context.Context) error {
	split := x.fleet.config.Split
	if err := x.settle(ctx); err != nil || split.Index == 0 {
		return err
	}
	x.fleet.running.Go(func() {
		every := max(syncEvery, syncTurn*time.Duration(len(split.Hosts)))
		for wait := syncTurn * time.Duration(split.Index); ctxtime.Sleep(alive, wait); wait = every {
			x.synchronise(alive, syncProbes)
		}
	})
	return nil
}

// postbag gathers messages into a datagram for each other machine.
type postbag struct {
	exchange *exchange
	bags     map[int][]byte
	// waiting says that there are messages, which may leave at the time due.
	waiting bool
	due     int64
}

// add draws here which messages are lost, so that those cost no packet.
func (p *postbag) add(t *tower, m *message, talk float64) {
	if len(t.hosts) == 0 {
		return
	}
	stamp, _ := m.stamp.MarshalBinary() // It never fails.
	for _, host := range t.hosts {
		if t.random.Float64() >= talk {
			continue
		}
		p.waiting = true
		b := p.bags[host]
		if len(b) == 0 {
			b = append(b, kindMessages)
		}
		b = order.AppendUint32(order.AppendUint32(b, uint32(t.index)), uint32(m.channel))
		b = order.AppendUint64(order.AppendUint64(b, m.seq), m.incarnation)
		if p.bags[host] = append(order.AppendUint16(b, uint16(len(stamp))), stamp...); len(p.bags[host]) > p.exchange.packet-datagramRoom {
			p.send()
		}
	}
}

// collect sends what waits, at most once in meanDelay, since packets cost more than
// bytes. Where they cost much, it waits longer. It returns when to call again.
func (p *postbag) collect(now int64) int64 {
	if !p.waiting {
		return never
	}
	if now < p.due {
		return p.due
	}
	began := Now()
	p.send()
	p.waiting, p.due = false, now+min(max(int64(meanDelay), restFactor*(Now()-began)), int64(slowExtra))
	return never
}

func (p *postbag) send() {
	for host, b := range p.bags {
		if len(b) > 0 {
			_, _ = p.exchange.conn.WriteToUDPAddrPort(b, p.exchange.addrs[host]) // Towers put up with lost messages.
			p.bags[host] = b[:0]
		}
	}
}
