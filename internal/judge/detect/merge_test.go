package detect_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// wanderers makes half a minute of each member's events. Some have gaps, close, or fall silent.
func wanderers(t *testing.T, random *rand.Rand, members int) (streams [][]*event.Event) {
	r := newRig(t, anyPairs)
	for i := range members {
		name, end := fmt.Sprint("db-", i), int64(30_000)
		if random.IntN(8) == 0 {
			end = 1000 + random.Int64N(end)
		}
		own := []*event.Event{r.draft(name, int64(i), ch(int64(i)))}
		for at := 500 + int64(i); at < end; at += 1 + random.Int64N(900) {
			own = append(own, r.draft(name, at, func(ev *event.Event) {
				if ev.Gap = random.IntN(400) == 0; ev.Gap || random.IntN(2) == 0 {
					ch(random.Int64N(300))(ev)
				}
			}))
		}
		own[len(own)-1].Last = random.IntN(2) == 0
		streams = append(streams, own)
	}
	return streams
}

// deliver gives the members random turns, each of up to so many milliseconds past the slowest, and returns the violations.
func deliver(t *testing.T, random *rand.Rand, streams [][]*event.Event, burst int64) (found []string) {
	r := newRig(t, strings.Replace(anyPairs, "10s", "1h", 1))
	streams = slices.Clone(streams)
	for to := t0 + 100*ms; len(streams) > 0; to += burst * ms {
		for _, i := range random.Perm(len(streams)) {
			for ; len(streams[i]) > 0 && streams[i][0].Time < to; streams[i] = streams[i][1:] {
				r.offer(frameOf(streams[i][0]))
			}
			if _, err := r.Step(); err != nil {
				t.Fatal(err)
			}
			if random.IntN(len(streams)) == 0 {
				r.Tick(time.Duration(random.Int64N(2*burst)) * time.Millisecond / 4)
				r.restore()
			}
		}
		streams = slices.DeleteFunc(streams, func(own []*event.Event) bool { return len(own) == 0 })
	}
	r.pass(5 * time.Second)
	published := len(r.verdicts)
	r.finish()
	for i, v := range r.verdicts {
		if v.Status == verdict.Violated {
			found = append(found, fmt.Sprint(v.Processes, v.Intervals[0].Seq, v.Intervals[1].Seq, v.Proven, i < published))
		}
	}
	slices.Sort(found)
	return found
}

func TestBacklogsInAnyOrderChangeNoViolation(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for seed := range 3 * *groupSeeds {
		random := rand.New(rand.NewPCG(seed, 7))
		streams := wanderers(t, random, 20+random.IntN(40))
		want := deliver(t, random, streams, 500)
		for _, burst := range []int64{4000, 30_000} {
			if got := deliver(t, random, streams, burst); len(want) == 0 || !slices.Equal(got, want) {
				t.Errorf("seed %d, in bursts of %d ms:\n%q\nwant:\n%q", seed, burst, got, want)
			}
		}
	}
}
