package node

import (
	"errors"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/volume"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

func TestAnOldOrderDoesNotKeepANodeRunningApartFromItsCluster(t *testing.T) {
	for age, stops := range map[time.Duration]bool{0: false, volume.TrustLasts: true} {
		n := &Node{cfg: Config{TrustDisk: true, FS: vfs.NewMem(1)}, began: time.Now().Add(-age), stop: func() {}}
		if n.stopAlone(); errors.Is(n.halted, errRanAlone) != stops {
			t.Errorf("%v after a trusted start, it ends with %v", age, n.halted)
		}
	}
}
