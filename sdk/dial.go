package sdk

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/skewmon/skewmon/internal/base/dialtime"
	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/ingest/wire"
)

// dialTimeout bounds one attempt to reach a node and find it ready.
const dialTimeout = 5 * time.Second

// dialSession connects to a node and waits until it is ready, and if picky
// also not behind. It calls notReady if the node says that it is not yet.
func dialSession(ctx context.Context, l *link, addr string, picky bool, notReady func()) (*session, error) {
	ctx, cancel := dialtime.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := l.cfg.dial(ctx, addr)
	if err != nil {
		return nil, dialtime.Explain(ctx, err)
	}
	s := newSession(l, addr, conn)
	keep := context.AfterFunc(ctx, s.stop)
	err = s.greet(picky, notReady)
	if !keep() {
		return nil, context.Cause(ctx)
	}
	if err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

// secure returns the connection to speak on: conn itself, or TLS over it.
func (c *config) secure(conn net.Conn, addr string) net.Conn {
	if c.tls == nil {
		return conn
	}
	settings := c.tls
	if settings.ServerName == "" {
		settings = settings.Clone()
		settings.ServerName, _, _ = net.SplitHostPort(addr)
	}
	return tls.Client(socktime.Wrap(conn), settings)
}

func (s *session) greet(picky bool, notReady func()) error {
	began := socktime.Now()
	if _, err := s.conn.Write(wire.Hello{Token: s.link.cfg.token, Boot: refclock.Boot()}.Append(nil)); err != nil {
		return err
	}
	for {
		if err := s.in.Reply(&s.reply); err != nil {
			return err
		}
		if err := s.link.cfg.cluster.Meet(s.reply.Cluster); err != nil {
			return err
		}
		s.link.cfg.newcomers.Hear(s.reply.Nodes, s.link.seeds)
		s.roundTrip.CompareAndSwap(0, socktime.Now()-began)
		if s.reply.Ready && (!picky || !s.reply.Behind) {
			return nil
		}
		notReady()
	}
}
