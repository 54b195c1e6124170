package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
)

// A member falls silent just after it has sent a message, so only its next event can decide a witness that has its open interval.
func TestAWitnessThatWaitedForItsOwnMemberCountsOnce(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{900386, 7401115} {
		script, d := coretest.Draw(seed, oracle.Features{Wide: true})
		d.Tick, d.Burst = time.Second, 20
		if findings, _ := coretest.Agrees(t, script.Run(), d); len(findings) > 0 {
			t.Errorf("seed %d: %v", seed, findings)
		}
	}
}

// The message that proves a count's witness is saved after the wait for it, while the witness still stands.
func TestALateProofRepeatsNoWitness(t *testing.T) {
	t.Parallel()
	script, d := coretest.Draw(910016, oracle.Features{Bounds: oracle.Offsets})
	d.Tick, d.Burst = time.Second, 20
	x := script.Run()
	if findings, _ := coretest.Agrees(t, x, coretest.Counting(x, d)); len(findings) > 0 {
		t.Error(findings)
	}
}

// One member's witness stands through its own silence, while the others are late too.
func TestALateMembersOwnWitnessCountsOnce(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{7400578, 7402756, 7601557} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			script, d := coretest.Draw(seed, oracle.Features{})
			d.Tick, d.Burst = time.Second, 20
			x := script.Run()
			if findings, _ := coretest.Agrees(t, x, coretest.Counting(x, d)); len(findings) > 0 {
				t.Error(findings)
			}
		})
	}
}
