package ferry

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/model/copying"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// An `all` rule over a pattern must not be judged without a member that another shard has saved. So while a shard has such
// a rule, its importer keeps taking the roll of the members' events, then copies all that the homes have, and then commits the roll.

// The roll is taken each callEvery while verdicts wait for it, and otherwise each vouchEvery.
const callEvery, vouchEvery = 100 * time.Millisecond, 500 * time.Millisecond

// hearings says which call each home has answered with all that it had. Calls count from 1.
type hearings struct {
	mu   sync.Mutex
	call uint64
	of   map[int]hearing
}

type hearing struct{ call, rules uint64 }

func (h *hearings) begin() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.call++
}

// put makes a session's next request carry the last call, unless an earlier one has.
func (h *hearings) put(q *Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	q.Fresh, q.call = q.call < h.call, h.call
}

// note follows a round of a session, whose next request is ready.
func (h *hearings) note(home int, q *Request) {
	for _, place := range q.Behind {
		if !place.Relay {
			return
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.of == nil {
		h.of = map[int]hearing{}
	}
	h.of[home] = hearing{q.call, q.rules}
}

// answered reports whether the homes have answered the last call, each under rules from one version to another.
func (h *hearings) answered(homes []int, from, to uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, home := range homes {
		if last := h.of[home]; last.call < h.call || last.rules < from || last.rules > to {
			return false
		}
	}
	return true
}

// keepVouching commits rolls until ctx ends.
func (im *Importer) keepVouching(ctx context.Context) {
	for last := (time.Time{}); ctxtime.Sleep(ctx, callEvery); {
		call, version, needed := im.Group.Machine.Call()
		if !needed || !call.Urgent && time.Since(last) < vouchEvery {
			continue
		}
		last = time.Now()
		if err := im.closeHomes(ctx, call); err != nil {
			im.Log.Debug("a rule that has ended is kept", "error", err)
		} else if err := im.hear(ctx, version); err != nil {
			im.Log.Debug("no answer about the members", "error", err)
		} else if err := im.vouch(ctx, call, version); err != nil {
			im.Log.Debug("the roll of the members is taken again", "error", err)
		}
	}
}

// closeHomes has the other shards take no more members for the rules that a roll will drop.
func (im *Importer) closeHomes(ctx context.Context, call copying.Call) error {
	layout, _ := im.Layout()
	var asks errgroup.Group
	for home := range layout.Shards {
		if call.Closes != 0 && home != im.Shard {
			asks.Go(func() error {
				_, err := im.Ask(ctx, home, Inquiry{Closes: call.Closes})
				return err
			})
		}
	}
	return asks.Wait()
}

// hear waits until the shard has every member that the homes had saved. The sessions stop
// while the budget is used up, and only a roll may free it, so the members are then searched for.
func (im *Importer) hear(ctx context.Context, version uint64) error {
	for im.heard.begin(); !im.allAnswered(version); {
		if im.Group.Machine.Usage().Full {
			return im.meetMembers(ctx, version)
		}
		if !ctxtime.Sleep(ctx, lookEvery) {
			return ctx.Err()
		}
	}
	return nil
}

var errOtherRules = errors.New("the rules or the shards have changed")

// meetMembers copies the beginning of each member that the shard lacks. The rule waits for the rest, which inquire brings.
func (im *Importer) meetMembers(ctx context.Context, version uint64) error {
	layout, _ := im.Layout()
	inForce, patterns := im.Group.Machine.Rules(), map[string]int64{}
	if inForce.Version != version || layout.Version != version || layout.Shards < im.Group.Machine.Descent().Shards {
		return errOtherRules
	}
	for _, rule := range inForce.Set.Rules {
		for _, pattern := range rule.Patterns {
			if rule.Over == rules.All {
				patterns[pattern] = math.MaxInt64
			}
		}
	}
	var searches errgroup.Group
	for home := range layout.Shards {
		if home == im.Shard || len(patterns) == 0 {
			continue
		}
		searches.Go(func() error {
			found, err := im.Search(ctx, home, Search{For: im.Shard, Owed: copying.Owed{All: patterns}})
			if err != nil {
				return err
			}
			found.keep(func(process string) bool { return layout.Copies(im.Shard, process) })
			// Even an empty round fails unless the home agrees on who lives where.
			if err := im.round(ctx, home, &Request{For: im.Shard, Session: rand.Uint64(), Round: 1, Once: true}); err != nil {
				return err
			}
			return im.meet(ctx, home, found)
		})
	}
	err := searches.Wait()
	if now, _ := im.Layout(); now.Shards != layout.Shards || im.Group.Machine.Rules().Version != version {
		return errOtherRules
	}
	return err
}

// allAnswered reports whether the sessions have brought all that the homes had, since a roll was taken under a version of the rules.
func (im *Importer) allAnswered(version uint64) bool {
	layout, _ := im.Layout()
	inForce := im.Group.Machine.Rules().Version
	return version <= layout.Version && layout.Version <= inForce && layout.Shards >= im.Group.Machine.Descent().Shards &&
		im.heard.answered(layout.Sources(im.Shard), version, inForce)
}

// vouchAtOnce takes the roll and commits it, without the sessions.
func (im *Importer) vouchAtOnce(ctx context.Context) error {
	call, version, needed := im.Group.Machine.Call()
	if !needed {
		return nil
	}
	if err := im.closeHomes(ctx, call); err != nil {
		return err
	}
	layout, _ := im.Layout()
	sameRules, err := im.copyAll(ctx, im.needs(), version)
	if err != nil || !sameRules || layout.Version != version || layout.Shards < im.Group.Machine.Descent().Shards {
		return err
	}
	return im.vouch(ctx, call, version)
}

// vouch commits a roll, once the homes have given what the rules in force need, or needed at any time since it was taken.
func (im *Importer) vouch(ctx context.Context, call copying.Call, version uint64) error {
	if call.Older || im.Group.Machine.Rules().Version != version {
		if err := im.copyOwed(ctx); err != nil {
			return err
		}
	}
	return im.Group.Commit(ctx, im.Group.Build(func(b *entry.Builder) { b.Gathered(entry.Gathered(call.Roll)) }), func(*shard.Outcome) {})
}
