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
