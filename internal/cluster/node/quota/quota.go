// Package quota works out how much a shard may hold, from the flags and its replicas' disks.
//
// The budget and the limit delete history, so they rest only on the flags and on the volumes' sizes. Free space
// comes and goes with other programs' files. It sets only the ceiling, at which the shard refuses events.
package quota

import (
	"cmp"
	"slices"

	"github.com/skewmon/skewmon/internal/store/shard"
)

const (
	// The reserve is a part of the volume, up to mostReserve and to half of the room. It takes what is written before a tick can stop that.
	reserveParts, mostReserve = 20, 1 << 30
	// A node with less than leastRoom has lost its disk to other files. The others go on as if it had failed.
	leastRoom = 4 << 20
	// unbounded is more than any disk, and can still be added to.
	unbounded = 1 << 60
)

func reserveOf(total uint64) uint64 { return min(total/reserveParts, mostReserve) }

// Ballast is the part of a volume's reserve that suffices to expire history.
func Ballast(total uint64) uint64 { return reserveOf(total) / 5 }

// Disk describes a node's volume.
type Disk struct {
	// Total is 0 if the system does not say.
	Free, Total uint64
	// Sharers is how many nodes divide it, or 0 for one.
	Sharers uint64
	// Kept is the history of each replica on it, the reporting one's first.
	Kept []uint64
	// Shared is what Kept counts again since a split, and Linked the part of that which takes no room again.
	Shared, Linked uint64
	// Overhead is what the replicas store beside their history.
	Overhead uint64
}

// Report is what a replica tells its shard's leader.
type Report struct {
	// Room is the most that the shard could hold there now. Fits is the largest budget that suits the volume, if it had no other files.
	Room, Fits uint64
	// Loan is most of the free space that is not its own part.
	Loan uint64
	// Size is the budget that suits the volume, for all of the node's replicas together.
	Size uint64
	// Beside is the node's other replicas, and Staying those of them that are not moving away.
	Beside, Staying Others
}

// Others is as in Disk, without the reporting replica.
type Others struct {
	Kept   []uint64
	Shared uint64
}

// Others describes all replicas but the first.
func (d Disk) Others() Others { return Others{d.Kept[1:], d.Shared} }

// Unknown stands for a replica that has never answered. It gives no reason to expire anything.
var Unknown = Report{Room: unbounded, Fits: unbounded, Size: unbounded}

// Stored is the room that the history takes.
func (d Disk) Stored() (bytes uint64) {
	for _, kept := range d.Kept {
		bytes += kept
	}
	return bytes - min(bytes, d.Linked)
}

// Advice is the largest --disk under which history expires before the free space runs out.
func (d Disk) Advice() uint64 { return d.lessReserve(d.Stored() + d.ownPart(d.Free)) }

func (d Disk) ownPart(bytes uint64) uint64 { return bytes / max(d.Sharers, 1) }

func (d Disk) lessReserve(room uint64) uint64 {
	return room - min(d.ownPart(reserveOf(d.Total)), room/2)
}

// Report sums up the disk.
func (d Disk) Report() Report {
	r := Unknown
	if r.Beside, r.Staying = d.Others(), d.Others(); d.Total == 0 {
		return r
	}
	size := d.lessReserve(d.ownPart(d.Total))
	r.Size = usable(max(size-min(size, d.Overhead), leastRoom))
	r.Fits = Others{r.Beside.Kept, d.Linked}.share(r.Size)

	// A large shard needs more of the free space than a small one, since it refuses at a part of its ceiling.
	own := float64(d.Kept[0])
	part := max(1/float64(len(d.Kept)), own/max(float64(d.Stored()), own, 1))
	room := own + part*float64(d.Free)
	r.Room = uint64(max(room-part*float64(reserveOf(d.Total)), room/2))
	r.Loan = uint64((1 - part) * float64(d.Free/4*3))
	return r
}

// Takes reports whether so many more bytes leave the reserve free.
func (d Disk) Takes(bytes uint64) bool { return d.Total == 0 || bytes <= d.lessReserve(d.Free) }

// Spares reports whether so many bytes of other files, which are on the volume, leave history room to reach its budget, or are too few to matter.
func (d Disk) Spares(f Flags, bytes uint64) bool {
	return d.Total == 0 || bytes <= Ballast(d.Total) || f.Disk != 0 && f.Disk <= d.Advice()
}

