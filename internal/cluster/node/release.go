package node

import (
	"cmp"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// releaseFile holds the peer protocol that every member is known to have spoken.
const releaseFile = "release"

var thisRelease = strconv.Itoa(transport.Version) + "\n"

// rolls reports whether the contents of a releaseFile are of a release whose nodes can be replaced one at a time.
func rolls(release []byte) bool {
	protocol, err := strconv.Atoi(strings.TrimSpace(string(release)))
	return err == nil && protocol >= transport.Oldest
}

// awaitsUpgrade says why a node whose folder is from any other release may not yet run its replicas, or
// nothing. Those of one shard would change its format while other shards still had the old one.
func (n *Node) awaitsUpgrade(v *view) string {
	if n.folder.upgraded.Load() {
		return ""
	}
	if n.folder.used && !n.arranged && v.id != 0 && !n.cfg.TrustDisk {
		for _, member := range v.roster.Members {
			if p := v.peers[member.ID]; p != nil && !p.link.State().Up {
				return fmt.Sprintf("waiting for every node to run this release: %s", cmp.Or(p.link.State().Refusal, p.address+" does not answer"))
			}
		}
	}
	if !n.folder.used || v.roster.Held(v.id) == 0 {
		n.noteUpgraded()
	}
	return ""
}

// noteUpgraded is for when the earlier release can no longer be put back: the folder has none of its shards, or one has an entry of this release.
func (n *Node) noteUpgraded() {
	if upgraded := n.folder.upgraded; !upgraded.Load() && !upgraded.Swap(true) {
		// After a failure it is tried again, and until then a restart waits again.
		upgraded.Store(vfs.WriteFile(n.cfg.FS, path.Join(n.cfg.Dir, releaseFile), []byte(thisRelease)) == nil)
	}
}
