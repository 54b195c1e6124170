package alert

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/testload"
)

func TestMain(m *testing.M) {
	testload.AtOnce(4)
	m.Run()
}
