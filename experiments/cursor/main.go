//go:build experiment

// Command cursor weighs ways to write a cursor over many shards. See journal/decisions/cursor.md.
//
//	go run -tags experiment ./experiments/cursor
package main

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"

	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const (
	// Each shard has decided about perSecond verdicts a second for a day, and gives run of them at a time.
	perSecond, run = 3500, 8
	writeSize      = 64 << 10
)

func dotted(ordinals []uint64) string {
	b := []byte("ey6i")
	for _, o := range ordinals {
		b = strconv.AppendUint(append(b, '.'), o, 36)
	}
	return string(b)
}

// packed gives the least ordinal, and what each exceeds it by in a fixed number of bits.
func packed(ordinals []uint64) string {
	least := slices.Min(ordinals)
	width := bits.Len64(slices.Max(ordinals) - least)
	b, pending, n := append(binary.AppendUvarint(nil, least), byte(width)), uint64(0), 0
	for _, o := range ordinals {
		for pending, n = pending|(o-least)<<n, n+width; n >= 8; pending, n = pending>>8, n-8 {
			b = append(b, byte(pending))
		}
	}
	return "ey6i-" + base64.RawURLEncoding.EncodeToString(append(b, byte(pending)))
}

// sinceMark is as long as a cursor would be if every shard's log noted its ordinal once a second.
func sinceMark(ordinals []uint64) string {
	since := slices.Clone(ordinals)
	for i := range since {
		since[i] %= perSecond
	}
	return packed(since) + "1uxk"
}

func main() {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	fmt.Println("shards form cursor plain snappy zstd")
	for _, shards := range []int{1, 4, 24, 200} {
		random, ordinals := rand.New(rand.NewPCG(1, 2)), make([]uint64, shards)
		for i := range ordinals {
			ordinals[i] = uint64(86400 * perSecond * (0.8 + 0.4*random.Float64()))
		}
		for i, form := range []func([]uint64) string{dotted, packed, sinceMark} {
			text, n := write(random, ordinals, form)
			fmt.Println(shards, []string{"dotted", "packed", "marked"}[i], len(form(ordinals)),
				len(text)/n, len(s2.EncodeSnappy(nil, text))/n, len(encoder.EncodeAll(text, nil))/n)
		}
		tail, sink := dotted(ordinals[1:]), ""
		fmt.Println(shards, "ns to write anew:", cost(func() { sink = dotted(ordinals) }),
			"and around one ordinal:", cost(func() { sink = "ey6i." + strconv.FormatUint(ordinals[0], 36) + tail }), sink[:0])
	}
}

func cost(f func()) int64 {
	return testing.Benchmark(func(b *testing.B) {
		for b.Loop() {
			f()
		}
	}).NsPerOp()
}

// write returns the text of one full write of violations, and their number.
func write(random *rand.Rand, ordinals []uint64, form func([]uint64) string) (text []byte, n int) {
	for at := int64(1_790_000_000e9); len(text) < writeSize; n++ {
		ordinals[n/run%len(ordinals)] += 1 + random.Uint64N(3)
		at += random.Int64N(1e6)
		v := verdict.Verdict{Predicate: &verdict.Predicate{Rule: "shared-channel", Epsilon: 5e6}, Status: verdict.Violated, From: at}
		for tower := random.IntN(20_000); len(v.Intervals) < 2; tower++ {
			in := verdict.Interval{Start: at - random.Int64N(1e6), End: at + random.Int64N(1e6)}
			in.Process, in.Incarnation, in.Seq = fmt.Sprint("tower-", tower), 1_790_000_000e6+random.Uint64N(1e6), random.Uint64N(1e8)
			v.Processes, v.Intervals = append(v.Processes, in.Process), append(v.Intervals, in)
		}
		text = jsonl.AppendVerdict(text, &v, form(ordinals))
	}
	return text, n
}
