package detect_test

import "testing"

// Each hop may have broken the stretch, so its proof can only begin with the last.
func TestAProofThatComesAfterAStretchsVerdictIsPublished(t *testing.T) {
	r := newRig(t, "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: [a, b], for: 1s, when: a.ch == b.ch}]")
	for at := int64(0); at <= 7000; at += 500 {
		r.send("a", at, ch(at))
		r.send("b", at, ch(at))
	}
	r.expect("r possible 0 a/1 b/1")
	r.beat(9000, "a", "b")
	r.send("a", 10_000, ch(-1))
	r.beat(11_000, "a", "b")
	r.finish()
	r.expect("r possible 0 a/1 b/1", "r/via/proof proven 0 a/1 b/1", "r clear 10000-11000")
}
