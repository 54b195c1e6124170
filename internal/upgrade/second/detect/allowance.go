package detect

import "time"

// allowance pays for a large group's searches for chains that end at the Go SDK. Where one fast clock has
// dragged the HLCs and bounds are coarse, each member's search reads all the others' events, which is too much at
// the SDK's rates. It is the label by which all that was spent is paid for, so the zero value is full.
type allowance int64

const (
	// Such searches get a twentieth of the time that is judged, and can save up for allowanceSpan.
	allowanceUnit = int64(20 * workUnit)
	allowanceSpan = int64(2 * time.Second)
	mostOwed      = 2 * allowanceSpan
)

// owed is the time that it needs to be full. Labels that went far back leave no debt.
func (a allowance) owed(label int64) int64 {
	if int64(a) < label || int64(a) > label+2*mostOwed {
		return 0
	}
	return int64(a) - label
}

// left is the work that it can pay for at a label.
func (a allowance) left(label int64) int { return int((allowanceSpan - a.owed(label)) / allowanceUnit) }

func (a *allowance) spend(label int64, work int) {
	if work > 0 {
		*a = allowance(label + min(a.owed(label)+int64(work)*allowanceUnit, mostOwed))
	}
}
