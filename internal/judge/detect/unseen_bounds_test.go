package detect_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// b is 12 ms slow throughout, on a path that takes 50 ms out and 80 ms back. The frame with the early message is held up.
func TestASlowMessageEndsNoDoubtThatAHeldUpFrameBegan(t *testing.T) {
	t.Parallel()
	r := newRig(t, clash)
	a, b := around(0, 100), measured(-62_000, 68_000)
	for at := int64(0); at <= 3000; at += 100 {
		sent := r.send("a", at, ch(1), a)
		switch r.send("b", at-12, ch(2), b); at {
		case 1000:
			r.send("b", at-12, measured(-462_000, 68_000), heard(sent))
		case 2000:
			r.send("b", at+18, b, heard(sent))
		}
	}
	r.finish()
	r.expectAt(2700, verdict.Uncertain)
}
