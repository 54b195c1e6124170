package simd_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/simd"
)

func TestRunningMaxIsThatOfALoop(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		from, span := random.Uint32N(4)<<30, random.Uint32N(1<<random.IntN(20))
		shift, least := random.Int32N(1<<17)>>random.IntN(17)-1<<10, int16(random.IntN(100))
		items, want, most := make([]uint32, random.IntN(70)), []int16{}, int64(least)
		for i := range items {
			if items[i] = from - 8 + random.Uint32N(16+2*span); items[i]-from < span {
				most = min(max(most, int64(items[i]-from)+int64(shift)), math.MaxInt16)
			}
			want = append(want, int16(most))
		}
		got := make([]int16, len(items))
		if simd.RunningMax(got, items, from, span, shift, least); !slices.Equal(got, want) {
			t.Fatalf("RunningMax(%v, %d, %d, %d, %d) = %v, want %v", items, from, span, shift, least, got, want)
		}
	}
}

func TestProbesMeetWhatALoopMeets(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func() uint16 { return uint16(random.IntN(12)) << 12 }
	for range 2000 {
		const rows = 40
		keys, gates := make([]uint16, rows+simd.Lanes), make([]int16, rows+simd.Lanes)
		for i := range keys {
			keys[i], gates[i] = key(), int16(random.IntN(100))
		}
		p := simd.Probes[uint16]{Firsts: []int16{0, int16(random.IntN(rows)), rows}}
		var want []simd.Found
		for i := range random.IntN(30) {
			sought, start, limit := key(), random.IntN(5), int16(random.IntN(100))
			p.Keys, p.Starts, p.Limits = append(p.Keys, sought), append(p.Starts, int16(start)), append(p.Limits, limit)
			f := simd.Found{Probe: uint16(i), First: uint16(p.Firsts[min(start, 2)])}
			for lane := range uint16(simd.Lanes) {
				if f.Further = 0; gates[f.First+lane] >= limit {
					continue
				}
				if f.Further = 1; keys[f.First+lane] == sought {
					f.Rows |= 1 << lane
				}
			}
			if sought != 0 && f.Rows|f.Further != 0 {
				want = append(want, f)
			}
		}
		if got := p.Match(nil, keys, gates); !slices.Equal(got, want) {
			t.Fatalf("%+v meet %v of %v and %v, want %v", p, got, keys, gates, want)
		}
	}
}
