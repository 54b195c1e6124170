package node

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard"
)

// A new leader knows of no copies yet, while the last one's ticks still expire what that one knew to be copied.
func TestOnlyAShardThatIsShortOfRoomSaysThatItExpiredUncopiedHistory(t *testing.T) {
	for limit, want := range map[uint64]bool{0: false, 1 << 30: false, 110: true} {
		was, now := shard.Usage{Bytes: 90, Limit: limit, Age: 6 * time.Second}, shard.Usage{Bytes: 80, Limit: limit, Age: 5 * time.Second}
		if got := expiredForRoom(was, now); got != want || expiredForRoom(now, was) {
			t.Errorf("under a limit of %d: %t", limit, got)
		}
	}
}
