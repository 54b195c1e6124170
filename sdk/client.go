package sdk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

// firstContactWait is how long Dial waits for a node. Events made before any
// node has answered get open-ended clock bounds.
const firstContactWait = 2 * time.Second

// Client carries any number of processes over one connection, or over one for
// each shard of a large cluster. It is safe for concurrent use.
//
// Locks are taken in the order Process.mu, Client.mu, then link.mu or session.mu.
type Client struct {
	cfg   config
	seeds []string
	// private says that the client exists for one process, and ends with it.
	private bool
	// offsets is nil without WithOffsets.
	offsets *offsetReader

	mu sync.Mutex
	// links are keyed by their sorted addresses.
	links     map[string]*link
	processes map[string]*Process
	closed    bool
	// failure is the first reason why a process ended with something unsaved.
	failure error
}

// Connect starts a process with a connection of its own. addrs are the HOST:PORT
// of some or all nodes. It waits for them as Dial does.
func Connect(addrs []string, process string, options ...Option) (*Process, error) {
	c, err := Dial(addrs, options...)
	if err != nil {
		return nil, err
	}
	c.private = true
	p, err := c.Process(process)
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return p, nil
}

// Dial returns a client for processes to share. It waits up to two seconds for a
// node, and fails if one refuses the client. Nodes that cannot be reached are no
// error: it keeps trying them, and Flush and Status say why it has to.
func Dial(addrs []string, options ...Option) (*Client, error) {
	c := &Client{cfg: defaults().with(options), seeds: slices.Clone(addrs), links: map[string]*link{}, processes: map[string]*Process{}}
	if err := errors.Join(c.cfg.err, checkAddresses(addrs)); err != nil {
		return nil, fmt.Errorf("skewmon: %w", err)
	}
	if c.cfg.offsets != nil {
		var err error
		if c.offsets, err = readOffsets(c.cfg.offsets); err != nil {
			return nil, fmt.Errorf("skewmon: reading the clock's offset: %w", err)
		}
	}
	l := c.linkTo(c.seeds, noContact)
	select {
	case <-l.tried.Done():
	case <-time.After(firstContactWait):
	}
	if _, err := l.status(); wire.IsRefusal(err) {
		return nil, errors.Join(fmt.Errorf("skewmon: %w", err), c.Close())
	}
	return c, nil
}

func checkAddresses(addrs []string) error {
	if len(addrs) == 0 {
		return errors.New("no node address was given")
	}
	for _, addr := range addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil || strings.Contains(addr, "://") {
			return fmt.Errorf("node address %q is not HOST:PORT", addr)
		}
	}
	return nil
}

// Process starts a process on the client's connection.
func (c *Client) Process(name string, options ...Option) (*Process, error) {
	if err := event.CheckName(name); err != nil {
		return nil, fmt.Errorf("skewmon: %w", err)
	}
	c.mu.Lock()
	old := c.processes[name]
	c.mu.Unlock()
	if old != nil {
		old.dismiss()
	}
	p := newProcess(c, name, c.cfg.with(options))
	p.mu.Lock()
	defer p.mu.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, ErrClosed
	}
	if c.processes[name] != nil {
		return nil, fmt.Errorf("skewmon: process %q is already open", name)
	}
	c.processes[name] = p
	c.linkTo(c.seeds, noContact).join(p)
	return p, nil
}

// Close closes all the client's processes, and then its connections. It returns an error
// if any process, also one that stopped earlier, left something unsaved without being abandoned.
func (c *Client) Close() error {
	c.mu.Lock()
	c.closed = true
	processes := slices.Collect(maps.Values(c.processes))
	c.mu.Unlock()

	processes = slices.DeleteFunc(processes, (*Process).dismiss)
	for _, p := range processes {
		p.seal()
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	for _, p := range processes {
		_ = p.finish(ctx) // It notes its failure.
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	c.shutDown()
	return c.failure
}

func (c *Client) noteFailure(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure == nil {
		c.failure = err
	}
}

func (c *Client) shutDown() {
	for _, l := range c.links {
		l.stop()
	}
	if c.offsets != nil {
		c.offsets.stop()
	}
}

func linkKey(addrs []string) string { return strings.Join(slices.Sorted(slices.Values(addrs)), " ") }

// linkTo finds or starts the link to a set of nodes. The caller holds c.mu.
func (c *Client) linkTo(addrs []string, known *contact) *link {
	key := linkKey(addrs)
	if c.links[key] == nil {
		c.links[key] = startLink(&c.cfg, addrs, c.seeds, known)
	}
	return c.links[key]
}

// move puts p on the link to other nodes, and reports whether that changed anything.
func (c *Client) move(p *Process, addrs []string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	old := p.link
	if checkAddresses(addrs) != nil || linkKey(addrs) == linkKey(old.addrs) {
		return false
	}
	c.part(p)
	c.linkTo(addrs, old.contact.Load()).join(p)
	return true
}

func (c *Client) leave(p *Process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.processes, p.ev.Process)
	if c.part(p); c.private {
		c.shutDown()
	}
}

// part takes p off its link, and stops the link unless more processes may come.
func (c *Client) part(p *Process) {
	l := p.link
	if l.part(p) > 0 {
		return
	}
	if key := linkKey(l.addrs); c.private || key != linkKey(c.seeds) {
		l.stop()
		delete(c.links, key)
	}
}
