package transport

import (
	"crypto/tls"
	"io"
	"net"
)

// peek returns the connection's first byte, and a connection from which that
// byte can still be read.
func peek(conn net.Conn) (net.Conn, byte, error) {
	first := make([]byte, 1)
	if _, err := io.ReadFull(conn, first); err != nil {
		return nil, 0, err
	}
	rewound := &rewound{conn, first}
	if secure, ok := conn.(*tls.Conn); ok {
		return &rewoundTLS{rewound, secure}, first[0], nil
	}
	return rewound, first[0], nil
}

// rewound is a connection with some bytes put back.
type rewound struct {
	net.Conn
	unread []byte
}

func (c *rewound) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// NetConn returns the connection beneath.
func (c *rewound) NetConn() net.Conn { return c.Conn }

// rewoundTLS also shows its TLS state, which net/http looks for.
type rewoundTLS struct {
	*rewound
	secure *tls.Conn
}

func (c *rewoundTLS) ConnectionState() tls.ConnectionState { return c.secure.ConnectionState() }
