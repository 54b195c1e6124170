package host

import (
	"math"
	"time"

	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/event"
)

var tooHigh = wire.Outcome{Code: wire.Malformed, Message: "the incarnation is so high that no later run could take the name; keep it below 2^64 - 2^53"}

// highestIncarnation rises by one each microsecond. Under a fixed limit, a run at the limit would hold its name for good.
func highestIncarnation(now time.Time) uint64 {
	return math.MaxUint64 - uint64(max(event.MaxTime/1000-now.UnixMicro(), 0))
}
