//go:build unix

// Package stagetrace notes when some towers' events pass each stage, in the folder that STAGE_TRACE names.
// Only a program from build.py calls it.
package stagetrace

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	// One tower in sampled is followed.
	sampled = 13
	spell   = int64(600 * time.Millisecond)
)

var (
	dir   = os.Getenv("STAGE_TRACE")
	mu    sync.Mutex
	notes []byte
	start sync.Once
)

// variants come from STAGE_SPELLS, as in "f=20 f=10,other=1". They take turns, on all nodes at once.
var variants = func() (all []map[string]int) {
	for variant := range strings.FieldsSeq(os.Getenv("STAGE_SPELLS")) {
		knobs := map[string]int{}
		for setting := range strings.SplitSeq(variant, ",") {
			name, value, _ := strings.Cut(setting, "=")
			knobs[name], _ = strconv.Atoi(value)
		}
		all = append(all, knobs)
	}
	return all
}()

// Knob is a setting of the present variant, or 0.
func Knob(name string) int {
	if len(variants) == 0 {
		return 0
	}
	return variants[time.Now().UnixNano()/spell%int64(len(variants))][name]
}

// Key names a tower's event.
func Key(process string, seq uint64) int64 {
	tower, _ := strconv.Atoi(strings.TrimPrefix(process, "tower-"))
	return int64(tower)<<32 | int64(seq)
}

// Name stands for an entry or a message, by its size and first bytes.
func Name(data []byte) int64 {
	return int64(len(data))<<32 | int64(crc32.ChecksumIEEE(data[:min(len(data), 64)]))
}

// Sample is Note for the towers that are followed, which either of the keys a and b may name.
func Sample(kind, a, b, c, d int64) {
	if a>>32%sampled == 1 || b>>32%sampled == 1 {
		Note(kind, a, b, c, d)
	}
}

// Time notes how long it takes until its result is called.
func Time(kind int64) func() {
	began := time.Now()
	return func() { Note(kind, int64(time.Since(began)), 0, 0, 0) }
}

// Note records a kind, the wall time and four numbers.
func Note(kind, a, b, c, d int64) {
	if dir == "" {
		return
	}
	now := time.Now().UnixNano()
	start.Do(func() { go write() })
	mu.Lock()
	defer mu.Unlock()
	for _, n := range [...]int64{kind, now, a, b, c, d} {
		notes = binary.LittleEndian.AppendUint64(notes, uint64(n))
	}
}

func write() {
	file, _ := os.Create(fmt.Sprintf("%s/%s-%d", dir, os.Args[1], os.Getpid()))
	noteCollections()
	var out []byte
	for {
		time.Sleep(time.Duration(spell/4 - time.Now().UnixNano()%(spell/4)))
		Note('U', used(), 0, 0, 0)
		mu.Lock()
		out, notes = notes, out[:0]
		mu.Unlock()
		_, _ = file.Write(out)
	}
}

// noteCollections notes the end of each.
func noteCollections() {
	runtime.AddCleanup(new([4]*int), func(int) {
		Note('G', 0, 0, 0, 0)
		noteCollections()
	}, 0)
}

func used() int64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for bad arguments.
	return usage.Utime.Nano() + usage.Stime.Nano()
}
