package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/skewmon/skewmon/internal/base/dialtime"
)

// Version numbers everything that peers say to each other, the log's entries included. A node talks to any peer with which
// it has a version in common, from Oldest on, so that nodes can be upgraded one at a time.
//
// A release that raises Version keeps Oldest at the last release's Version or below. It may add calls, and fields to calls, if it can do
// without them. It must write a shard's entries in the old form until its judge is in charge there, and copies between shards, the roster
// and the rules until every member's hello has the new Version.
const Version = 7

// Oldest is the earliest Version that this release speaks too.
const Oldest = 7

const (
	// peerMark starts a peer's connection. A line of JSON follows each way.
	peerMark = 0xE1
	// maxLine bounds a hello or a welcome.
	maxLine = 1024
	// maxUnchecked bounds the connections of a node that has no cluster yet.
	maxUnchecked = 1024
	// dialTimeout bounds connecting and greeting together.
	dialTimeout = 2 * time.Second
)

// ErrRefused marks a peer that answered and declined.
var ErrRefused = errors.New("refused")

type hello struct {
	Version int `json:"version"`
	// Oldest is missing up to version 6, which spoke no other.
	Oldest  int    `json:"oldest"`
	Cluster uint64 `json:"cluster"`
	From    string `json:"from"`
	To      string `json:"to"`
	Service string `json:"service"`
}

type welcome struct {
	Refusal string `json:"refusal,omitempty"`
}

// SetCluster gives the node its cluster's identity. Until then it talks to any
// peer, so those connections are closed, to be checked when they are made again.
func (p *Port) SetCluster(id uint64) {
	p.mu.Lock()
	unchecked := p.unchecked
	if p.cluster != id {
		p.callers = nil
	}
	p.cluster, p.unchecked = id, nil
	p.mu.Unlock()
	for _, conn := range unchecked {
		_ = conn.Close()
	}
}

// identify returns the identity with which a connection is greeted.
func (p *Port) identify(conn net.Conn) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.cluster == 0 {
		if p.unchecked = append(p.unchecked, conn); len(p.unchecked) > maxUnchecked {
			go p.unchecked[0].Close()
			p.unchecked = p.unchecked[1:]
		}
	}
	return p.cluster
}

// Dial opens a connection of its own to a service of the peer at addr.
func (p *Port) Dial(ctx context.Context, addr, service string) (net.Conn, error) {
	ctx, cancel := dialtime.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := new(net.Dialer).DialContext(ctx, "tcp", cmp.Or(p.cfg.Via[addr], addr))
	if err != nil {
		return nil, fmt.Errorf("peer %s: %w", addr, dialtime.Explain(ctx, err))
	}
	conn := p.cfg.Wrap(raw)
	if p.cfg.PeerTLS != nil {
		config := p.cfg.PeerTLS.Clone()
		host, _, _ := net.SplitHostPort(addr)
		config.ServerName = cmp.Or(config.ServerName, host)
		conn = tls.Client(conn, config)
	}
	stop := context.AfterFunc(ctx, func() { _ = raw.Close() })
	err = greet(conn, hello{Version, Oldest, p.identify(raw), p.cfg.Self, addr, service})
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = raw.Close()
		return nil, fmt.Errorf("peer %s: %w", addr, err)
	}
	return conn, nil
}

func greet(conn net.Conn, h hello) error {
	if err := writeLine(conn, h, peerMark); err != nil {
		return err
	}
	var w welcome
	if err := readLine(conn, &w); err != nil {
		return err
	}
	if w.Refusal != "" {
		return fmt.Errorf("%w: %s", ErrRefused, w.Refusal)
	}
	return nil
}

// answerHello reads a peer's hello, answers it, and returns the service.
func (p *Port) answerHello(conn net.Conn) (*inbox, error) {
	if _, err := io.ReadFull(conn, make([]byte, 1)); err != nil {
		return nil, err
	}
	var h hello
	if err := readLine(conn, &h); err != nil {
		return nil, err
	}
	refusal := p.judge(conn, h)
	if err := writeLine(conn, welcome{refusal}); err != nil {
		return nil, err
	}
	if refusal != "" {
		return nil, errors.New(refusal)
	}
	return p.offered(h.Service), nil
}

// judge says why a hello is refused, or nothing.
func (p *Port) judge(conn net.Conn, h hello) string {
	secure, isTLS := conn.(*rewoundTLS)
	if isTLS && !p.cfg.IsPeer(new(secure.ConnectionState())) {
		return "the caller has no certificate of this cluster's nodes"
	}
	p.noteCaller(h)
	switch cluster := p.identify(conn); {
	case h.Version < Oldest || cmp.Or(h.Oldest, h.Version) > Version:
		return fmt.Sprintf("this node speaks peer protocol %d, not %d: nodes with no protocol in common must run the same release, so stop them all to upgrade", Version, h.Version)
	case cluster != 0 && h.Cluster != 0 && cluster != h.Cluster:
		return fmt.Sprintf("this node belongs to cluster %016x, and the caller's data to cluster %016x", cluster, h.Cluster)
	case h.To != p.cfg.Self:
		return fmt.Sprintf("this node advertises %s; list it under that address", p.cfg.Self)
	case p.offered(h.Service) == nil:
		return "this node does not offer that service"
	}
	return ""
}

func writeLine(w io.Writer, v any, prefix ...byte) error {
	line, err := json.Marshal(v)
	if err != nil {
		return err
	}
	_, err = w.Write(append(append(prefix, line...), '\n'))
	return err
}

// readLine reads byte by byte, since what follows belongs to the service.
func readLine(r io.Reader, v any) error {
	line := make([]byte, maxLine)
	for n := range line {
		if _, err := io.ReadFull(r, line[n:n+1]); err != nil {
			return err
		}
		if line[n] == '\n' {
			return json.Unmarshal(line[:n], v)
		}
	}
	return errors.New("the greeting is too long")
}
