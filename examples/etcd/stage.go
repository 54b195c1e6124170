package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/local"
)

// holdFor is how long a worker is left to use the lock.
const holdFor = 100 * time.Millisecond

// stage runs etcd and the workers, each as a process of its own.
type stage struct {
	ctx     context.Context
	fail    context.CancelCauseFunc
	dir     string
	server  *local.Process
	workers []*actor
	// holders gets each worker as it takes the lock.
	holders chan *actor
}

type actor struct {
	*local.Process
	name  string
	input io.WriteCloser
	// With many locks, owns is how many it last said that it holds, and reports how often it has said so.
	owns, reports atomic.Int64
}

// newStage returns a stage to close, even with an error.
func newStage(ctx context.Context) (*stage, error) {
	names := []string{"worker-1", "worker-2", "worker-3"}
	s := &stage{holders: make(chan *actor, len(names))}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	server, err := s.startEtcd()
	for i := 0; i < len(names) && err == nil; i++ {
		err = s.startWorker(names[i], server)
	}
	return s, err
}

func (s *stage) startEtcd() (etcd, error) {
	addresses, err := local.FreeAddresses(2)
	if err != nil {
		return "", err
	}
	if s.dir, err = os.MkdirTemp("", "skewmon-etcd-"); err != nil {
		return "", err
	}
	clients, peers := "http://"+addresses[0], "http://"+addresses[1]
	cmd := exec.Command("etcd", "--data-dir", s.dir, "--logger", "zap", "--log-level", "fatal",
		"--listen-client-urls", clients, "--advertise-client-urls", clients,
		"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers, "--initial-cluster", "default="+peers)
	cmd.Stderr = os.Stderr
	if s.server, err = local.Spawn(cmd, nil); err != nil {
		return "", fmt.Errorf("%w; on Debian, install etcd-server", err)
	}
	for ; s.server.Running() && s.ctx.Err() == nil; time.Sleep(holdFor) {
		if _, err := etcd(clients).list(s.ctx, "stamps"); err == nil {
			return etcd(clients), nil
		}
	}
	return "", errors.New("etcd did not start")
}

func (s *stage) startWorker(name string, server etcd) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	cmd := exec.Command(self, "-worker", name, "-etcd", string(server), "-locks", strconv.Itoa(*locks), "-cluster", *cluster, "-credentials", *credentials)
	output, printed := io.Pipe()
	cmd.Stdout, cmd.Stderr = printed, os.Stderr
	w := &actor{name: name}
	if w.input, err = cmd.StdinPipe(); err != nil {
		return err
	}
	if w.Process, err = local.Spawn(cmd, nil); err != nil {
		return err
	}
	s.workers = append(s.workers, w)
	go s.listen(w, output)
	go func() {
		if err := w.Wait(); err != nil {
			s.fail(fmt.Errorf("%s: %w", name, err))
		}
		printed.Close()
	}()
	return nil
}

func (s *stage) listen(w *actor, output io.Reader) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasSuffix(lines.Text(), saysHolds) {
			s.holders <- w
		} else if strings.HasSuffix(lines.Text(), saysLost) {
			fmt.Println(lines.Text())
		} else if n, err := strconv.Atoi(strings.TrimPrefix(lines.Text(), w.name+" "+saysOwns+" ")); err == nil {
			w.owns.Store(int64(n))
			w.reports.Add(1)
		}
	}
}

// nextHolder returns the next worker to take the lock, once it has used it a while.
func (s *stage) nextHolder() (*actor, error) {
	select {
	case w := <-s.holders:
		fmt.Println(w.name, saysHolds)
		time.Sleep(holdFor)
		return w, nil
	case <-s.ctx.Done():
		return nil, context.Cause(s.ctx)
	}
}

func (w *actor) release() error {
	_, err := fmt.Fprintln(w.input)
	return err
}

// passLock hands one lock around, and may then freeze its holder.
func (s *stage) passLock() (err error) {
	for i := 0; i < *handovers && err == nil; i++ {
		err = s.handOver()
	}
	if *freeze && err == nil {
		err = s.freezeHolder()
	}
	return err
}

func (s *stage) handOver() error {
	w, err := s.nextHolder()
	if err != nil {
		return err
	}
	return w.release()
}

// freezeHolder does to a holder what a long collection or a paused VM would.
func (s *stage) freezeHolder() error {
	frozen, err := s.nextHolder()
	if err != nil {
		return err
	}
	fmt.Printf("freezing %s until its %d s lease has run out\n", frozen.name, leaseSeconds)
	if err := frozen.Freeze(); err != nil {
		return err
	}
	next, err := s.nextHolder()
	if err := errors.Join(err, frozen.Thaw()); err != nil {
		return err
	}
	fmt.Printf("%s wakes, and carries on as the holder\n", frozen.name)
	time.Sleep(holdFor)
	return errors.Join(frozen.release(), next.release())
}

// finish lets each worker end, once its events are saved.
func (s *stage) finish() (err error) {
	for _, w := range s.workers {
		err = errors.Join(err, w.input.Close())
	}
	for _, w := range s.workers {
		err = errors.Join(err, w.Wait())
	}
	return err
}

func (s *stage) close() {
	for _, w := range s.workers {
		w.Kill()
	}
	if s.server != nil {
		s.server.Kill()
	}
	os.RemoveAll(s.dir)
}
