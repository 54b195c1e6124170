package tenancy

import (
	"slices"

	"github.com/skewmon/skewmon/internal/cluster/node/quota"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

// Sizes goes by the disks on which a shard is to stay. While it moves, those that it leaves may save events instead.
// A move can stall, so it must still fit those too, as if it stayed.
func Sizes(flags quota.Flags, seats placement.Seats, reports map[uint64]quota.Report) quota.Sizes {
	var future, present []quota.Report
	for id, report := range reports {
		if slices.Contains(seats.Holders, id) {
			future = append(future, report)
		}
		if !slices.Contains(seats.Coming, id) {
			present = append(present, report)
		}
	}
	sizes := flags.Sizes(future)
	if len(seats.Coming) > 0 && len(present) > 0 {
		meanwhile := flags.Sizes(present)
		fits, due := quota.Fits(present)
		sizes.Budget, sizes.Limit, sizes.Due = min(sizes.Budget, fits), min(sizes.Limit, fits), max(sizes.Due, due)
		sizes.Ceiling, sizes.Loan = max(sizes.Ceiling, meanwhile.Ceiling), max(sizes.Loan, meanwhile.Loan)
	}
	return sizes
}
