package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestEveryAbsentRelayOfAWalkIsWantedAtOnce(t *testing.T) {
	const relays = 20
	r := started(t, clash)
	r.send("a", 10, ch(7))
	r.send("a", 20, ch(1))
	parts := []func(*event.Event){ch(7)}
	for i := range relays {
		parts = append(parts, heard(r.draft(fmt.Sprint("c", i), 21)))
	}
	r.send("b", 22, parts...)
	r.send("b", 40, ch(2))
	// The rig's own ways to save would restore a checkpoint, which keeps no hints.
	for _, process := range []string{"a", "b"} {
		if result := r.offer(frameOf(r.draft(process, 100))); result.Status != track.Saved {
			t.Fatal(result)
		}
	}
	r.settle()
	if wanted := r.Wanted(); len(wanted) != relays {
		t.Errorf("wanted %v", wanted)
	}
}

func TestARelayThatWasLongAbsentIsStillWaitedFor(t *testing.T) {
	r := started(t, clash+"max_silence: 10s\n")
	r.send("c", 0)
	for at := range int64(3) {
		r.pass(4 * time.Second)
		r.beat(at, "a", "b")
	}
	unsaved := handover(r, 0, false)
	r.pass(2 * time.Second)
	r.save(unsaved[0])
	r.finish()
	r.expect("clash clear 0-22", "clash possible 22 a/5 b/5", "clash clear 22-100")
}
