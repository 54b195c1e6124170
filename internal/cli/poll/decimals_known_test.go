package poll

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
)

func TestDecimalsThatDifferNeverBecomeEqual(t *testing.T) {
	bug := knownbug.Open(t, "poll-rounds-decimals")
	expression, err := Compile(`body`)
	if err != nil {
		t.Fatal(err)
	}
	a, errA := expression.evaluate(200, []byte(`{"v": 1799526268.123456789}`))
	b, errB := expression.evaluate(200, []byte(`{"v": 1799526268.123456790}`))
	if errA == nil && errB == nil && a == b {
		bug.Shows("both became %s", a)
	}
}
