package detect_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// The fourth release wrote each checkpoint where this story has its name. b's state ends in its silence.
func silenceAcrossUpgrade(t *testing.T, upgradeAt string, recalls bool) (violations []string) {
	t.Helper()
	r := groupRig(t, "processes: [a, b], at_least: 2")
	reach := func(name string) {
		if name != upgradeAt {
			return
		}
		checkpoint, err := os.ReadFile("testdata/" + name + ".checkpoint")
		if err == nil {
			r.Detector, err = detect.Restore(r.config, checkpoint)
		}
		if err == nil {
			err = r.RecallWitnesses(func(emit func(*verdict.Verdict)) error {
				for _, v := range r.verdicts {
					if recalls {
						emit(v)
					}
				}
				return nil
			})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	r.send("a", 0, ch(1))
	r.send("b", 0, ch(1))
	r.beat(1000, "a", "b")
	r.pass(time.Second)
	reach("witness-stands")
	r.beat(2000, "a", "b")
	for at := int64(3000); at <= 10000; at += 1000 {
		r.beat(at, "a")
		r.pass(time.Second)
	}
	reach("witness-silent")
	r.send("b", 3000, ch(0))
	r.send("b", 4000, ch(1))
	r.send("b", 4500, ch(0))
	r.beat(11000, "a", "b")
	r.pass(7 * time.Second)
	for _, v := range r.verdicts {
		if v.Status == verdict.Violated {
			violations = append(violations, fmt.Sprint(v.Rule, " ", (v.From-t0)/ms, " ", v.Extends()))
		}
	}
	return violations
}

var onceAcrossUpgrade = []string{"r 0 false", "r/via/b 2000 true", "r/via/b 4000 false"}

func TestAWitnessThatTheLastReleasePublishedIsNotReportedAgain(t *testing.T) {
	for _, at := range []string{"never", "witness-stands", "witness-silent"} {
		if got := silenceAcrossUpgrade(t, at, true); !slices.Equal(got, onceAcrossUpgrade) {
			t.Errorf("upgraded at %s, the violations are %q, and not %q", at, got, onceAcrossUpgrade)
		}
	}
}

// Its verdict has expired, or lies further back than a machine reads.
func TestAWitnessThatTheLastReleasePublishedLongAgoIsNotReportedAgain(t *testing.T) {
	bug := knownbug.Open(t, "upgrade-repeats-witness")
	if got := silenceAcrossUpgrade(t, "witness-silent", false); !slices.Equal(got, onceAcrossUpgrade) {
		bug.Shows("the violations are %q", got)
	}
}
