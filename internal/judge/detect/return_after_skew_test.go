package detect_test

import (
	"fmt"
	"strings"
	"testing"
)

// w0 closes on a clock that may be bad, and returns on a good one just as w1 leaves the channel.
func TestAReturnMatchesWhatHasJustEndedWhateverItsOldClockDid(t *testing.T) {
	t.Parallel()
	for _, fast := range []int64{0, -400, 400, 970} {
		for _, returnsFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(fast, returnsFirst), func(t *testing.T) {
				r := newRig(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['w*'], when: a.ch == b.ch}]}")
				r.send("w0", fast, ch(1), around(fast, 100))
				r.send("w1", 0, ch(7))
				r.send("w0", fast+50, ends, around(fast, 100))
				r.beat(990, "w1")
				first, second := r.draft("w1", 999, ch(2)), r.draft("w0", 1000, restarted, ch(7), around(0, 100))
				if returnsFirst {
					first, second = second, first
				}
				r.save(first)
				r.save(second)
				r.send("w1", 1002, ch(1))
				r.send("w0", 1100, around(0, 100))
				r.beat(1100, "w1")
				r.expectViolations("r possible 1000 w0/1 w1/1")
			})
		}
	}
}

// w1 leaves the channel as its clock is set right. w0 may have taken it by then, if it joins within epsilon.
func TestADoubtThatEndsJustBeforeAJoiningIsPublished(t *testing.T) {
	t.Parallel()
	for joins, want := range map[int64]bool{1000: true, 1010: false} {
		r := newRig(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['w*'], when: a.ch == b.ch}]}")
		r.send("w0", 0, ch(1))
		r.send("w1", 0, ch(7), around(0, 100))
		r.send("w0", 50, ends)
		r.send("w1", 100, around(0, 100))
		r.send("w1", 500, stepped(-30), around(-30, 100))
		r.send("w1", 999, ch(2), stepped(30), around(0, 100))
		r.send("w0", joins, restarted, ch(7))
		r.send("w1", 1100, around(0, 100))
		r.beat(1100, "w0")
		if r.finish(); strings.Contains(r.transcript(), "skew") != want {
			t.Errorf("a doubt is wanted: %v, and the verdicts are:\n%s", want, r.transcript())
		}
	}
}

// w1 takes the channel just after w0 has closed on it. That may be saved after w0 has returned.
func TestAClosingIsMatchedWhateverTheClockOfTheReturn(t *testing.T) {
	t.Parallel()
	for _, fast := range []int64{0, -400, 400} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprint(fast, late), func(t *testing.T) {
				r := newRig(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['w*'], when: a.ch == b.ch}]}")
				r.send("w0", 0, ch(7))
				r.send("w1", 0, ch(1))
				r.send("w0", 50, ends)
				first, second := r.draft("w1", 52, ch(7)), r.draft("w0", 1000+fast, restarted, ch(3), around(fast, 100))
				if late {
					first, second = second, first
				}
				r.save(first)
				r.save(second)
				r.send("w1", 90, ch(1))
				r.send("w0", 1100+fast, around(fast, 100))
				r.beat(1100, "w1")
				r.expectViolations("r possible 52 w0/1 w1/2")
			})
		}
	}
}

// w0 returns to the channel on which w1 has just closed, so that their labels share no time.
func TestAReturnJustAfterAClosingHasAVerdict(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		before, after, returns int64
		violated, doubted      bool
	}{{0, 0, 1000, true, false}, {15, 0, 1000, true, false}, {0, 15, 1000, false, true}, {0, 15, 1050, false, false}} {
		r := newRig(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: ['w*'], when: a.ch == b.ch}]}")
		r.send("w0", c.before, ch(1), around(c.before, 100))
		r.send("w1", 0, ch(7))
		r.send("w0", 50+c.before, ends, around(c.before, 100))
		r.beat(900, "w1")
		r.beat(990, "w1")
		earlier := len(r.transcript())
		r.send("w1", 998, ends)
		r.send("w0", c.returns+c.after, restarted, ch(7), around(c.after, 100))
		r.send("w0", 1100+c.after, around(c.after, 100))
		r.finish()
		if got := r.transcript()[earlier:]; strings.Contains(got, "possible") != c.violated || strings.Contains(got, "skew") != c.doubted {
			t.Errorf("%+v has the verdicts:\n%s", c, r.transcript())
		}
	}
}
