//go:build ignore

// Replay applies a node's saved log to a new state machine, at the pace at which it
// was written, and prints for each second how far the oldest predicate is behind.
//
//	go run experiments/replay/main.go [-slower 2] [-profile FILE] DATA/shard-0/log
//
// It makes its own ticks, with no extra steps, and skips the time in which it would be
// idle. The log must be whole, and no node may have it open.
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime/pprof"
	"syscall"
	"time"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

const tickEvery = 50 * time.Millisecond

var (
	slower  = flag.Float64("slower", 1, "how many times longer each entry counts as taking")
	commit  = flag.Duration("commit", 5*time.Millisecond, "how long a tick takes to commit")
	profile = flag.String("profile", "", "write a CPU profile to this file")
	until   = flag.Duration("until", time.Hour, "stop at this time of the log")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

type replay struct {
	*shard.Machine
	index uint64
	// now is the replay's own clock. The next tick is applied after the entries up to tickAt.
	now, ticked, tickAt, shown, busy, cpu time.Duration
	// origin is the greatest lead of the decided time over now.
	origin int64
	worst  time.Duration
}

func main() {
	flag.Parse()
	hugepage.Prefer(1 << 30)
	saved := must(wal.Open(vfs.OS{}, flag.Arg(0), wal.Options{SegmentBytes: 64 << 20}))
	dir := must(os.MkdirTemp("", "replay"))
	defer os.RemoveAll(dir)
	r := &replay{Machine: shard.New(shard.Config{})}
	must(0, r.Open(replica.Store{FS: vfs.OS{}, Dir: dir, Log: saved}, replica.Checkpoint{}))
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	var written time.Duration
	for next, last := saved.Bounds(); next <= last && written < *until; {
		// The entries between two ticks are taken to be evenly spread.
		var run []wal.Entry
		var elapsed time.Duration
		for ; next <= last && elapsed == 0; next++ {
			e := must(saved.Entries(next, next+1, 1))[0]
			if tick, ok := tickOf(e); ok {
				elapsed = tick
			} else if e.Kind == 0 && len(e.Data) > 0 {
				run = append(run, e)
			}
		}
		for i, e := range run {
			r.advance(written + elapsed*time.Duration(i+1)/time.Duration(len(run)))
			r.index = e.Index
			r.apply(e.Data)
		}
		written += elapsed
	}
	for r.Backlog() && written < *until {
		r.advance(r.tickAt)
	}
	_, verdicts := r.Verdicts().Bounds()
	fmt.Printf("worst %.1f s, ended at %.1f s of %.1f, cpu %.1f s, %d verdicts %v\n", r.worst.Seconds(), r.now.Seconds(), written.Seconds(), cpu().Seconds(), verdicts, r.Verdicts().Counts())
}

func tickOf(e wal.Entry) (time.Duration, bool) {
	var d entry.Decoder
	if e.Kind != 0 || d.Open(e.Data) != nil {
		return 0, false
	}
	if tick, ok := d.Next().(*entry.Tick); ok {
		return tick.Elapsed, true
	}
	return 0, false
}

// advance applies the ticks that come before an entry which was written at the given time.
func (r *replay) advance(to time.Duration) {
	for r.tickAt <= to {
		r.now = max(r.now, r.tickAt)
		var b entry.Builder
		b.Start(entry.ID{})
		b.Tick(entry.Tick{Elapsed: r.tickAt - r.ticked})
		r.apply(b.Bytes())
		if r.ticked, r.tickAt = r.tickAt, r.tickAt+tickEvery; r.Backlog() {
			r.tickAt = min(r.now+*commit, r.ticked+4*tickEvery)
		}
		r.show()
	}
	r.now = max(r.now, to)
}

func (r *replay) apply(data []byte) {
	began := time.Now()
	must(0, r.Apply(r.index, data))
	took := time.Duration(float64(time.Since(began)) * *slower)
	r.now, r.busy = r.now+took, r.busy+took
}

func (r *replay) show() {
	if r.now-r.shown < time.Second {
		return
	}
	var behind time.Duration
	if from, _ := r.Undecided(); from != math.MaxInt64 && from > 0 {
		r.origin = max(r.origin, from-int64(r.now))
		behind = time.Duration(r.origin + int64(r.now) - from)
	}
	fmt.Printf("%5.1f s  log %4.1f behind  oldest %4.1f behind  busy %.2f  cpu %.2f\n", r.now.Seconds(), (r.now - r.ticked).Seconds(), behind.Seconds(), r.busy.Seconds(), (cpu() - r.cpu).Seconds())
	r.worst, r.shown, r.busy, r.cpu = max(r.worst, behind), r.now, 0, cpu()
}

func cpu() time.Duration {
	var u syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
