package sdk_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/turn"
)

func TestMain(m *testing.M) { turn.Run(m) }
