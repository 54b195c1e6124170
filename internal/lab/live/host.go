package live

import (
	"context"
	"crypto/tls"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/schedule"
)

const (
	// maxWorkers bounds the processes that one host starts.
	maxWorkers = 1024
	// patience is how long anything may take beyond its plan before it counts as stuck.
	patience = 30 * time.Second
)

// HostConfig says how a machine runs towers.
type HostConfig struct {
	// Binary is the program to start as a worker.
	Binary string
	// Guard checks the engine's token, unless it is nil.
	Guard *secure.Node
	// Credentials is the folder with which towers reach the cluster, if it needs one.
	Credentials string
	// Port is the first worker's UDP port, and the others' follow it. If it is 0, they take any.
	Port int
}

// Serve runs the towers of one engine after another, until ctx ends.
func (c HostConfig) Serve(ctx context.Context, listener net.Listener) error {
	if c.Guard != nil {
		listener = tls.NewListener(listener, c.Guard.ServerTLS())
	}
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for {
		conn, err := listener.Accept()
		if ctx.Err() != nil {
			return nil // it was asked to stop
		} else if err != nil {
			return err
		}
		c.serve(ctx, conn, conn.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap())
	}
}

// serve answers one engine. Its workers end with the connection.
func (c HostConfig) serve(ctx context.Context, conn net.Conn, ip netip.Addr) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience)) // until Open, so that a stranger cannot hold the host
	h := &Host{config: c, ctx: ctx, conn: conn, ip: ip}
	server := rpc.NewServer()
	_ = server.Register(h) // it fails only for a type with no calls
	server.ServeConn(watched{conn, cancel})
	cancel()
	h.children.Wait()
	for _, socket := range h.sockets {
		socket.Close()
	}
}

// watched calls broken once the connection can no longer be read.
type watched struct {
	net.Conn
	broken func()
}

func (w watched) Read(b []byte) (int, error) {
	n, err := w.Conn.Read(b)
	if err != nil {
		w.broken()
	}
	return n, err
}

// Host holds the calls that an engine makes over net/rpc.
type Host struct {
	config HostConfig
	ctx    context.Context
	conn   net.Conn
	ip     netip.Addr

	// mu makes calls take turns.
	mu       sync.Mutex
	session  Session
	scenario *scenario.Scenario
	workers  []*child
	// sockets are the workers'. The host keeps them open, so that a kill loses no message on its way.
	sockets  []*net.UDPConn
	children sync.WaitGroup
}

// Clock reads the host's wall clock.
func (h *Host) Clock(_ int, now *int64) error {
	*now = time.Now().UnixNano()
	return nil
}

// Open starts the workers, and returns their sockets.
func (h *Host) Open(session Session, sockets *[]netip.AddrPort) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch {
	case !h.config.Guard.Allows(session.Token, secure.Admin):
		return errors.New("the host needs an admin token")
	case session.Version != version:
		return fmt.Errorf("the host speaks version %d of the lab's protocol, not %d", version, session.Version)
	case len(session.Processes) > maxWorkers || h.scenario != nil:
		return fmt.Errorf("a host runs one scenario, in at most %d processes: raise towers_per_process, or add hosts", maxWorkers)
	case h.config.Port+len(session.Processes)-1 > math.MaxUint16:
		return fmt.Errorf("%d processes of towers do not fit in the ports from %d", len(session.Processes), h.config.Port)
	}
	s, err := scenario.Parse(session.Source)
	if err != nil {
		return err
	}
	session.Token = ""
	h.session, h.scenario = session, s
	h.workers, *sockets = make([]*child, len(session.Processes)), make([]netip.AddrPort, len(session.Processes))
	for i := range session.Processes {
		port := 0
		if h.config.Port != 0 {
			port = h.config.Port + i
		}
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(h.ip, uint16(port))))
		if err != nil {
			return err
		}
		h.sockets, (*sockets)[i] = append(h.sockets, socket), socket.LocalAddr().(*net.UDPAddr).AddrPort()
	}
	var starting errgroup.Group
	for i := range h.workers {
		starting.Go(func() (err error) {
			h.workers[i], err = h.spawn(i)
			return err
		})
	}
	return errors.Join(h.conn.SetDeadline(time.Time{}), starting.Wait())
}

