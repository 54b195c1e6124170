package counts_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// When b is back the count has got to 4,000, in the middle of a witness. Hundreds of others follow before the time up to there is judged again.
func TestAWitnessAtTheEndOfASilenceIsReportedOnceHoweverManyFollow(t *testing.T) {
	s := newStory(t, "processes: [a, b, c], at_least: 2")
	s.margins = map[string]int64{"a": 1, "b": 1, "c": 1}
	s.set("a", 0, on)
	s.set("b c", 0, off)
	for at := int64(500); at < 15_000; at += 500 {
		s.set("a c", at, 0)
		for change := int64(4200); at == 9000 && change < 8900; change += 10 {
			if change == 4200 {
				s.set("b", 3000, on)
			}
			s.set("b", change, []int64{off, on}[change/10%2])
		}
		if at < 1500 || at >= 9000 {
			s.set("b", at, 0)
		}
		s.Pass(500 * time.Millisecond)
	}
	reports := map[string]int{}
	for _, v := range s.Verdicts {
		if v.Status == verdict.Violated && !v.Extends() {
			reports[fmt.Sprint(v.Intervals[1].Process, v.Intervals[1].Seq)]++
		}
	}
	for witness, times := range reports {
		if times > 1 || len(reports) < 200 {
			t.Fatalf("of %d witnesses, that of %s is reported %d times", len(reports), witness, times)
		}
	}
}
