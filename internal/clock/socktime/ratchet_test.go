package socktime

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestAClockThatGoesBackNeverSeemsToAndSoonRunsOn(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for _, step := range []time.Duration{60 * time.Microsecond, 100 * time.Millisecond, 2 * time.Second, 1000 * time.Hour} {
		var trueTime, lost int64
		r := ratchet{source: func() int64 { return trueTime - lost }}
		before := r.read()
		for i := range 100 {
			passed := 2 + dice.Int64N(int64(time.Millisecond))
			trueTime += passed
			if i == 50 {
				lost = int64(step) + passed
			}
			now := r.read()
			if counted := now - before; counted <= 0 || counted > passed || i > 55 && counted != passed {
				t.Fatalf("with a step of %v, reading %d counted %d ns of %d", step, i, counted, passed)
			}
			before = now
		}
	}
}

func TestCoresThatDisagreeDoNotSpeedTheClockUp(t *testing.T) {
	var trueTime int64
	r := ratchet{source: func() int64 { return trueTime - trueTime%2000*60 }}
	for range 1000 {
		trueTime += 1000
		if now := r.read(); now > trueTime {
			t.Fatalf("it read %d at %d", now, trueTime)
		}
	}
}

func BenchmarkNow(b *testing.B) {
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			Now()
		}
	})
}
