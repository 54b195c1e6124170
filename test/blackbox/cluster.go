//go:build unix

package main

import (
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// span is a stretch of time, in Unix nanoseconds.
type span struct{ from, to int64 }

// cluster is some node processes.
type cluster struct {
	dir      string
	addrs    []string
	binaries []string
	nodes    []*exec.Cmd
	// outages are the times without a quorum.
	outages []span
	// dark is closed when all nodes are first down at once.
	dark chan struct{}
	// modern is closed once the nodes run this release, with all the rules.
	modern chan struct{}
	// changing is held during a change of the rules.
	changing sync.Mutex
	// upgraded is when an earlier release was stopped, and rolled when the nodes were replaced in turn.
	upgraded int64
	rolled   span
}

// portsTaken counts the addresses given out, so that no two clusters share one.
var portsTaken int

func listen() (net.Listener, error) {
	if *port == 0 {
		return net.Listen("tcp", "127.0.0.1:0")
	}
	portsTaken++
	return net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port+portsTaken-1))
}

func newCluster(dir, binary string, size int, rules []byte) (*cluster, error) {
	c := &cluster{dir: dir, dark: make(chan struct{}), modern: make(chan struct{})}
	c.addrs, c.binaries, c.nodes = make([]string, size), slices.Repeat([]string{binary}, size), make([]*exec.Cmd, size)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	for i := range c.addrs {
		l, err := listen()
		if err != nil {
			return nil, err
		}
		defer l.Close()
		c.addrs[i] = l.Addr().String()
	}
	return c, os.WriteFile(c.path("rules.yaml"), rules, 0o600)
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }
func (c *cluster) data(node int) string    { return c.path(fmt.Sprint("node-", node)) }

// start runs the nodes, and waits until all are ready.
func (c *cluster) start(nodes ...int) error {
	for _, i := range nodes {
		if err := c.launch(i); err != nil {
			return err
		}
	}
	return awaitReady(c.addrs...)
}

func awaitReady(addrs ...string) error {
	deadline := time.Now().Add(30 * time.Second)
	for _, addr := range addrs {
		for _, err := get(addr, "/readyz"); err != nil; _, err = get(addr, "/readyz") {
			if time.Now().After(deadline) {
				return fmt.Errorf("%s is not ready after 30 s: %w", addr, err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	return nil
}

func (c *cluster) launch(i int) error {
	out, err := os.OpenFile(c.data(i)+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer out.Close()
	cmd := exec.Command(c.binaries[i], "node", "--listen", c.addrs[i], "--peers", strings.Join(c.addrs, ","),
		"--data", c.data(i), "--rules", c.path("rules.yaml"), "--shards", fmt.Sprint(*shards))
	if cmd.Stderr = out; *unlike {
		cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", 1<<i))
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	c.nodes[i] = cmd
	return nil
}

func (c *cluster) stop(i int, signal os.Signal) {
	if cmd := c.nodes[i]; cmd != nil {
		_ = cmd.Process.Signal(signal)
		_ = cmd.Wait()
		c.nodes[i] = nil
	}
}

func (c *cluster) close() {
	for i := range c.nodes {
		c.stop(i, os.Kill)
	}
}

// freeze stops a node while something else happens, and waits until all are ready again.
func (c *cluster) freeze(i int, meanwhile func() error) error {
	p := c.nodes[i].Process
	return errors.Join(p.Signal(syscall.SIGSTOP), meanwhile(), p.Signal(syscall.SIGCONT), c.start())
}

func replace(to, from string) error {
	return errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)))
}

// torment injects every kind of fault, in one shuffled round after another.
// A round comes before each upgrade, and the rules are for after the one from an earlier release.
func (c *cluster) torment(rules []byte) error {
	rng := random(0)
	pause := func() { time.Sleep(time.Duration(300+rng.IntN(2000)) * time.Millisecond) }
	down := func(signal os.Signal, meanwhile func(int) error) func(int) error {
		return func(i int) error {
			c.stop(i, signal)
			err := meanwhile(i)
			pause()
			return errors.Join(err, c.start(i))
		}
	}
	nothing := func(int) error { return nil }
	wipe := func(i int) error { return os.RemoveAll(c.data(i)) }
	backUp := func(i int) error { return replace(c.data(i)+".old", c.data(i)) }
	restore := func(i int) error { return replace(c.data(i), c.data(i)+".old") }
	// What the lagging node misses is then on one disk alone.
	whileOneLags := func(damage func(int) error) func(int) error {
		return func(i int) error {
			from := now()
			defer func() { c.outages = append(c.outages, span{from, now()}) }()
			return c.freeze((i+1)%3, func() error {
				pause()
				defer pause()
				c.stop(i, os.Kill)
				return errors.Join(damage(i), c.launch(i))
			})
		}
	}
	// The SDK waits 2 s for a first node, and the late towers are to work before any is back.
	startLateTowers := sync.OnceFunc(func() { close(c.dark); time.Sleep(3 * time.Second) })
	faults := []struct {
		name   string
		inject func(int) error
	}{
		{"kill", down(os.Kill, backUp)},
		{"restart", down(syscall.SIGTERM, nothing)},
		{"wipe", down(os.Kill, wipe)},
		{"old copy", down(os.Kill, restore)},
		{"freeze", func(i int) error { return c.freeze(i, func() error { pause(); return nil }) }},
		{"wipe while one lags", whileOneLags(wipe)},
		{"old copy while one lags", whileOneLags(restore)},
		{"kill all", func(int) error {
			from := now()
			defer func() { c.outages = append(c.outages, span{from, now()}) }()
			c.close()
			startLateTowers()
			pause()
			return c.start(0, 1, 2)
		}},
	}
	for i := range c.nodes {
		pause()
		if err := down(os.Kill, backUp)(i); err != nil {
			return err
		}
	}
	round := func() error {
		for _, k := range rng.Perm(len(faults)) {
			node := rng.IntN(3)
			log.Println(faults[k].name, node)
			count("faults", 1)
			if err := faults[k].inject(node); err != nil {
				return err
			}
			pause()
		}
		return nil
	}
	var steps []func() error
	if *from != "" {
		steps = append(steps, round, func() error { return c.upgradeAll(rules) })
	}
	if *to != "" {
		steps = append(steps, round, func() error { return c.upgradeInTurn(rng) })
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	for end := time.Now().Add(*duration); time.Now().Before(end); {
		if err := round(); err != nil {
			return err
		}
	}
	return nil
}
