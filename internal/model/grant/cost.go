package grant

import "github.com/skewmon/skewmon/internal/model/event"

// A rate must bound its token's history, so it counts about what a shard stores beside the events.
const (
	// BatchCost is for the log's entry, and the measurement that its frames share.
	BatchCost = 128
	// A frame has a header and a place in the index. A key frame may begin a chunk, which has a memo.
	frameCost, keyCost = 32, 256
	// streamCost is for a new incarnation's place in the checkpoints.
	streamCost = 300
)

// CostOf returns what a frame of a process is charged.
func CostOf(process string, f *event.Frame) int64 {
	cost := len(f.Body) + frameCost
	if f.Key {
		cost += keyCost
	}
	if f.Seq == 1 {
		cost += streamCost + len(process)
	}
	return int64(cost)
}
