package detect_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// Most states have a double, and a few an int or text, which cannot be subtracted from it.
func TestIndexingNumbersOfSeveralTypesChangesNoVerdict(t *testing.T) {
	const when = "math.abs(a.f - b.f) <= 2 && a.site == b.site"
	for name, c := range map[string]struct{ members, frames, events int64 }{"screen": {3, 400, 3}, "slabs": {3, 8, 150}, "registry": {40, 30, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var found [2]map[string]string
			for i, when := range []string{when, when + " || false"} {
				r, random := newRig(t, crowdAndBystanders(map[bool]string{true: "p0, p1, p2", false: "'p*'"}[c.members == 3], when)), rand.New(rand.NewPCG(1, 2))
				encoders := make([]event.Encoder, c.members)
				for n := range c.frames * c.members {
					e := &encoders[n%c.members]
					for k := range c.events {
						e.Add(r.draft(fmt.Sprint("p", n%c.members), (n/c.members*c.events+k)*c.members, siteAndNumber(random, 4*c.members)))
					}
					if r.offer(e.Cut(nil)); n%c.members == 0 {
						r.Tick(time.Duration(c.events * c.members * ms))
					}
					r.settle()
				}
				r.finish()
				r.verdicts = slices.DeleteFunc(r.verdicts, func(v *verdict.Verdict) bool { return v.Status == verdict.Clear })
				if found[i] = r.transcripts(); r.crowdViolations() < 10 || len(r.verdicts)-r.crowdViolations() < 10 {
					t.Errorf("there are %d violations among %d verdicts", r.crowdViolations(), len(r.verdicts))
				}
			}
			expectSame(t, found[0], found[1])
		})
	}
}

func siteAndNumber(random *rand.Rand, sites int64) func(*event.Event) {
	number := event.Value{Kind: event.Float, Bits: math.Float64bits(100 * random.Float64())}
	switch random.IntN(100) {
	case 0:
		number = event.Value{Kind: event.Int, Bits: random.Uint64N(1000)}
	case 1:
		number = event.Value{Kind: event.String, Text: "none"}
	}
	state, _ := event.NewState(event.Field{Name: "f", Value: number}, event.Field{Name: "site", Value: event.Value{Kind: event.Int, Bits: uint64(random.Int64N(sites))}})
	return func(ev *event.Event) { ev.HasState, ev.State = true, state }
}
