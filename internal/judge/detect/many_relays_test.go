package detect_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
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
	if bug := knownbug.Open(t, "long-chain-spares-offset"); proves(64) {
		bug.Shows("offsets that a saved chain contradicts give a false proof")
	}
}

// All offsets are true. A hub has heard from one sender that is cut off, and has many receipts from another before that is saved.
func TestABusyHubWhoseSenderIsCutOffEndsNoProofsByOffsets(t *testing.T) {
	t.Parallel()
	proves := func(receipts int64) bool {
		r := newRig(t, clash)
		r.send("a", 0, ch(1), trulyAhead(-400))
		r.send("b", 0, ch(2), trulyAhead(-300))
		cutOff := r.draft("w", 100, trulyAhead(400))
		events := []*event.Event{r.draft("hub", 100, trulyAhead(300), heard(cutOff))}
		for i := range receipts {
			sent := r.draft("v", 101+i, trulyAhead(400))
			events = append(events, sent, r.draft("hub", 101+i, trulyAhead(300), heard(sent)))
		}
		r.saveAll(append(events, cutOff))
		r.send("b", 100_000, ch(1), trulyAhead(-300))
		r.send("a", 100_003, ch(3), trulyAhead(-400))
		r.send("b", 100_100, trulyAhead(-300))
		r.finish()
		return slices.Contains(r.certainties(), true)
	}
	if !proves(1000) {
		t.Fatal("after 1,000 receipts, true offsets prove nothing")
	}
	if bug := knownbug.Open(t, "hub-ends-offset-proofs"); !proves(70_000) {
		bug.Shows("two bystanders' true offsets prove nothing")
	}
}
