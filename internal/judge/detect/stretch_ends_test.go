package detect_test

import "testing"

const nearChannels = "over: neighbours, when: math.abs(a.ch - b.ch) < 3"

// Each old state matches the other's new one, but the two old ones do not match.
func TestAStretchThatEitherSideMayHaveBegunIsNotMeasuredFromTheirOldStates(t *testing.T) {
	for end, want := range map[int64][]string{
		220: {"r clear 0-600"},
		320: {"r clear 0-200", "r proven 200 a/2 b/1", "r clear 320-600"},
	} {
		r := newRig(t, lastingRule(nearChannels, "100ms"))
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(4))
		r.send("a", 200, ch(3))
		r.send("b", 201, ch(2))
		r.send("a", end, ch(9))
		r.beat(600, "a", "b")
		r.finish()
		r.expect(want...)
	}
}

func TestAStretchThatEitherSideMayHaveEndedIsNotMeasuredIntoTheirNewStates(t *testing.T) {
	r := newRig(t, lastingRule(nearChannels, "100ms"))
	r.send("a", 0, ch(9))
	r.send("b", 0, ch(2))
	r.send("a", 200, ch(3))
	r.send("a", 220, ch(1))
	r.send("b", 221, ch(4))
	r.beat(600, "a", "b")
	r.finish()
	r.expect("r clear 0-600")
}

// Enough members may have held at each event, but not in the long time between two.
func TestALongBreakWithNoEventInItPartsACountsStretches(t *testing.T) {
	r := newRig(t, lastingRule("over: all, processes: [a, b, c], at_least: 2, when: p.ch < 10", "100ms"))
	r.send("a", 0, ch(10))
	r.send("b", 0, ch(1))
	r.send("c", 0, ch(10))
	r.send("a", 80, ch(1))
	r.send("a", 100, ch(10))
	r.send("c", 101, ch(1))
	r.send("b", 102, ch(10))
	r.send("a", 400, ch(1))
	r.send("b", 401, ch(1))
	r.send("a", 420, ch(10))
	r.send("b", 420, ch(10))
	r.beat(700, "a", "b", "c")
	r.finish()
	r.expect("r clear 0-700")
}

// Others may have stood in for b when it fell, but not for a, long before.
func TestALongBreakThatEndsInAFallPartsACountsStretches(t *testing.T) {
	r := newRig(t, lastingRule("over: all, processes: [a, b, c], at_least: 2, when: p.ch < 10", "100ms"))
	r.send("a", 0, ch(10))
	r.send("b", 0, ch(1))
	r.send("c", 0, ch(10))
	r.send("a", 80, ch(1))
	r.send("a", 100, ch(10))
	r.send("c", 99, ch(1))
	r.send("c", 101, ch(10))
	r.send("b", 400, ch(10))
	r.send("a", 401, ch(1))
	r.send("c", 401, ch(1))
	r.send("a", 420, ch(10))
	r.send("c", 420, ch(10))
	r.beat(700, "a", "b", "c")
	r.finish()
	r.expect("r clear 0-700")
}
