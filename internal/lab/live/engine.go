package live

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"net/rpc"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/dialtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/lab/measure"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/lab/world"
)

// lead is how long towers are up before a run starts, which gives the cluster
// time to measure their clocks.
const lead = 300 * time.Millisecond

// nodes is the size of the cluster that the engine starts.
const nodes = 3

// Config says where a live experiment runs. The zero value is all on this machine.
type Config struct {
	// Binary is the program for local nodes and towers. It defaults to the running one.
	Binary string
	// Cluster is a running cluster, which has the lab's set of rules for as long as the engine is open.
	Cluster []string
	// Warn, if set, is told if that set could not be removed. The results stand all the same.
	Warn func(error)
	// Hosts are the machines that run the towers. They need Cluster.
	Hosts []string
	// Credentials is an admin folder, for the cluster and the hosts.
	Credentials string
	// Port, unless it is 0, is the first of those used on this machine: the nodes', and then the towers'.
	Port int
}

// Engine is a cluster and its towers, ready for one run after another.
type Engine struct {
	scenario *scenario.Scenario
	hosts    []*rpc.Client
	peers    []netip.AddrPort
	monitor  *monitor
	// undo holds what Close must do, last first.
	undo []func()
}

// Open starts whatever the configuration does not name.
func Open(ctx context.Context, s *scenario.Scenario, seed uint64, config Config) (*Engine, error) {
	e := &Engine{scenario: s, peers: make([]netip.AddrPort, s.Processes()+1)}
	if err := e.open(ctx, seed, config); err != nil {
		e.Close()
		return nil, err
	}
	return e, nil
}

func (e *Engine) open(ctx context.Context, seed uint64, config Config) error {
	if len(config.Cluster) == 0 && (len(config.Hosts) > 0 || config.Credentials != "") {
		return errors.New("--hosts and --credentials need --cluster, the nodes that every host can reach")
	}
	credentials, err := secure.LoadClient(config.Credentials)
	if err != nil {
		return err
	}
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	given := len(config.Cluster) > 0
	if !given {
		if config.Cluster, err = e.startCluster(ctx, config); err != nil {
			return err
		}
	}
	cluster := client.New(config.Cluster, credentials)
	e.undo = append(e.undo, cluster.Close)
	rule := e.scenario.Rules.Rules[0].Name
	if given {
		if err := e.addRules(ctx, cluster, config.Warn); err != nil {
			return err
		}
		rule = ownSet
	}
	e.monitor = follow(ctx, cluster, rule)
	e.undo = append(e.undo, e.monitor.stop)
	if err := e.connect(ctx, config, credentials); err != nil {
		return err
	}
	return e.openHosts(Session{Version: version, Token: credentials.Token, Source: e.scenario.Source, Seed: seed, Cluster: config.Cluster})
}

func (e *Engine) startCluster(ctx context.Context, config Config) ([]string, error) {
	dir, err := os.MkdirTemp("", "skewmon-lab-")
	if err != nil {
		return nil, err
	}
	e.undo = append(e.undo, func() { os.RemoveAll(dir) })
	rules := filepath.Join(dir, "rules.yaml")
	if err := os.WriteFile(rules, e.scenario.Rules.Marshal(), 0o600); err != nil {
		return nil, err
	}
	cluster, err := local.Start(ctx, local.Config{Binary: config.Binary, Nodes: nodes, Port: config.Port, Dir: filepath.Join(dir, "cluster"), Rules: rules, Args: []string{"--shards=1"}})
	if err != nil {
		return nil, err
	}
	e.undo = append(e.undo, cluster.Close)
	return cluster.Addresses(), nil
}

