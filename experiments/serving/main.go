//go:build ignore

// Serving times each stage that follows the judge, on the verdicts of a node's saved log.
//
//	go run experiments/serving/main.go -record VERDICTS DATA/shard-0/log
//	go run experiments/serving/main.go [-profile FILE] VERDICTS
//
// As on a node, other work empties the core's cache between two stages. The checksums show whether two builds store and send the same.
package main

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"strconv"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sys/unix"

	"github.com/skewmon/skewmon/internal/base/hugepage"
	"github.com/skewmon/skewmon/internal/base/prefetch"
	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/serve/api/snappy"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/bytime"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/store/shard/verdictlog"
	"github.com/skewmon/skewmon/internal/store/vfs"
	"github.com/skewmon/skewmon/internal/store/wal"
)

var (
	recordTo = flag.String("record", "", "judge a log, and write its verdicts to this file")
	profile  = flag.String("profile", "", "write a CPU profile to this file")
	between  = flag.Int("between", 3, "the MB of other memory that is written between two stages")
	rounds   = flag.Int("rounds", 3, "how often to go through the verdicts")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	hugepage.Prefer(1 << 30)
	if flag.Parse(); *recordTo != "" {
		record()
		return
	}
	runtime.LockOSThread()
	steps, violations := load()
	other = make([]byte, *between<<20)
	if *profile != "" {
		must(0, pprof.StartCPUProfile(must(os.Create(*profile))))
		defer pprof.StopCPUProfile()
	}
	for range *rounds {
		serve(steps, violations)
	}
}

// record writes a batch for each entry that has led to verdicts.
func record() {
	saved := must(wal.Open(vfs.OS{}, flag.Arg(0), wal.Options{SegmentBytes: 64 << 20, CacheBytes: 8 << 20}))
	m := shard.New(shard.Config{})
	must(0, m.Open(replica.Store{FS: vfs.NewMem(1), Dir: "d", Log: saved}, replica.Checkpoint{}))
	var out []byte
	var after uint64
	for next, last := saved.Bounds(); next <= last; next++ {
		e := must(saved.Entries(next, next+1, 1))[0]
		var d entry.Decoder
		if e.Kind != 0 || d.Open(e.Data) != nil {
			continue
		}
		if _, isBatch := d.Next().(*entry.Verdicts); isBatch {
			continue
		}
		must(0, m.Apply(e.Index, e.Data))
		var batch verdictlog.Batch
		_, upTo := m.Verdicts().Bounds()
		must(0, m.Verdicts().Each(after, upTo, func(v *verdict.Verdict) { batch.Add(0, v) }, nil))
		if upTo > after {
			out, after = varint.AppendBytes(out, batch.Bytes()), upTo
		}
	}
	must(0, os.WriteFile(*recordTo, out, 0o600))
}

func load() (steps [][]verdict.Verdict, violations int) {
	predicates, kinds := map[uint32]*verdict.Predicate{}, map[string]int{}
	for r := varint.NewReader(must(os.ReadFile(flag.Arg(0)))); r.Len() > 0; {
		var step []verdict.Verdict
		must(0, verdictlog.ReadBatch(r.Bytes(), func(_ uint64, v *verdict.Verdict) {
			if predicates[v.ID] == nil {
				predicates[v.ID] = v.Predicate
			}
			kept := v.Clone()
			kept.Predicate = predicates[v.ID]
			step = append(step, *kept)
			kinds[fmt.Sprint(v.Status, " folded=", v.Folded, " late=", v.Late())]++
			if v.Status == verdict.Violated {
				violations++
			}
		}))
		steps = append(steps, step)
	}
	fmt.Println(len(steps), "steps,", len(predicates), "predicates,", kinds)
	return steps, violations
}

// threadTime lets two builds share a core, so that both suffer alike from the machine's other work.
func threadTime() time.Duration {
	var t unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t))
	return time.Duration(t.Nano())
}

var other []byte

func emptyCache() {
	for i := 0; i < len(other); i += 64 {
		other[i]++
	}
}

