package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// A message between a and the measured c shows that a's clock is out. The group then changes, and ends up with a and b.
func TestNoChangeOfAGroupAcquitsAClock(t *testing.T) {
	t.Parallel()
	gauge := measured(-100, 100)
	returns := func(ev *event.Event) { ev.Incarnation, ev.Seq = 2, 1 }
	for _, form := range []string{"", ", at_least: 2", ", at_least: 2, for: 50ms"} {
		group := func(processes string) string {
			return fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: all, processes: [%s]%s, when: p.ch > 0}]", processes, form)
		}
		leaveInTurn := func(first, second string) func(*rig) {
			return func(r *rig) {
				r.leave(first, 2000, gauge)
				r.leave(second, 3000, gauge)
				r.idleAlone("b", 3000)
				r.send("a", 11_000, returns, ch(0))
			}
		}
		dropInTurn := func(groups ...string) func(*rig) {
			return func(r *rig) {
				for i, processes := range groups {
					at := 2000 + 2000*int64(i)
					r.apply(group(processes), at)
					r.beat(at+1000, "a", "b")
					r.send("c", at+1000, gauge)
				}
			}
		}
		for name, c := range map[string]struct {
			first  string
			change func(*rig)
		}{
			"c leaves, and then a for a while":      {"'?'", leaveInTurn("c", "a")},
			"a leaves for a while, and then c":      {"'?'", leaveInTurn("a", "c")},
			"a list drops c":                        {"a, b, c", dropInTurn("a, b")},
			"a pattern becomes a list":              {"'?'", dropInTurn("a, b")},
			"a list becomes a pattern":              {"a, b, c", dropInTurn("'a*', 'b*'")},
			"a list drops a, and then has it for c": {"a, b, c", dropInTurn("b, c", "a, b")},
		} {
			for _, out := range []int64{-300, 300} {
				for _, timely := range []bool{false, true} {
					r, from, to := newRig(t, group(c.first)), "a", "b"
					if r.showOut(out, gauge); out < 0 {
						from, to = to, from
					}
					c.change(r)
					if r.restore(); timely {
						r.send(to, 11_501, heard(r.send(from, 11_500)))
					}
					if r.alarmsAtEqualReadings(13_000) != timely {
						t.Errorf("%q, %d ms out, %s, with a timely message: %t\n%s", form, out, name, timely, r.transcript())
					}
				}
			}
		}
	}
}

// a is slow, leaves, and returns right. c is still there, and a chain from it shows that.
func TestAClockThatReturnsToItsWitnessIsAcquittedAsIfItHadStayed(t *testing.T) {
	t.Parallel()
	r, gauge := groupRig(t, "processes: ['?'], at_least: 2"), measured(-100, 100)
	r.send("a", 100, ch(0))
	r.send("b", 400, ch(0))
	r.send("a", 702, heard(r.send("relay", 1001, heard(r.send("c", 1000, ch(0), gauge)))))
	r.leave("a", 2000, gauge)
	for at := int64(3000); at < 11_000; at += 1000 {
		r.send("c", at, gauge)
		r.send("b", at)
		r.pass(time.Second)
	}
	r.send("a", 11_000, func(ev *event.Event) { ev.Incarnation, ev.Seq = 2, 1 }, ch(0))
	r.send("a", 11_502, heard(r.send("relay", 11_501, heard(r.send("c", 11_500, gauge)))))
	if r.send("c", 14_000, gauge); !r.alarmsAtEqualReadings(13_000) {
		t.Errorf("no violation:\n%s", r.transcript())
	}
}

// leave ends a process. Only c is gauged.
func (r *rig) leave(process string, at int64, gauge func(*event.Event)) {
	if process != "c" {
		gauge = func(*event.Event) {}
	}
	r.send(process, at, ends, gauge)
}

func (r *rig) idleAlone(process string, from int64) {
	for at := from; at < from+8000; at += 1000 {
		r.beat(at, process)
		r.pass(time.Second)
	}
}