// connect dials the hosts, or serves as the only one.
func (e *Engine) connect(ctx context.Context, config Config, credentials secure.Client) error {
	add := func(conn net.Conn) {
		stop := context.AfterFunc(ctx, func() { conn.Close() })
		e.hosts, e.undo = append(e.hosts, rpc.NewClient(conn)), append(e.undo, func() { stop(); conn.Close() })
	}
	if len(config.Hosts) == 0 {
		ours, theirs := net.Pipe()
		var serving sync.WaitGroup
		host := HostConfig{Binary: config.Binary, Credentials: config.Credentials}
		if config.Port != 0 {
			host.Port = config.Port + nodes
		}
		serving.Go(func() { host.serve(ctx, theirs, netip.MustParseAddr("127.0.0.1")) })
		e.undo = append(e.undo, serving.Wait)
		add(ours)
	}
	for _, address := range config.Hosts {
		conn, err := dialtime.Dialer(patience)(ctx, "tcp", address)
		if err != nil {
			return fmt.Errorf("is `skewmon lab host` running there? %w", err)
		}
		if credentials.TLS != nil {
			conn = tls.Client(conn, credentials.TLS)
		}
		add(conn)
	}
	return nil
}

// call makes a call of a host, which must answer in the time given.
func (e *Engine) call(host int, method string, argument, reply any, within time.Duration) (err error) {
	select {
	case call := <-e.hosts[host].Go("Host."+method, argument, reply, nil).Done:
		err = call.Error
	case <-time.After(within):
		err = fmt.Errorf("no answer in %v", within)
	}
	if err != nil {
		return fmt.Errorf("tower host %d: %w", host+1, err)
	}
	return nil
}

// openHosts gives each host a run of consecutive processes, and so of neighbours.
func (e *Engine) openHosts(session Session) error {
	for host := range e.hosts {
		first, end := host*len(e.peers)/len(e.hosts), (host+1)*len(e.peers)/len(e.hosts)
		session.Processes = nil
		for process := first; process < end; process++ {
			session.Processes = append(session.Processes, process)
		}
		var sockets []netip.AddrPort
		if err := e.call(host, "Open", session, &sockets, 2*patience); err != nil {
			return err
		}
		copy(e.peers[first:end], sockets)
	}
	return nil
}

// Close ends all that Open started.
func (e *Engine) Close() {
	for _, undo := range slices.Backward(e.undo) {
		undo()
	}
}

// offset measures a host's clock against this one, as NTP does, from the quickest
// of a few round trips. The true offset is within doubt of it.
func (e *Engine) offset(host int) (offset, doubt time.Duration, err error) {
	doubt = math.MaxInt64
	for range 8 {
		var theirs int64
		sent := time.Now()
		if err := e.call(host, "Clock", 0, &theirs, patience); err != nil {
			return 0, 0, err
		}
		if half := time.Since(sent) / 2; half < doubt {
			offset, doubt = time.Duration(theirs-sent.UnixNano())-half, half
		}
	}
	if offset.Abs() <= doubt {
		return 0, doubt + offset.Abs(), nil // most likely it is the same clock
	}
	return offset, doubt, nil
}

// Run plays one run, and measures it.
func (e *Engine) Run(ctx context.Context, trial int, rate float64, mode world.Mode) (measure.Result, error) {
	offsets, doubt := make([]time.Duration, len(e.hosts)), time.Duration(0)
	for host := range e.hosts {
		offset, hostDoubt, err := e.offset(host)
		if err != nil {
			return measure.Result{}, err
		}
		offsets[host], doubt = offset, max(doubt, hostDoubt)
	}
	origin := time.Now().Add(lead).UnixNano()
	e.monitor.watch(e.scenario, origin)
	outcomes := make([]measure.Record, len(e.hosts))
	var running errgroup.Group
	for host := range e.hosts {
		order := Order{Trial: trial, Rate: rate, Mode: mode, Origin: origin, Start: origin + int64(offsets[host]), Peers: e.peers}
		running.Go(func() error { return e.call(host, "Run", order, &outcomes[host], e.scenario.End()+2*patience) })
	}
	if err := running.Wait(); err != nil {
		return measure.Result{}, cmp.Or(ctx.Err(), err)
	}
	var all measure.Record
	for _, o := range outcomes {
		all.Add(o)
	}
	return e.monitor.conclude(ctx, all, doubt)
}
