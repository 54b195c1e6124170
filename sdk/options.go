package sdk

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/skewmon/skewmon/internal/base/newcomers"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/clusterid"
	"github.com/skewmon/skewmon/internal/model/event"
)

// Event is one entry of a process's stream, as WithObserver shows it.
type Event = event.Event

// Option changes a default. Options given to Dial apply to all its processes.
// Those that concern the connection have no effect in Client.Process.
type Option func(*config)

type config struct {
	dial      func(ctx context.Context, addr string) (net.Conn, error)
	tls       *tls.Config
	token     string
	heartbeat time.Duration
	offsets   OffsetSource
	// These are shared by all of a client's connections.
	cluster   *clusterid.Pin
	newcomers *newcomers.Set

	clock       Clock
	unmeasured  bool
	incarnation uint64
	buffer      int
	observe     func(*Event)
	onSaved     func(incarnation, seq uint64)

	// err is the failure of an option.
	err error
}

func defaults() config {
	return config{
		clock: SystemClock, buffer: 16 << 20, cluster: new(clusterid.Pin), newcomers: new(newcomers.Set),
		dial: func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		},
	}
}

func (c config) with(options []Option) config {
	for _, option := range options {
		option(&c)
	}
	return c
}

// WithCredentials connects with the TLS settings and token in a client folder
// that `skewmon secure` wrote.
func WithCredentials(dir string) Option {
	return func(c *config) {
		credentials, err := secure.LoadClient(dir)
		c.tls, c.token, c.err = credentials.TLS, credentials.Token, err
	}
}

// WithTLS connects over TLS.
func WithTLS(settings *tls.Config) Option { return func(c *config) { c.tls = settings } }

// WithToken shows the nodes a token that allows sending.
func WithToken(token string) Option { return func(c *config) { c.token = token } }

// WithDialer opens every connection with dial, also after a redirect.
func WithDialer(dial func(ctx context.Context, addr string) (net.Conn, error)) Option {
	return func(c *config) { c.dial = dial }
}

// WithHeartbeat sends an idle process's heartbeat only this often. Verdicts that
// depend on its state may then wait as long. The default is every flush.
func WithHeartbeat(every time.Duration) Option { return func(c *config) { c.heartbeat = every } }

// WithClock replaces the system's clock, to inject offset, drift and steps. It
// is called with the process locked, also from the SDK's own goroutines. An
// event happens at the last reading taken for it.
func WithClock(clock Clock) Option { return func(c *config) { c.clock = clock } }

// WithOffsets sends the machine's own bounds on its clock with the events, in
// addition to those that the cluster measures. chrony.Offset is such a source.
// It is read once a second, and Dial fails if the first reading does.
func WithOffsets(source OffsetSource) Option { return func(c *config) { c.offsets = source } }

// WithoutMeasurement turns off the measuring of the process's clock, so that
// verdicts rest on the declared epsilon.
func WithoutMeasurement() Option { return func(c *config) { c.unmeasured = true } }

// WithIncarnation numbers this run of the process. The number must exceed those
// of earlier runs. By default it is the start time. Either is raised if it turns out
// to be taken, as by an earlier run that went on under the next number after a seal.
func WithIncarnation(n uint64) Option { return func(c *config) { c.incarnation = n } }

// WithBuffer bounds the memory of a process's unsaved events. The default is 16 MiB.
func WithBuffer(bytes int) Option { return func(c *config) { c.buffer = max(bytes, 1) } }

// WithObserver shows every event as it is made, heartbeats too. The event is
// valid only during the call, which must not use the process.
// One that is resent after a seal is shown again, with its new incarnation and seq.
func WithObserver(observe func(*Event)) Option { return func(c *config) { c.observe = observe } }

// WithOnSaved reports each rise of the highest saved seq. The call must not use the process.
func WithOnSaved(saved func(incarnation, seq uint64)) Option {
	return func(c *config) { c.onSaved = saved }
}
