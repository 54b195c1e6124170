package placement

import (
	"maps"
	"slices"
)

// keptRuns bounds Runs.Latest.
const keptRuns = 64

// Runs names the runs in which a member's folder has saved events. A folder that has been put back,
// and has then run, has a name that its other history lacks, whatever its clock says.
type Runs struct {
	First  uint32   `json:"first"`
	Count  int      `json:"count"`
	Latest []uint32 `json:"latest"`
}

// With returns the runs after one more.
func (r Runs) With(name uint32) Runs {
	if r.Count == 0 {
		r.First = name
	}
	r.Count, r.Latest = r.Count+1, append(slices.Clone(r.Latest[max(0, len(r.Latest)+1-keptRuns):]), name)
	return r
}

// Lack reports whether the same folder's last run is sure not to be among these.
func (r Runs) Lack(other Runs) bool {
	return len(other.Latest) > 0 && r.Count > 0 && r.First == other.First && other.Count > r.Count-len(r.Latest) &&
		!slices.Contains(r.Latest, other.Latest[len(other.Latest)-1])
}

// MayLack reports whether a folder's last run is not known to be among these. An earlier release's has no name, and passes.
func (r Runs) MayLack(other Runs) bool {
	last := len(other.Latest) - 1
	return last >= 0 && other.Latest[last] != 0 && !slices.Contains(r.Latest, other.Latest[last])
}

// Outdate reports whether the same folder's last run is too old to be listed. It is then a backup.
func (r Runs) Outdate(other Runs) bool {
	return other.Count > 0 && r.First == other.First && other.Count <= r.Count-len(r.Latest)
}

// keptDeparted bounds Departed.
const keptDeparted = 16

// Departed returns the Runs of the youngest members that have left. Their backups may yet be restored.
func (r *Roster) Departed() map[uint64]Runs {
	kept := map[uint64]Runs{}
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(r.Runs))) {
		if len(kept) < keptDeparted && len(r.Addresses([]uint64{id})) == 0 {
			kept[id] = r.Runs[id]
		}
	}
	return kept
}
