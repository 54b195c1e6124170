package ferry

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// An `all` rule over a pattern must not be judged without a member that another shard has saved. So
// while a shard has such a rule, its importer keeps saying in the log that no copy is behind.

const (
	vouchEvery = 500 * time.Millisecond
	// heardFor is how long a session's last complete round counts.
	heardFor = 500 * time.Millisecond
	// olderRules stands among the homes for the search that older rules need.
	olderRules = -1
)

// hearings says when each home last had nothing more, and under which version of the rules.
type hearings struct {
	mu sync.Mutex
	of map[int]hearing
}

type hearing struct {
	rules uint64
	until time.Time
}

func (h *hearings) note(home int, rules uint64, lasting time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.of == nil {
		h.of = map[int]hearing{}
	}
	h.of[home] = hearing{rules, time.Now().Add(lasting)}
}

func (h *hearings) cover(homes []int, rules uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !slices.ContainsFunc(homes, func(home int) bool { return h.of[home].rules != rules || time.Now().After(h.of[home].until) })
}

// noteRound follows a round of a session, whose next request is ready.
func (im *Importer) noteRound(home int, q *Request) {
	for _, place := range q.Behind {
		if !place.Relay {
			return
		}
	}
	im.heard.note(home, q.rules, heardFor)
}

// keepVouching commits that the copies are up to date whenever they are, until ctx ends.
func (im *Importer) keepVouching(ctx context.Context) {
	for ctxtime.Sleep(ctx, vouchEvery) {
		layout, version := im.Layout()
		if im.heard.cover(append(layout.Sources(im.Shard), olderRules), version) {
			soon, cancel := context.WithTimeout(ctx, 2*vouchEvery)
			// The next makes up for a failure.
			_ = im.vouch(soon, version)
			cancel()
		}
	}
}

// vouch commits that the copies are up to date under a version of the rules, if any rule waits for that.
func (im *Importer) vouch(ctx context.Context, version uint64) error {
	if !im.Group.Machine.Listens() {
		return nil
	}
	return im.Group.Commit(ctx, im.Group.Build(func(b *entry.Builder) { b.Gathered(entry.Gathered(version)) }), func(*shard.Outcome) {})
}
