package local

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

const (
	// stopGrace is how long a process gets to end by itself before it is killed.
	stopGrace = 5 * time.Second
	stopPoll  = 100 * time.Microsecond
)

// Process is a child that does not outlive this process: on Linux the kernel
// kills it even if this process is killed. It is in a process group of its own,
// so that Ctrl-C reaches only the parent, which stops its children in order.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error
}

// Spawn starts cmd, on the given cores if there are any.
func Spawn(cmd *exec.Cmd, cores []int) (*Process, error) {
	p := &Process{cmd: cmd, done: make(chan struct{})}
	cmd.SysProcAttr = childAttributes()
	started := make(chan error)
	go func() {
		// The child inherits this thread's cores, and is killed when this thread
		// ends. The thread is never unlocked, so it ends with the goroutine.
		runtime.LockOSThread()
		err := pinThread(cores)
		if err == nil {
			err = cmd.Start()
		}
		if started <- err; err == nil {
			p.err = cmd.Wait()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", cmd.Path, err)
	}
	return p, nil
}

// PID is the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Running reports whether the process has not ended. A frozen one is running.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Wait returns how the process ended, once it has.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Freeze suspends the process, and returns once it has stopped. The signal goes to one thread, and the others run on while that waits for a disk.
func (p *Process) Freeze() error {
	err := p.cmd.Process.Signal(syscall.SIGSTOP)
	for end := time.Now().Add(stopGrace); err == nil && !hasStopped(p.PID()) && time.Now().Before(end); {
		time.Sleep(stopPoll)
	}
	return err
}

// Thaw resumes a frozen process.
func (p *Process) Thaw() error { return p.cmd.Process.Signal(syscall.SIGCONT) }

// Kill ends the process without warning, and returns once it is gone.
func (p *Process) Kill() {
	_ = p.cmd.Process.Kill() // It fails only if the process has ended.
	<-p.done
}

// Stop asks the process to end, kills it if it does not, and returns once it is gone.
func (p *Process) Stop() {
	if err := errors.Join(p.cmd.Process.Signal(syscall.SIGTERM), p.Thaw()); err == nil || errors.Is(err, os.ErrProcessDone) {
		select {
		case <-p.done:
		case <-time.After(stopGrace):
		}
	}
	p.Kill()
}
