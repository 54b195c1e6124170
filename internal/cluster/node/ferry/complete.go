package ferry

import (
	"math"
	"slices"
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
	c.set(home, began)
}

func (c *completions) set(home int, began time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.at == nil {
		c.at = map[int]time.Time{}
	}
	c.at[home] = began
}

// Needs reports whether any rules, new or old, may need a home's processes here.
func (im *Importer) Needs(home int) bool {
	layout, newest := im.Layout()
	version, _ := im.owesNothing.Load(home)
	return version != newest || slices.Contains(layout.Sources(im.Shard), home)
}

// Uncopied returns how long ago this replica last had all that it needs of a home's, and whether it ever has.
func (im *Importer) Uncopied(home int) (time.Duration, bool) {
	if !im.Needs(home) {
		return 0, true
	}
	ago, ever := im.repaid.ago(home)
	if layout, _ := im.Layout(); ever && slices.Contains(layout.Sources(im.Shard), home) {
		followed, has := im.complete.ago(home)
		return max(ago, followed), has
	}
	return ago, ever
}

func (c *completions) ago(home int) (time.Duration, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	at, ever := c.at[home]
	return time.Since(at), ever
}

// staleBy allows for a home's replica that was behind, and for a request's time under way.
const staleBy = 2 * time.Second

func (c *completions) atMost(home int) time.Duration {
	if ago, ever := c.ago(home); ever {
		return ago + staleBy
	}
	return math.MaxInt64
}

// addLosses tells a session of what was forgotten before it could be read. One that reads nothing is sent every frame.
func (h *pastEntries) addLosses(q Request) {
	if q.Once || q.Round > 0 && len(q.Behind) == 0 {
		return
	}
	for _, l := range h.machine.Losses(q.Uncopied) {
		if h.tap.layout.Gathers(l.Rule, q.For, l.Home) {
			// No frame may be committed without it.
			e := h.first()
			e.Loss(l)
			e.items++
		}
	}
}
