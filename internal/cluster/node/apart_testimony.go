package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/skewmon/skewmon/internal/base/varint"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/replica"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// To refuse a roster stops its witnesses for good, and a member that was down may offer it again. So a node first saves what
// they said. It saves no ruling: that is made afresh from the copies as they then are, and so ends with those that were apart.

const testimonyVersion = 1

func (c *Config) testimonyFile(shard int) string {
	return path.Join(c.Dir, fmt.Sprintf("refused-%d", shard))
}

// saveTestimony only warns of a failure, since it is the refusal that keeps the data safe.
func (n *Node) saveTestimony(shard int, refused *placement.Roster, w witnesses) {
	b := varint.AppendUints(varint.AppendBytes([]byte{testimonyVersion}, refused.Marshal()), uint64(len(w.lineages)))
	for _, l := range w.lineages {
		lineage, _ := l.MarshalBinary() // It cannot fail.
		b = varint.AppendBytes(b, lineage)
	}
	n.folder.testifying.Lock()
	defer n.folder.testifying.Unlock()
	if err := vfs.WriteFile(n.cfg.FS, n.cfg.testimonyFile(shard), vfs.Seal(b)); err != nil {
		n.cfg.Log.Warn("cannot save why a roster was refused", "error", err)
	}
}

// testimony returns what the stopped witnesses of a newer roster's move or split said, if any did.
func (n *Node) testimony(shard int, own, newer *placement.Roster) witnesses {
	refused, lineages, err := n.cfg.readTestimony(shard)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.cfg.Log.Debug("cannot read why a roster was refused", "error", err)
	}
	if err != nil || !own.ChangedAlikeBy(refused, newer, shard) {
		lineages = nil
	}
	return witnesses{lineages: lineages, awaited: true}
}

func (c *Config) readTestimony(shard int) (refused *placement.Roster, lineages []*replica.Lineage, _ error) {
	data, err := vfs.ReadSealed(c.FS, c.testimonyFile(shard))
	if err != nil {
		return nil, nil, err
	}
	r := varint.NewReader(data)
	if version := r.Byte(); version != testimonyVersion {
		return nil, nil, fmt.Errorf("it has format %d, and this program reads format %d", version, testimonyVersion)
	}
	refused, err = placement.ParseRoster(r.Bytes())
	for range r.Count() {
		l := new(replica.Lineage)
		lineages, err = append(lineages, l), errors.Join(err, l.UnmarshalBinary(r.Bytes()))
	}
	return refused, lineages, errors.Join(err, r.Err())
}
