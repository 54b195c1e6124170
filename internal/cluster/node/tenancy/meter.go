package tenancy

import (
	"cmp"
	"time"

	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

const (
	// A move that ends within briefMove is no reason to expire anything on the volumes that it leaves.
	briefMove = 5 * time.Second
	// A walk over the node's files is followed by a rest that is restsPerWalk times as long.
	restsPerWalk = 100
)

// DiskOf describes the volume with some replicas on it, if they stored their common history once.
type DiskOf func([]Tenant) quota.Disk

// Meter is what one measurement leaves for the next.
type Meter struct {
	dir   string
	twice duplicates
	// leaving has when each shard was first seen to be moving away.
	leaving map[int]time.Time
}

// NewMeter returns one for a node's folder.
func NewMeter(dir string) *Meter { return &Meter{dir: dir, leaving: map[int]time.Time{}} }

// lingers reports whether a replica is to stay, or is slow to go.
func (m *Meter) lingers(t Tenant) bool {
	if t.Stays {
		delete(m.leaving, t.Shard)
		return true
	}
	m.leaving[t.Shard] = cmp.Or(m.leaving[t.Shard], time.Now())
	return time.Since(m.leaving[t.Shard]) > briefMove
}

// Measure makes the report of a shard, whose tenant comes first. Those that are slow to move away count against the volume, which they
// still take, but not against the flags.
func (m *Meter) Measure(roster *placement.Roster, shard int, all []Tenant, diskOf DiskOf) (quota.Disk, quota.Report) {
	disk := diskOf(all)
	// One that is being copied has yet to get its links, and one that is being deleted loses them.
	lasting := only(all, func(t Tenant) bool { return t.Stays && !t.Awaited })
	disk.Twice = m.twice.of(Histories(roster, lasting).Shared(), m.dir)
	counted := all[:1]
	if lingering := only(all, m.lingers); len(lingering) > 0 && lingering[0].Shard == shard {
		counted = lingering
	}
	budgeted := diskOf(counted)
	budgeted.Twice = disk.Twice
	report := budgeted.Report()
	if !all[0].Stays {
		whole := disk.Report()
		report.Room, report.Loan = whole.Room, whole.Loan
	}
	report.Counted = Histories(roster, only(all, func(t Tenant) bool { return t.Stays || t.Shard == shard })).Use()
	return disk, report
}

// duplicates is the shared history that takes room more than once, as where there are no hard links, or an earlier release copied both halves.
type duplicates struct {
	bytes    uint64
	nextWalk time.Time
}

func (d *duplicates) of(shared uint64, dir string) uint64 {
	if began := time.Now(); shared > 0 && began.After(d.nextWalk) {
		d.bytes = shared - min(shared, vfs.Linked(dir))
		d.nextWalk = time.Now().Add(restsPerWalk * time.Since(began))
	}
	d.bytes = min(d.bytes, shared)
	return d.bytes
}

// HasRoomFor reports whether the free space takes what the awaited ones of some replicas lack.
func HasRoomFor(tenants []Tenant, diskOf DiskOf) bool {
	disk := diskOf(tenants)
	needed, present := disk.Stored(), diskOf(only(tenants, func(t Tenant) bool { return !t.Awaited })).Stored()
	for _, t := range only(tenants, func(t Tenant) bool { return t.Awaited }) {
		needed, present = needed+max(t.Logged, t.Kept)-t.Kept, present+t.Copied
	}
	return disk.Takes(needed - min(needed, present))
}
