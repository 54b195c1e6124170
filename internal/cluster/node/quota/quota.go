// Package quota works out how much a shard may hold, from the flags and its replicas' disks.
//
// A node has one budget for all its shards. Once they pass it together, its oldest steps are due to expire.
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
	// Histories are those of the replicas on it, the reporting one's first.
	Histories
	// Overhead is what the node stores beside those.
	Overhead uint64
}

// Report is what a replica tells its shard's leader. One of the fifth release has no Stored or Counted.
type Report struct {
	// Room is the most that the shard could hold there now. Fits is its largest limit that suits the volume, if that had no other files.
	Room, Fits uint64
	// Loan is most of the free space that is not its own part.
	Loan uint64
	// Size is the budget that suits the volume, for all of the node's replicas together.
	Size uint64
	// Stored is what counts against the volume, and Counted what counts against the flags.
	Stored, Counted Use
}

// Unknown stands for a replica that has never answered. It gives no reason to expire anything.
var Unknown = Report{Room: unbounded, Fits: unbounded, Size: unbounded}

// Silent returns what still holds of a report once its node does not answer. Its history may have shrunk since.
func (r Report) Silent() Report {
	r.Fits, r.Stored, r.Counted = r.Size, Use{Replicas: r.Stored.Replicas}, Use{}
	return r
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
	r.Stored = d.Use()
	r.Counted = r.Stored
	if d.Total == 0 {
		return r
	}
	size := d.lessReserve(d.ownPart(d.Total))
	r.Size = usable(max(size-min(size, d.Overhead), leastRoom))
	r.Fits = r.Stored.part(r.Size)

	// A large shard needs more of the free space than a small one, since it refuses at a part of its ceiling.
	own := float64(d.Of[0].Kept)
	part := max(1/float64(len(d.Of)), own/max(float64(d.Stored()), own, 1))
	room := own + part*float64(d.Free)
	r.Room = uint64(max(room-part*float64(reserveOf(d.Total)), room/2))
	r.Loan = uint64((1 - part) * float64(d.Free/4*3))
	return r
}

// Takes reports whether so many more bytes leave the reserve free.
func (d Disk) Takes(bytes uint64) bool { return d.Total == 0 || bytes <= d.lessReserve(d.Free) }

// Holds reports whether the volume is large enough for all of the history, with a tenth to spare before any expires.
func (d Disk) Holds() bool { return shard.BudgetFor(d.Stored()) < usable(d.Report().Size) }

// least is the replica's part of its node's leastRoom.
func (r Report) least() uint64 { return leastRoom / uint64(max(r.Stored.Replicas, 1)) }

// Lacks reports whether the disk would fill before history expires.
func (d Disk) Lacks(f Flags, s Sizes) bool {
	allowed := min(f.Unmeasured().Budget, usable(d.lessReserve(d.ownPart(d.Total))))
	return d.Total > 0 && shard.BudgetFor(usable(d.Advice())) < max(allowed, s.Budget)
}

// Flags are --disk and --disk-limit. Zero means no bound.
type Flags struct{ Disk, DiskLimit uint64 }

// Sizes are a shard's. Package shard says what happens at each.
type Sizes struct {
	Budget, Limit, Ceiling, Loan uint64
	// Node is the budget of a usual one of its nodes. Due is the entry before which some node has no room for its history, or 0.
	Node, Due uint64
}

// Sizes heeds the flags on every node, but of the disks only a majority. To expire or refuse
// what two replicas can keep would turn one node's fault into that of all three.
func (f Flags) Sizes(reports []Report) Sizes {
	var rooms, loans []uint64
	diskLimit := allowedBy(f.DiskLimit)
	budget := min(allowedBy(f.Disk), diskLimit)
	limit, due := Fits(reports)
	least, fullest := uint64(leastRoom), uint64(0)
	for _, r := range reports {
		limit, due = min(limit, r.Counted.part(diskLimit)), max(due, r.Counted.due(budget))
		rooms, loans = append(rooms, r.Room), append(loans, r.Loan)
		if least = min(least, r.least()); r.Room >= r.least() {
			fullest = min(cmp.Or(fullest, r.Room), r.Room)
		}
	}
	s := Sizes{Budget: min(budget, limit), Limit: limit, Loan: ofMajority(loans), Node: min(budget, usualSize(reports)), Due: due}
	// The fullest disk does bound the growth past the budget.
	s.Ceiling = max(least, fullest, min(s.Budget/9*10, ofMajority(rooms)))
	return s
}

// Fits returns the largest limit that suits a shard's volumes, and what is due for their sake. One that is smaller than most counts
// as the usual size. But to hold more shards than the others is no fault of a node's, and no cure would bring it back, so each is heeded.
func Fits(reports []Report) (limit, due uint64) {
	var fits []uint64
	for _, r := range reports {
		fits = append(fits, r.Fits)
	}
	limit, usual := ofMajority(fits), usualSize(reports)
	for _, r := range reports {
		size := max(r.Size, usual)
		limit, due = min(limit, r.Stored.part(size)), max(due, r.Stored.due(size))
	}
	return limit, due
}

func usualSize(reports []Report) uint64 {
	var sizes []uint64
	for _, r := range reports {
		sizes = append(sizes, r.Size)
	}
	return ofMajority(sizes)
}

// Unmeasured returns the sizes before any disk has reported. They have no ceiling.
func (f Flags) Unmeasured() Sizes {
	s := f.Sizes([]Report{Unknown})
	return Sizes{Budget: s.Budget, Limit: s.Limit, Node: s.Node}
}

func allowedBy(flag uint64) uint64 { return usable(min(cmp.Or(flag, unbounded), unbounded)) }

// ofMajority returns the most that a majority reach.
func ofMajority(sizes []uint64) uint64 {
	slices.Sort(sizes)
	return sizes[(len(sizes)-1)/2]
}

// usable leaves a tenth for checkpoints, and because the log frees only whole segments.
func usable(size uint64) uint64 { return size / 10 * 9 }
