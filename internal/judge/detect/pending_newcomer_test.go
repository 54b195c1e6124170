package detect_test

import (
	"testing"
)

func TestAProcessThatAppearsWhileAChangeIsPendingIsJudgedAtOnce(t *testing.T) {
	forEachNaming(t, func(t *testing.T, version func(int) string) {
		r := newRig(t, version(1))
		r.tune("a", 8)
		r.apply(version(2), 86_400_000)
		r.tune("b", 9)
		r.expectViolations("clash proven 110 a/2 b/2")
	})
}
