package referee

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAClearSpanMayNotReachIntoAViolation(t *testing.T) {
	const pair, group = `"pair","processes":["a","b"]`, `"wide","processes":["a","b","c"]`
	// Both rules hold from 1,000 to 1,100 ms.
	for name, test := range map[string]struct {
		predicate, basis string
		lasts            time.Duration
		from, to, wrong  int64
	}{
		"before":                   {pair, "measured", 0, 0, 1002, 0},
		"after":                    {pair, "measured", 0, 1098, 2000, 0},
		"over its start":           {pair, "measured", 0, 0, 1010, 1},
		"over its end":             {pair, "measured", 0, 1090, 2000, 1},
		"dated by coarse bounds":   {pair, "declared", 0, 1050, 2000, 0},
		"around it, and declared":  {pair, "declared", 0, 0, 2000, 1},
		"around a brief stretch":   {pair, "measured", 101 * time.Millisecond, 0, 2000, 0},
		"around a lasting stretch": {pair, "measured", 99 * time.Millisecond, 0, 2000, 1},
		"after a group's":          {group, "measured", 0, 1100, 2000, 0},
		"over a group's end":       {group, "measured", 0, 1090, 2000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(func(config *Config) { config.For = test.lasts })
			stream, _ := s.SubscribeToSpans(1)
			if test.predicate == group {
				stream = s.all
			}
			s.take(a, 1, 0)
			s.take(c, 1, 0)
			s.take(b, 1, 1_000_000)
			s.take(a, 0, 1_100_000)
			stream.Take(fmt.Appendf(nil, `{"rule":%s,"status":"clear","basis":%q,"from":%q,"to":%q}`,
				test.predicate, test.basis, stamp(micros(1000*test.from)), stamp(micros(1000*test.to))), micros(2_100_000))
			if score := s.advance(3_000_000); score.Wrong != test.wrong || test.wrong > 0 && !strings.Contains(score.Faults[0], "clear while") {
				t.Errorf("the faults are %q; want %d", score.Faults, test.wrong)
			}
		})
	}
}
