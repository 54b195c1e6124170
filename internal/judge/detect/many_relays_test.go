package detect_test

import (
	"fmt"
	"slices"
	"testing"
)

// b is 3 ms slow and denies it. A saved chain shows that, while b waits for other senders whose events never come.
func TestAChainContradictsOffsetsWhileItsReceiverWaitsForManySenders(t *testing.T) {
	t.Parallel()
	proves := func(unsaved int) bool {
		r := newRig(t, clash)
		r.send("a", 0, ch(1), offsetWithin(100))
		r.send("b", 0, ch(2), offsetWithin(100))
		relayed := r.draft("c", 1000, heard(r.send("a", 999)))
		for i := range int64(unsaved) {
			r.send("b", 97+10*i, heard(r.draft(fmt.Sprint("w", i), 100+10*i)))
		}
		r.send("b", 997, heard(relayed))
		r.send("b", 1497, heard(r.draft("another", 1500)))
		r.save(relayed)
		r.send("b", 2000, ch(1))
		r.send("a", 2002, ch(3))
		r.beat(2100, "a", "b")
		r.finish()
		return slices.Contains(r.certainties(), true)
	}
	if proves(60) {
		t.Fatal("beside 60 senders, states that lay 1 ms apart are proven")
	}
}
