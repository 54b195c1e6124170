package shard

import (
	"github.com/skewmon/skewmon/internal/judge/viaqueue"
	"github.com/skewmon/skewmon/internal/store/shard/spool"
)

// detectorShelf keeps the detector's records in the history's spool. Its caller holds the lock.
type detectorShelf struct{ m *Machine }

func (s detectorShelf) Put(record []byte) viaqueue.Shelved {
	return viaqueue.Shelved(s.m.spools[historySpool].Append(record))
}

func (s detectorShelf) Get(at viaqueue.Shelved) ([]byte, error) {
	return s.m.spools[historySpool].Read(spool.Ref(at))
}
