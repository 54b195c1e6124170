package ferry

import (
	"sync"
	"time"
)

const (
	// The history in a reply starts at firstRoom, and doubles while a reply takes less than quickReply,
	// up to historyBytes. On a slow link a larger one would never arrive in time.
	firstRoom  = 256 << 10
	quickReply = time.Second
)

// pace holds how much history to ask each home shard for.
type pace struct {
	mu    sync.Mutex
	rooms map[int]int
}

func (p *pace) room(home int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(p.rooms[home], firstRoom)
}

// note takes how long a request with that room took, and whether it left history behind.
func (p *pace) note(home, room int, took time.Duration, full bool) {
	switch {
	case took > 2*quickReply:
		room /= 2
	case took < quickReply && full:
		room = min(2*room, historyBytes)
	default:
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rooms == nil {
		p.rooms = map[int]int{}
	}
	p.rooms[home] = room
}
