package spare

import (
	"testing"
	"time"
)

func TestQuestionsAboutThePastGetTheCoresThatAreSpare(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		live              float64
		work, least, most time.Duration
	}{
		{0, 2000 * ms, 2000 * ms, 2000 * ms},
		{1.5, 2000 * ms, 3500 * ms, 4000 * ms},
		{2.4, 80 * ms, 80 * ms, 200 * ms},
		{2.4, 2000 * ms, 25_000 * ms, 35_000 * ms},
	} {
		p, began := Pacer{live: c.live}, time.Unix(1e9, 0)
		now := began
		for range c.work / ms {
			now = now.Add(ms)
			now = now.Add(max(p.rest(now, ms, 2), 0))
		}
		if took := now.Sub(began); took < c.least || took > c.most {
			t.Errorf("%+v took %v", c, took)
		}
	}
}