func serve(steps [][]verdict.Verdict, violations int) {
	store := replica.Store{FS: vfs.OS{}, Dir: must(os.MkdirTemp("", "serving"))}
	defer os.RemoveAll(store.Dir)
	blocks, names, totals := must(spool.Open(store, "v", nil)), must(spool.Open(store, "p", nil)), must(spool.Open(store, "t", nil))
	verdicts := verdictlog.Log{Recycles: true}
	must(0, verdicts.Open(blocks, names, new(varint.Reader)))
	index := bytime.Open(&verdicts, blocks, totals, new(varint.Reader))

	wide, narrow := verdicts.NewReleasedReader(0, api.Filter{}.WithoutClear(), make(chan struct{}, 1)), []*verdictlog.Reader{}
	var wakes []chan struct{}
	for i := range 13 {
		var three []string
		for _, v := range steps[len(steps)/2][i*6:][:3] {
			three = append(three, v.Processes[0])
		}
		slices.Sort(three)
		wakes = append(wakes, make(chan struct{}, 1))
		wakes[i] <- struct{}{}
		narrow = append(narrow, verdicts.NewReleasedReader(0, api.Filter{Processes: three}.WithoutClear(), wakes[i]))
	}
	took := map[string]time.Duration{}
	timed := func(stage string, work func()) {
		began := threadTime()
		work()
		took[stage] += threadTime() - began
	}
	var (
		ids               []uint32
		after             uint64
		sent, picked      int
		textSum, stateSum uint32
		out               sender
		unpacked          = s2.NewReader(nil)
	)
	for _, step := range steps {
		emptyCache()
		ids = ids[:0]
		for i := range step {
			prefetch.Object(&step[i])
			prefetch.Slice(step[i].Intervals)
			for _, in := range step[i].Intervals {
				prefetch.Slice(in.State.Values)
			}
			ids = append(ids, step[i].ID)
		}
		timed("1 log", func() {
			for i := range step {
				if i%256 == 0 {
					verdicts.Foresee(ids[i:min(i+256, len(ids))])
				}
				verdicts.Append(&step[i])
			}
			verdicts.Publish()
		})
		_, last := verdicts.Bounds()
		emptyCache()
		timed("2 commit", func() {
			if s := must(verdicts.Export(after, last, 1<<30)); !verdicts.Holds(s) {
				log.Fatal("the log does not hold its own verdicts")
			}
			verdicts.Release(last)
		})
		after = last
		timed("3 narrow", func() {
			for i, r := range narrow {
				select {
				case <-wakes[i]:
					for more := true; more; {
						more = must(r.Read(func(*verdict.Verdict) { picked++ }))
					}
				default:
				}
			}
		})
		for more := true; more; {
			var packed []byte
			timed("4 wide", func() { packed, more = out.next(wide) })
			sent += len(packed)
			if *profile == "" {
				unpacked.Reset(bytes.NewReader(packed))
				textSum = varint.Sum(textSum, must(io.ReadAll(unpacked)))
			}
		}
		emptyCache()
		timed("5 index", func() {
			present := step[len(step)-1].From
			index.Tick(time.Duration(present-steps[0][0].From), present, bytime.Limits{})
			must(0, index.Follow(last))
		})
	}
	for _, s := range []*spool.Spool{blocks, names, totals} {
		stateSum = varint.Sum(stateSum, fmt.Append(nil, must(s.Files())))
	}
	stateSum = varint.Sum(stateSum, index.Checkpoint(verdicts.Checkpoint(nil)))
	for _, stage := range slices.Sorted(maps.Keys(took)) {
		fmt.Printf("%s %.0f, ", stage[2:], float64(took[stage])/float64(violations))
	}
	fmt.Printf("ns a violation; %d B sent; picked %d, text %08x, stored %08x\n", sent/violations, picked, textSum, stateSum)
}

// sender does what a feed does.
type sender struct {
	lines          jsonl.Lines
	cursor, packed []byte
}

func (s *sender) next(r *verdictlog.Reader) (_ []byte, more bool) {
	s.lines.Marked = true
	s.lines.Reset(s.lines.Text)
	for more = true; more && len(s.lines.Text) < 64<<10; {
		more = must(r.Read(func(v *verdict.Verdict) {
			s.cursor = append(strconv.AppendUint(append(s.cursor[:0], "k3fz."...), r.After(), 32), "~9xk2"...)
			s.lines.Add(v, s.cursor)
		}))
	}
	s.packed = snappy.Append(s.packed[:0], s.lines.Text, s.lines.Marks)
	return s.packed, more
}
