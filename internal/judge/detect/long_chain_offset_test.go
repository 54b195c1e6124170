package detect_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
)

// provesAfterAChain has a's clock 3 ms ahead of b's, which both their offsets deny. A relay shows that,
// after so many events of its own. It reports whether states that then lie 1 ms apart are proven.
// If it is masked, the relay has first heard from a clock that is further ahead.
func provesAfterAChain(t *testing.T, events int, masked bool) bool {
	t.Helper()
	r := newRig(t, clash)
	r.send("a", 0, ch(1), offsetWithin(100))
	r.send("b", 0, ch(2), offsetWithin(100))
	if masked {
		r.send("c", 100, heard(r.send("d", 101)))
	}
	held := []*event.Event{r.draft("c", 100, heard(r.send("a", 100)))}
	for range events {
		held = append(held, r.draft("c", 100))
	}
	r.send("b", 97, heard(r.saveAll(held)))
	r.pass(time.Second)
	r.send("b", 1000, ch(1))
	r.send("a", 1002, ch(3))
	r.beat(1100, "a", "b")
	r.finish()
	return slices.Contains(r.certainties(), true)
}

func TestALongChainWithinEpsilonContradictsOffsets(t *testing.T) {
	t.Parallel()
	for _, events := range []int{1, 300, 5000, 10_000, 30_000} {
		if provesAfterAChain(t, events, false) || events <= 5000 && provesAfterAChain(t, events, true) {
			t.Errorf("offsets that a chain of %d events contradicts give a false proof", events)
		}
	}
}

func TestAMaskedChainBeyondTheRationContradictsOffsets(t *testing.T) {
	t.Parallel()
	if bug := knownbug.Open(t, "long-chain-spares-offset"); provesAfterAChain(t, 10_000, true) {
		bug.Shows("offsets that a saved chain contradicts give a false proof")
	}
}

// a and b are ahead, and their frames as late, so that they drag the relay's HLC. a hands the channel to b through it.
func TestALongWalkUnderDraggedHLCsFindsTheHandover(t *testing.T) {
	t.Parallel()
	for _, ahead := range []int64{500, 990, 1010, 5000} {
		for _, stamps := range []func(*event.Event){plainly, untimed} {
			r := newRig(t, clash)
			r.send("a", ahead, ch(1), arrived(ahead+1))
			r.send("b", ahead, ch(2), arrived(ahead+1))
			held := []*event.Event{r.draft("c", 100, heard(r.send("a", ahead+100, ch(3), arrived(ahead+101))), arrived(101), stamps)}
			for range 1000 {
				held = append(held, r.draft("c", 100, arrived(101)))
			}
			r.send("b", ahead+101, ch(1), heard(r.saveAll(held)), stamps, arrived(ahead+102))
			r.send("a", ahead+300, arrived(ahead+301))
			r.send("b", ahead+300, arrived(ahead+301))
			if r.finish(); len(r.certainties()) > 0 {
				t.Errorf("with clocks %d ms ahead, a handover is a violation:\n%s", ahead, r.transcript())
			}
		}
	}
}
