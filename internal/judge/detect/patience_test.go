package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/rules"
)

func TestMaxSilenceChangesAtItsDate(t *testing.T) {
	for _, c := range []struct {
		name, before, after   string
		from                  int64
		awaitedAt, sealedFrom time.Duration
	}{
		{"lowered", "1h", "1s", 10_000, 9 * time.Second, 12 * time.Second},
		{"raised too late", "3s", "1h", 10_000, 2 * time.Second, 5 * time.Second},
		{"raised in time", "3s", "8s", 2_000, 7 * time.Second, 10 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := started(t, clash+"max_silence: "+c.before)
			r.apply(clash+"max_silence: "+c.after, c.from)
			r.beat(100, "b")
			r.pass(c.awaitedAt)
			if info, _ := r.Process("a"); info.Sealed {
				t.Fatalf("a is sealed after %v", c.awaitedAt)
			}
			r.pass(c.sealedFrom - c.awaitedAt)
			if info, _ := r.Process("a"); !info.Sealed {
				t.Fatalf("a is not sealed after %v", c.sealedFrom)
			}
		})
	}
}

func TestAFullGroupTakesWhatAnotherShardHasSaved(t *testing.T) {
	t.Parallel()
	r := newRig(t, "{epsilon: 5ms, rules: [{name: r, over: pairs, processes: [v*], when: a.ch == b.ch}]}")
	r.config.Owns = func(string, []string) bool { return false }
	r.config.Copied = func(process string) bool { return process == "v-copied" }
	r.Detector = detect.New(r.config)
	for i := range rules.MaxPairGroup {
		r.offer(frameOf(r.draft(fmt.Sprint("v", i), 0)))
	}
	if got := r.offer(frameOf(r.draft("v-copied", 1))); got.Status != track.Saved {
		t.Errorf("the copy is %v: %v", got.Status, got.Err)
	}
}
