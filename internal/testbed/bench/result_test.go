package bench

import (
	"testing"
	"time"
)

func TestSpreadClocksExcuseOnlySkew(t *testing.T) {
	for _, c := range []struct {
		skewed   bool
		reason   string
		failures int
	}{{true, "skew", 0}, {true, "gap", 1}, {true, "relay", 1}, {false, "skew", 1}} {
		r := Result{Skewed: c.skewed, Predicates: 1, Seconds: 10, UncertainSeconds: map[string]float64{c.reason: 4}}
		if r.conclude(); len(r.Failures) != c.failures {
			t.Errorf("%+v: the failures are %q", c, r.Failures)
		}
	}
}

func TestSpreadClocksExcuseNoSkewBetweenThoseThatAgree(t *testing.T) {
	r := Result{Skewed: true, Predicates: 1, Seconds: 10, UncertainSeconds: map[string]float64{"skew": 4}}
	r.NeedlessSkew = time.Second
	if r.conclude(); len(r.Failures) != 1 {
		t.Errorf("the failures are %q", r.Failures)
	}
}
