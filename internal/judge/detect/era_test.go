package detect

import (
	"testing"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestAPoorClockSpoilsOnlyItsEra(t *testing.T) {
	at := func(since, shift int64) era {
		return era{since, track.HullOf(&track.Clock{}), event.Range{Lo: shift, Hi: shift}}
	}
	good, poor := eras{at(0, 0), at(150, 0), at(300, 0)}, eras{at(10, 0), at(100, 0), at(200, 50), at(300, 0)}
	for _, c := range []struct{ from, to, want int64 }{
		{10, 500, 10}, {11, 500, 200}, {11, 120, 120}, {200, 500, 200}, {201, 500, 201}, {300, 500, 300}, {301, 500, 500},
	} {
		for _, sides := range [][2]eras{{good, poor}, {poor, good}} {
			if got, _ := agreeUntil(sides[0], sides[1], c.from, c.to, 5); got != c.want {
				t.Errorf("from %d to %d, the clocks agree until %d, want %d", c.from, c.to, got, c.want)
			}
		}
	}
}
