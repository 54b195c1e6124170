package detect_test

import (
	"strings"
	"testing"
)

// A coarse clock repeats its readings, so an event may arrive after another process's with the same one is judged.
func TestAnOpeningMeetsOneOfEqualTimeThatWasJudgedBeforeItCame(t *testing.T) {
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		late, other := names[0], names[1]
		r := newRig(t, clash)
		for at := range int64(5) {
			r.send(other, 20*at, ch(10+at))
			r.send(late, 20*at, ch(20+at))
		}
		r.send(other, 100, ch(7))
		r.send(other, 200, ch(8))
		r.send(late, 100, ch(1))
		r.offer(frameOf(r.draft(late, 100, ch(7))))
		r.send(late, 150, ch(2))
		r.finish()
		if got := r.transcript(); strings.Count(got, "proven 100") != 1 {
			t.Errorf("when %s comes late:\n%s", late, got)
		}
	}
}
