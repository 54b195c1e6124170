package node_test

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/testload"
)

func TestMain(m *testing.M) {
	testload.CoresEach(2, 5)
	m.Run()
}
