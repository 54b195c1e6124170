package ingest

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
)

func TestClientsHearOfALostQuorumButNotOfAnElection(t *testing.T) {
	t.Parallel()
	var r steadyReadiness
	for _, poll := range []struct {
		ms          int64
		ready, told bool
	}{{1, false, false}, {10, true, true}, {20, false, true}, {30, false, true}, {40, false, false}, {50, true, true}, {500, false, false}} {
		if told := r.observe(poll.ready, poll.ms*int64(time.Millisecond)); told != poll.told {
			t.Errorf("at %d ms clients are told %t", poll.ms, told)
		}
	}
}

func TestAResendIsCuedAtOnceAndForLongOnlyOnASlowPath(t *testing.T) {
	t.Parallel()
	for _, slow := range []bool{false, true} {
		var demand cueDemand
		if demand.noteResend(&wire.Batch{}) || demand.noteResend(&wire.Batch{Echo: 1, Prompt: true}) {
			t.Fatal("a sender that has no use for cues got one")
		}
		resend := wire.Batch{Echo: 1}
		if first, second := demand.noteResend(&resend), demand.noteResend(&resend); !first || second {
			t.Fatalf("a resend's two batches were cued: %t and %t", first, second)
		}
		for i := 1; i < 100; i++ {
			if cued := demand.note(&wire.Batch{Echo: 1, Flush: 1}, slow); cued != (slow || i < trialCues) {
				t.Fatalf("slow %t: flush %d is cued: %t", slow, i, cued)
			}
		}
	}
}
