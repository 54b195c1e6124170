package third

import (
	"io"

	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// Sound implements replica.Auditor.
func (*Machine) Sound(name string, contents io.Reader) (bool, error) {
	return spool.Sound(name, contents)
}
