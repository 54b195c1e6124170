package detect_test

import (
	"slices"
	"testing"
	"time"
)

// Three members restart just before c goes down. Any of their next runs may be saved after that.
func TestTheWitnessesDoNotDependOnWhenARestartIsSaved(t *testing.T) {
	t.Parallel()
	restarting := []string{"w0", "w1", "w2"}
	var first []string
	for late := range 1 << len(restarting) {
		r := newRig(t, groupRule("w0, w1, w2, c"))
		comeBack := func(lateOnes int) {
			for i, process := range restarting {
				if late>>i&1 == lateOnes {
					r.send(process, 101, restarted, ch(1))
					r.send(process, 200, ch(0))
				}
			}
		}
		r.send("c", 0, ch(0))
		for _, process := range restarting {
			r.send(process, 0, ch(1))
			r.send(process, 100, ends)
		}
		comeBack(0)
		r.send("c", 103, ch(1))
		r.send("c", 200, ch(0))
		comeBack(1)
		r.pass(time.Second)
		var got []string
		for _, v := range r.verdicts {
			witness := ""
			for _, cited := range v.Intervals {
				witness += string('0' + rune(cited.Incarnation))
			}
			if witness != "" {
				got = append(got, witness)
			}
		}
		if slices.Sort(got); late == 0 {
			first = got
		}
		if !slices.Contains(got, "2221") || !slices.Equal(got, first) {
			t.Errorf("with the members %03b late the runs cited are %q, and with none %q", late, got, first)
		}
	}
}

// Past c's end the search finds no witness at a's opening, and waits there for a relay. c's next run then makes one.
func TestAMomentAtWhichTheSearchWaitsIsSearchedAgainWhenAMemberReturns(t *testing.T) {
	t.Parallel()
	const form = "over: all, processes: [a, b, c], when: p.ch == 1"
	for _, source := range []string{groupRule("a, b, c"), lastingRule(form, "20ms")} {
		r := newRig(t, source)
		r.send("a", 0, ch(0))
		r.send("b", 0, ch(1))
		r.send("c", 0, ch(1))
		r.send("c", 98, ch(1))
		r.send("c", 100, ends)
		relay := r.draft("relay", 110, ch(0))
		r.send("a", 114, ch(1), heard(relay))
		r.send("a", 200, ch(0))
		r.beat(300, "a", "b")
		r.send("c", 106, restarted, ch(1))
		r.beat(300, "c")
		r.save(relay)
		r.finish()
		r.expect("r clear 0-100", "r uncertain gap 100-106", "r clear 106-114", "r proven 114 a/2 b/1 c/1", "r clear 200-300")
	}
}
