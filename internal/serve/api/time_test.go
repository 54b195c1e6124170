package api_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestATimeThatNanosecondsCannotHoldIsRefused(t *testing.T) {
	for year, fits := range map[string]bool{"0001": false, "1970": true, "2262": true, "2263": false, "9999": false} {
		var at api.Time
		if err := at.UnmarshalText([]byte(year + "-01-01T00:00:00Z")); (err == nil) != fits {
			t.Errorf("the year %s gives %v, %v", year, at, err)
		}
	}
}
