package shard

import (
	"slices"
	"sort"
	"sync"
)

// keptDigests is the least number of changes that are remembered: some seconds of heavy load.
const keptDigests = 16384

// Digest sums up what a replica has made of its log, up to some entry. It is the same
// on every sound replica.
type Digest struct {
	// Judge is the version of the rules of judging.
	Judge int
	// Events and Verdicts count all there ever were, and Sum is a checksum of the verdicts.
	Events, Verdicts uint64
	Sum              uint32
	// Saved counts the verdicts in batches. It lags only on a replica that lacks one of which a batch has just the checksum.
	Saved uint64
}

// digests remembers the digest at each recent entry, since replicas are seldom at the same one.
type digests struct {
	mu sync.Mutex
	// changes ends with the digest at entry newest.
	changes []digestFrom
	newest  uint64
}

type digestFrom struct {
	index uint64
	Digest
}

// Digest returns the digest at an entry, or at the newest one if that is older. It
// returns index 0 if the machine is closed, or no longer remembers.
func (m *Machine) Digest(index uint64) (uint64, Digest) {
	d := &m.digests
	d.mu.Lock()
	defer d.mu.Unlock()
	later := sort.Search(len(d.changes), func(i int) bool { return d.changes[i].index > index })
	if later == 0 {
		return 0, Digest{}
	}
	return min(index, d.newest), d.changes[later-1].Digest
}

func (m *Machine) noteDigest(index uint64) {
	now := Digest{Judge: m.config.Judge.Version, Events: m.events, Saved: m.batches.saved}
	now.Verdicts, now.Sum = m.verdicts.Digest()
	d := &m.digests
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.changes) == 2*keptDigests {
		d.changes = slices.Delete(d.changes, 0, keptDigests)
	}
	if len(d.changes) == 0 || d.changes[len(d.changes)-1].Digest != now {
		d.changes = append(d.changes, digestFrom{index, now})
	}
	d.newest = index
}

func (d *digests) forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.changes = nil
}
