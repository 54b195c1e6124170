package ferry

import (
	"sync"
	"time"
)

// completions holds when the last round began that left nothing of each home's to copy.
type completions struct {
	mu sync.Mutex
	at map[int]time.Time
}

func (c *completions) note(home int, q *Request, began time.Time) {
	for _, place := range q.Behind {
		if !place.Relay {
			return
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.at == nil {
		c.at = map[int]time.Time{}
	}
	c.at[home] = began
}

// Uncopied returns how long ago this replica last had all that it needs of a home's, and whether it ever has.
func (im *Importer) Uncopied(home int) (time.Duration, bool) {
	c := &im.complete
	c.mu.Lock()
	defer c.mu.Unlock()
	at, ever := c.at[home]
	return time.Since(at), ever
}
