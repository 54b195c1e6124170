package shard

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/testload"
)

func TestMain(m *testing.M) {
	testload.CollectSeldom()
	m.Run()
}
