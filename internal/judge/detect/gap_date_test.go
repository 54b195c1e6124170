package detect_test

import "testing"

// a's clock has caught up, and its bounds put its last event before a crash at some time from 224 to 250 ms.
func TestAGapBeginsAtTheReadingOfAClockThatHasCaughtUp(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	r.send("a", 0, ch(1), measured(0, 20))
	r.send("b", 0, ch(2), measured(0, 20))
	r.send("a", 130, stepped(-65), measured(-65_000, -64_980))
	r.send("a", 195, restarted, ch(1), measured(-26_000, 0))
	r.send("a", 224, measured(-26_000, 0))
	r.send("b", 239, measured(0, 20))
	r.send("a", 300, restarted, ch(1), measured(0, 20))
	r.send("a", 400, measured(0, 20))
	r.send("b", 400, measured(0, 20))
	r.finish()
	r.expect("clash uncertain skew 0-195", "clash clear 195-224", "clash uncertain gap 224-299", "clash clear 299-399")
}
