package audit

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestOnlyTheFirstFileIsAHistory(t *testing.T) {
	const s = int64(time.Second)
	for name, c := range map[string]struct {
		firstIsFile bool
		sequel      int64
		want        bool
	}{
		"one file in two requests":    {true, 2 * s, true},
		"a second file":               {true, 0, false},
		"a file after a live request": {false, 2 * s, false},
	} {
		var sender tower
		sender.add(point{time: s, sequel: c.sequel, measured: &event.Measurement{Arrived: 60 * s, History: c.firstIsFile}})
		sender.add(point{time: 2 * s, measured: &event.Measurement{Arrived: 61 * s, History: true}})
		if first, second := sender.points[0].isHistory(), sender.points[1].isHistory(); first != c.firstIsFile || second != c.want {
			t.Errorf("%s: got %v and %v", name, first, second)
		}
	}
}
