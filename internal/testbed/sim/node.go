package sim

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"syscall"
	"time"

	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// Node is a simulated machine that runs one replica.
type Node struct {
	ID      uint64
	Disk    *vfs.Mem
	Machine replica.Machine
	// TrustDisk is passed to the replica when it starts.
	TrustDisk bool
	// Age is what the replica is told of its group.
	Age replica.Age
	// These go into the replica.Config of its next start.
	Seated   func() []uint64
	Appraise func([]byte) replica.Worth

	world *World
	core  *replica.Core
	// held is what has arrived while the process is frozen.
	held   []func(*replica.Core)
	frozen bool
	// pace is about how long each lane's jobs take.
	pace [replica.Lanes]time.Duration
	// opsLeft, if positive, counts the disk operations until the process dies.
	opsLeft int
	dying   bool
	// flaky is the chance that a change to the disk fails.
	flaky float64
	// sent counts the bytes of its messages.
	sent  int
	watch watch
}

var healthyPace = [replica.Lanes]time.Duration{ms, ms / 4, 2 * ms}

func newNode(w *World, id uint64) *Node {
	return &Node{ID: id, Disk: vfs.NewMem(w.Rand.Uint64()), world: w, pace: healthyPace}
}

// Start starts the process, unless it is running.
func (n *Node) Start() {
	if n.core != nil {
		return
	}
	w := n.world
	w.logf("node %d starts", n.ID)
	n.Machine = w.workload.NewMachine(n)
	// The limits are tiny, so that a short run meets every one of them.
	cfg := replica.Config{
		ID: n.ID, FS: n.Disk, Dir: "data", Machine: n.Machine, Transport: n, TrustDisk: n.TrustDisk,
		Age:          func() replica.Age { return n.Age },
		Seated:       n.Seated,
		Appraise:     n.Appraise,
		Logger:       slog.New(logHandler{n}),
		SegmentBytes: 8 << 10, MaxBacklogBytes: 64 << 10, CheckpointBytes: 6 << 10,
	}
	if slices.Contains(firstMembers, n.ID) && slices.Contains(w.members, n.ID) {
		cfg.Members = firstMembers
	}
	n.Disk.SetFault(nil)
	core, err := replica.NewCore(cfg, w.Rand.Uint64())
	if vfs.IsFull(err) {
		return // as it may on a new disk; a later fault or the healing starts it
	} else if err != nil {
		w.Failf("node %d cannot start: %v", n.ID, err)
		return
	}
	n.core, n.watch = core, watch{mustReach: w.history.applied}
	n.Disk.SetFault(n.diskFault)
	core.SetMembers(w.members)
	n.tick(core, replica.TickEvery+w.Between(-ms/10, ms/10))
}

// tick runs the process's own clock, which drifts by up to 1%.
func (n *Node) tick(core *replica.Core, every time.Duration) {
	n.world.After(every, func() {
		if n.core != core {
			return
		}
		n.tick(core, every)
		if !n.frozen {
			n.Do((*replica.Core).Tick)
			n.world.workload.Offer(n)
			n.readThroughBarrier()
		}
	})
}

// Up reports whether the process is running or frozen.
func (n *Node) Up() bool { return n.core != nil }

// Status returns the replica's status, which is zero if it is down.
func (n *Node) Status() replica.Status {
	if n.core == nil {
		return replica.Status{}
	}
	return n.core.Status()
}

// Propose offers an entry through this node.
func (n *Node) Propose(data []byte) error {
	err := replica.ErrClosed
	if !n.frozen {
		n.Do(func(c *replica.Core) { err = c.Propose(data) })
	}
	if err != nil {
		n.world.Stats["refused: "+err.Error()]++
	}
	return err
}

// Do steps the replica: now, or when it thaws, or never if it is down.
func (n *Node) Do(input func(*replica.Core)) {
	switch {
	case n.core == nil:
	case n.frozen:
		n.held = append(n.held, input)
	default:
		input(n.core)
		if n.dying {
			n.die()
			return
		}
		n.observe()
		for lane := range replica.Lanes {
			if job := n.core.Next(lane); job != nil {
				n.schedule(job, n.pace[lane])
			}
		}
	}
}

// schedule runs a job some time after it is given out, and reports it later still.
func (n *Node) schedule(job *replica.Job, pace time.Duration) {
	w, core := n.world, n.core
	later := func(d time.Duration, input func(*replica.Core)) {
		w.After(d, func() {
			if n.core == core {
				n.Do(input)
			}
		})
	}
	later(w.Between(pace/4, pace), func(*replica.Core) {
		job.Run()
		later(w.Between(0, pace/2), func(c *replica.Core) { c.Finish(job) })
	})
}

func (n *Node) diskFault(op, _ string) error {
	if n.opsLeft > 0 && op != "read" {
		n.opsLeft--
		n.dying = n.opsLeft == 0
	}
	if op != "read" && (n.dying || n.flaky > 0 && n.world.chance(n.flaky)) {
		return syscall.EIO
	}
	return nil
}

// die ends a process in the middle of its disk work.
func (n *Node) die() {
	n.world.Stats["died mid-write"]++
	if n.world.chance(0.3) {
		n.Kill()
	} else {
		n.CutPower()
	}
	n.world.After(n.world.Between(0, 300*ms), n.Start)
}

// Kill ends the process. What it wrote stays in the page cache, and its sockets close.
func (n *Node) Kill() {
	if n.core != nil {
		n.world.breakConnections(n.ID)
	}
	n.halt("is killed")
}

// CutPower ends the process silently, and loses or tears what was not synced.
func (n *Node) CutPower() {
	n.halt("loses power")
	n.Disk = n.Disk.Crash()
}

func (n *Node) halt(how string) {
	n.world.logf("node %d %s", n.ID, how)
	n.core, n.held, n.frozen, n.opsLeft, n.dying = nil, nil, false, 0, false
}

// Freeze stops the process and its clock, or lets it go on.
func (n *Node) Freeze(frozen bool) {
	n.world.logf("node %d frozen: %v", n.ID, frozen)
	held := n.held
	n.frozen, n.held = frozen && n.core != nil, nil
	for _, input := range held {
		n.Do(input)
	}
}

// logHandler traces a replica's log, counts it, and takes any error for a broken promise.
type logHandler struct{ *Node }

func (logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h logHandler) WithGroup(string) slog.Handler          { return h }

func (h logHandler) Handle(_ context.Context, r slog.Record) error {
	line := r.Message + " " + fmt.Sprint(slices.Collect(r.Attrs))
	h.world.logf("node %d: %s", h.ID, line)
	h.world.Stats[r.Message]++
	if r.Level >= slog.LevelError && !h.world.history.forced {
		h.world.Failf("node %d: %s", h.ID, line)
	}
	return nil
}
