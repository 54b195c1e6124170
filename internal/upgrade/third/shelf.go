package third

import (
	"github.com/skewmon/skewmon/internal/store/shard/spool"
	"github.com/skewmon/skewmon/internal/upgrade/third/detect"
)

// detectorShelf keeps the detector's records in the history's spool. Its caller holds the lock.
type detectorShelf struct{ m *Machine }

func (s detectorShelf) Put(record []byte) detect.Shelved {
	return detect.Shelved(s.m.spools[historySpool].Append(record))
}

func (s detectorShelf) Get(at detect.Shelved) ([]byte, error) {
	return s.m.spools[historySpool].Read(spool.Ref(at))
}
