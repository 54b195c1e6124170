package node

import (
	"path"
	"sync"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const volumeFile = "volume"

// volumeSize is the most that other files have ever left to the node. Those that were always there make the volume
// smaller, or history would never be due to expire. It is saved, so that later ones delete nothing even after a restart.
type volumeSize struct {
	mu          sync.Mutex
	most, saved uint64
}

func (v *volumeSize) raise(cfg *Config, available uint64) uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	name := path.Join(cfg.Dir, volumeFile)
	if v.most == 0 {
		data, _ := vfs.ReadSealed(cfg.FS, name) // Without it the node has only the present to go by.
		r := varint.NewReader(data)
		v.saved = r.Uint()
	}
	v.most = max(v.most, v.saved, available)
	if v.most-v.saved > v.saved/100 && vfs.WriteFile(cfg.FS, name, vfs.Seal(varint.AppendUints(nil, v.most))) == nil {
		v.saved = v.most
	}
	return v.most
}