// Holds reports whether the volume is large enough for all of the history, with a tenth to spare before any expires.
func (d Disk) Holds() bool { return shard.BudgetFor(d.Stored()) < usable(d.Report().Size) }

// least is the replica's part of its node's leastRoom.
func (r Report) least() uint64 { return leastRoom / uint64(len(r.Beside.Kept)+1) }

// Lacks reports whether the disk would fill before history expires.
func (d Disk) Lacks(f Flags, s Sizes) bool {
	allowed := min(f.Unmeasured().Budget, usable(d.lessReserve(d.ownPart(d.Total))))
	return d.Total > 0 && shard.BudgetFor(usable(d.Advice())) < max(allowed, s.Budget)
}

// Flags are --disk and --disk-limit. Zero means no bound.
type Flags struct{ Disk, DiskLimit uint64 }

// Sizes are a shard's. Package shard says what happens at each.
type Sizes struct{ Budget, Limit, Ceiling, Loan uint64 }

// Sizes heeds the flags on every node, but of the disks only a majority. To expire or refuse
// what two replicas can keep would turn one node's fault into that of all three.
func (f Flags) Sizes(reports []Report) Sizes {
	var rooms, loans []uint64
	budget, limit, least, fullest := uint64(unbounded), uint64(unbounded), uint64(leastRoom), uint64(0)
	for _, r := range reports {
		budget, limit = min(budget, r.allows(f.Disk)), min(limit, r.allows(f.DiskLimit))
		rooms, loans = append(rooms, r.Room), append(loans, r.Loan)
		if least = min(least, r.least()); r.Room >= r.least() {
			fullest = min(cmp.Or(fullest, r.Room), r.Room)
		}
	}
	limit = min(limit, Fits(reports))
	budget = min(budget, limit)
	// The fullest disk does bound the growth past the budget.
	return Sizes{budget, limit, max(least, fullest, min(budget/9*10, ofMajority(rooms))), ofMajority(loans)}
}

// Fits returns the largest budget that suits a shard's volumes. It disregards one that is smaller than most.
// But to hold more shards than the others is no fault of a node's, and no cure would bring it back, so each gets its share.
func Fits(reports []Report) uint64 {
	var fits, sizes []uint64
	for _, r := range reports {
		fits, sizes = append(fits, r.Fits), append(sizes, r.Size)
	}
	budget, usual := ofMajority(fits), ofMajority(sizes)
	for _, r := range reports {
		budget = min(budget, r.Beside.share(max(r.Size, usual)))
	}
	return budget
}

// Unmeasured returns the sizes before any disk has reported. They have no ceiling.
func (f Flags) Unmeasured() Sizes {
	s := f.Sizes([]Report{Unknown})
	return Sizes{Budget: s.Budget, Limit: s.Limit}
}

func (r Report) allows(flag uint64) uint64 {
	return r.Staying.share(usable(min(cmp.Or(flag, unbounded), unbounded)))
}

// ofMajority returns the most that a majority reach.
func ofMajority(sizes []uint64) uint64 {
	slices.Sort(sizes)
	return sizes[(len(sizes)-1)/2]
}

// usable leaves a tenth for checkpoints, and because the log frees only whole segments.
func usable(size uint64) uint64 { return size / 10 * 9 }

// share returns one replica's part of a node's budget: an equal one, and more where the others need less.
func (o Others) share(budget uint64) uint64 {
	budget += shard.BudgetFor(o.Shared)
	takers := uint64(len(o.Kept) + 1)
	for _, kept := range slices.Sorted(slices.Values(o.Kept)) {
		if shard.BudgetFor(kept) < budget/takers {
			budget, takers = budget-shard.BudgetFor(kept), takers-1
		}
	}
	return budget / takers
}

// Extent is a replica's kept history, in bytes from the start of its log.
type Extent struct{ From, To uint64 }

// Shared returns how much of some replicas' history repeats another's, given the byte at which any two parted.
func Shared(extents []Extent, partedAt func(i, j int) uint64) (shared uint64) {
	for i, e := range extents {
		repeatsTo := e.From
		for j, older := range extents {
			if cmp.Or(cmp.Compare(older.From, e.From), j-i) < 0 {
				repeatsTo = max(repeatsTo, min(partedAt(i, j), older.To, e.To))
			}
		}
		shared += repeatsTo - e.From
	}
	return shared
}
