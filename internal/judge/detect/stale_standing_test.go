package detect_test

import (
	"os"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
)

// The fourth release wrote the checkpoint after these events. It took the witness of a and b for published, though c had joined.
func TestAWitnessThatTheLastReleaseLostAtAJoiningIsReported(t *testing.T) {
	r := groupRig(t, "processes: ['*'], at_least: 2")
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(1))
	r.send("c", 1000, ch(0))
	r.beat(2000, "a", "b", "c")
	r.pass(7 * time.Second)
	checkpoint, err := os.ReadFile("testdata/stale-standing.checkpoint")
	if err != nil {
		t.Fatal(err)
	}
	if r.Detector, err = detect.Restore(r.config, checkpoint); err != nil {
		t.Fatal(err)
	}
	r.verdicts = nil
	r.beat(3000, "a", "b", "c")
	r.pass(7 * time.Second)
	r.expect("r proven 1000 a/1 b/1")
}