// Run plays the host's part of one run.
func (h *Host) Run(order Order, outcome *measure.Record) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.scenario == nil || slices.Contains(h.workers, nil) || len(order.Peers) != h.scenario.Processes()+1 {
		return errors.New("the host is not ready for this run")
	}
	outcomes := make([]measure.Record, len(h.workers))
	var running errgroup.Group
	trial := sync.OnceValue(func() *schedule.Trial {
		return schedule.New(h.scenario, h.session.Seed, order.Trial).At(order.Rate)
	})
	for i := range h.workers {
		running.Go(func() error { return h.conduct(i, order, trial, &outcomes[i]) })
	}
	err := running.Wait()
	for _, o := range outcomes {
		outcome.Add(o)
	}
	return err
}

// conduct takes one process through a run, with its kills and freezes.
func (h *Host) conduct(i int, order Order, trial func() *schedule.Trial, outcome *measure.Record) error {
	process, start := h.session.Processes[i], instant(order.Start)
	deadline := start.Add(h.scenario.End() + patience)
	if err := h.workers[i].play(order, deadline); err != nil {
		return err
	}
	for _, f := range trial().OutagesOf(process) {
		err := h.workers[i].collect(outcome)
		switch {
		case err != nil:
		case f.Kind == scenario.Pause:
			err = h.freeze(i, start.Add(f.End))
		default:
			order.Resume = f.End
			err = h.replace(i, order, deadline)
		}
		if err != nil {
			return err
		}
	}
	return h.workers[i].collect(outcome)
}

// freeze stops all of a worker, its SDK too, until the given time.
func (h *Host) freeze(i int, until time.Time) error {
	if time.Until(until) <= 0 {
		return nil // its towers have sat out the pause, and are moving again
	}
	if err := h.workers[i].Freeze(); err != nil {
		return err
	}
	select {
	case <-time.After(time.Until(until)):
	case <-h.ctx.Done():
	}
	return h.workers[i].Thaw()
}

// replace kills a worker, and gives the order to a new one.
func (h *Host) replace(i int, order Order, deadline time.Time) (err error) {
	old := h.workers[i]
	old.Kill()
	old.out.Close()
	if h.workers[i], err = h.spawn(i); err != nil {
		return err
	}
	return h.workers[i].play(order, deadline)
}

// child is a worker as its host sees it.
type child struct {
	*local.Process
	number int
	orders *gob.Encoder
	out    *os.File
	notes  *gob.Decoder
}

func (h *Host) spawn(i int) (*child, error) {
	process := h.session.Processes[i]
	socket, err := h.sockets[i].File()
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	cmd := exec.CommandContext(h.ctx, h.config.Binary, "lab", "towers")
	out, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = os.Stdout, os.Stderr, []*os.File{theirs, socket}
	in, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	c := &child{number: process, orders: gob.NewEncoder(in), out: out, notes: gob.NewDecoder(out)}
	if c.Process, err = local.Spawn(cmd, nil); err != nil {
		return nil, err
	}
	h.children.Go(func() { <-c.Done() })
	err = errors.Join(out.SetDeadline(time.Now().Add(patience)), c.orders.Encode(assignment{h.session, process, h.config.Credentials}))
	if err != nil {
		return nil, err
	}
	if _, err := c.read(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *child) read() (n note, err error) {
	if err = c.notes.Decode(&n); errors.Is(err, io.EOF) {
		err = errors.New("it ended")
	} else if n.Failure != "" {
		err = errors.New(n.Failure)
	}
	if err != nil {
		c.out.Close()
		return n, fmt.Errorf("tower process %d: %w", c.number, err)
	}
	return n, nil
}

// play gives the order, whose outcome must be in by the deadline.
func (c *child) play(order Order, deadline time.Time) error {
	return errors.Join(c.out.SetDeadline(deadline), c.orders.Encode(order))
}

// collect adds the worker's notes to the outcome, until its towers halt.
func (c *child) collect(outcome *measure.Record) error {
	for {
		n, err := c.read()
		if outcome.Add(n.Outcome); err != nil || n.Halted {
			return err
		}
	}
}
