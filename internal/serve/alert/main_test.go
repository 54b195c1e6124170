package alert

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/testload"
)

func TestMain(m *testing.M) {
	testload.CoresEach(1, 4)
	m.Run()
}
