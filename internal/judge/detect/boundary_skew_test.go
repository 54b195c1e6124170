package detect_test

import (
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
)

// knownClock is fast by so many milliseconds, and its events carry that evidence.
type knownClock struct {
	fast     int64
	evidence func(*event.Event)
}

// at sends an event at a true time. Only one that is not measured has a time of arrival.
func (c knownClock) at(r *rig, process string, at int64, parts ...func(*event.Event)) *event.Event {
	r.Helper()
	return r.send(process, at+c.fast, append([]func(*event.Event){arrived(at + 1), c.evidence}, parts...)...)
}

// outageOf has w0 and w1 down between two true times, and running until 3 s.
func outageOf(r *rig, c knownClock, from, to int64) {
	for _, step := range []struct{ at, down int64 }{{from, 1}, {to, 0}, {3000, 0}} {
		c.at(r, "w0", step.at, ch(step.down))
		c.at(r, "w1", step.at, ch(step.down))
	}
	r.pass(6 * time.Second)
}

func (r *rig) expectProof(want bool) {
	r.Helper()
	if got := r.transcript(); strings.Contains(got, "proven") != want {
		r.Errorf("a proof is wanted: %v, and the verdicts are:\n%s", want, got)
	}
}

var rightClock = knownClock{0, asItIs}

// w2 serves from 920, and its labels put that 220 ms after the outage has begun.
func TestNoOutageIsProvenBeforeAJoiningThatSkewMayHaveDelayed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ server, others knownClock }{
		"it arrives early":       {knownClock{300, asItIs}, rightClock},
		"its offset is wide":     {knownClock{300, offset(-400_000, 400_000)}, rightClock},
		"its bounds are wide":    {knownClock{300, measured(0, 300_000)}, knownClock{0, measured(-10, 10)}},
		"their bounds are wide":  {knownClock{0, measured(-10, 10)}, knownClock{-300, measured(-300_000, 0)}},
		"it is over a second on": {knownClock{3000, asItIs}, rightClock},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, groupRule("'w*'"))
			c.others.at(r, "w0", 0, ch(0))
			c.others.at(r, "w1", 0, ch(0))
			c.server.at(r, "w2", 920, ch(0))
			c.server.at(r, "w2", 3000)
			outageOf(r, c.others, 1000, 2000)
			r.expectProof(false)
		})
	}
}

func TestNoOutageIsProvenBeforeAJoiningThatAMemberHasHeardOf(t *testing.T) {
	t.Parallel()
	r := oneDown(t)
	joined := r.send("w2", 1220, ch(0))
	r.send("w0", 1000, ch(1))
	r.send("w0", 1050)
	r.send("w0", 1100, ch(0), heard(joined))
	r.beat(3000, "w0", "w1", "w2")
	r.pass(6 * time.Second)
	r.expectProof(false)
}

// w2 serves until 1120, and its labels put that before the outage. One that outlasts the doubt is still proven.
func TestAnOutageIsProvenOnlyIfItOutlastsALeavingThatSkewMayHaveHastened(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		server, others knownClock
		hears, newRule bool
		// Only measured clocks can be proven at all.
		measured bool
	}{
		"a message came early":    {server: knownClock{-300, asItIs}, others: rightClock, hears: true},
		"the rule is new":         {server: knownClock{-300, asItIs}, others: rightClock, hears: true, newRule: true},
		"its offset is wide":      {server: knownClock{-300, offset(-400_000, 400_000)}, others: rightClock},
		"its bounds are wide":     {server: knownClock{-300, measured(-300_000, 0)}, others: knownClock{0, measured(-10, 10)}, measured: true},
		"the others arrive early": {server: rightClock, others: knownClock{300, asItIs}},
	} {
		for until, proven := range map[int64]bool{1100: false, 2000: true} {
			t.Run(name, func(t *testing.T) {
				r := newRig(t, map[bool]string{false: groupRule("'w*'"), true: unrelated}[c.newRule])
				c.others.at(r, "w0", 0, ch(0))
				c.server.at(r, "w2", 0, ch(0))
				if sent := c.others.at(r, "w1", 500, ch(0)); c.hears {
					c.server.at(r, "w2", 501, heard(sent))
				}
				c.server.at(r, "w2", 1100)
				c.server.at(r, "w2", 1120, ends)
				if c.newRule {
					r.apply(groupRule("'w*'"), 900)
				}
				outageOf(r, c.others, 1000, until)
				r.expectProof(proven && c.measured)
			})
		}
	}
}
