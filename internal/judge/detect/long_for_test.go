package detect_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func TestALongStretchIsReportedWithinTenSecondsOfItsLength(t *testing.T) {
	early, late := []string{"r true"}, []string{"r false", "r/via/proof true"}
	for length, want := range map[time.Duration][]string{time.Minute: early, time.Hour: early, 4 * time.Hour: late} {
		for _, form := range []string{"pairs, processes: [a, b]", "all, processes: [a, b]", "all, processes: ['*'], size: 2", "all, processes: [a, b], at_least: 2"} {
			t.Run(fmt.Sprint(length, form), func(t *testing.T) {
				t.Parallel()
				when := map[bool]string{true: "a.ch == b.ch", false: "p.ch == 1"}[form[0] == 'p']
				r := newRig(t, fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: %s, for: %v, when: %s}]", form, length, when))
				if got := r.outlast(length); !slices.Equal(got, want) {
					t.Errorf("its verdicts and whether they are proven: %q, want %q", got, want)
				}
				if held := r.Frontiers()[0].Held.Width(); held < int64(length+time.Minute) {
					t.Errorf("it surely held for only %v", time.Duration(held))
				}
			})
		}
	}
}

// outlast has a and b match for two minutes more than a length, and lists the violations.
func (r *rig) outlast(length time.Duration) []string {
	for at, every := time.Duration(0), time.Minute; at < length+2*time.Minute; at += every {
		if at == length {
			every = time.Second
		}
		r.send("a", at.Milliseconds(), ch(1), around(0, 100))
		r.send("b", at.Milliseconds(), ch(1), around(0, 100))
		if r.settle(); at == length+10*time.Second {
			if r.restore(); len(r.certainties()) == 0 {
				r.Error("it has no verdict after 10 s")
			}
		}
		r.Tick(every)
	}
	var got []string
	for _, v := range r.verdicts {
		if v.Status == verdict.Violated {
			got = append(got, fmt.Sprint(v.Rule, " ", v.Proven))
		}
	}
	return got
}
