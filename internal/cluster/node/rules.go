package node

import (
	"context"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Every shard takes every version of the rules, in order. One that was away does so before
// it saves its backlog, which it would otherwise judge past the versions' dates.

// awayAfter is how long a replica may be out of touch, and not miss a change that waits for it.
const awayAfter = surveyWait * 3 / 4

var controlNewsCall = shardCall[versions, news]{"control-news", newsWait}

// Rules implements api.Backend.
func (n *Node) Rules() (*rules.Set, api.RulesVersion) {
	newest := n.view.Load().rules
	return newest.Set, versionOf(newest.Rules)
}

// RulesOf implements api.Backend.
func (n *Node) RulesOf(version uint64) (*rules.Set, api.RulesVersion, error) {
	newest := n.view.Load().rules
	if version == newest.Version {
		return newest.Set, versionOf(newest.Rules), nil
	}
	if version == 0 || version > newest.Version {
		return nil, api.RulesVersion{}, api.Errorf(api.CodeNotFound, "the rules have no version %d; the newest is %d", version, newest.Version)
	}
	if former, kept := newest.Recall(version); kept {
		set, err := rules.ParseSaved(former.Source)
		return set, versionOf(former), err
	}
	return nil, api.RulesVersion{}, api.Errorf(api.CodeExpired, "version %d of the rules is no longer kept", version)
}

func versionOf(r entry.Rules) api.RulesVersion {
	return api.RulesVersion{Version: r.Version, From: api.Time(r.From)}
}

func newsOf(r shard.Rules) news {
	return news{Rules: r.Rules, Earlier: r.Earlier, Formers: r.Formers, parsed: r.Set}
}

// catchUpWithRules commits the versions that the node knows of and the shard lacks.
func (h *held) catchUpWithRules(ctx context.Context) error {
	for {
		due := h.dueRules()
		if len(due) == 0 {
			return nil
		}
		if _, err := h.commitControl(ctx, func(b *entry.Builder) { addRules(b, due) }); err != nil {
			return err
		}
	}
}

// dueRules returns the versions for the shard's next entry.
func (h *held) dueRules() []entry.Rules {
	due := h.n.view.Load().rules.Due(h.Machine.Rules().Version)
	if len(due) < 2 || checkFits(due...) == nil {
		return due
	}
	// The first request's versions have fitted one entry of the control shard.
	if due[1].Request != 0 && due[1].Request == due[0].Request && checkFits(due[:2]...) == nil {
		return due[:2]
	}
	return due[:1]
}

// SyncRules implements api.Backend.
func (n *Node) SyncRules(ctx context.Context) error { return n.syncRulesWith(ctx, controlShard) }

func (n *Node) syncRulesWith(ctx context.Context, shard int) error {
	v := n.view.Load()
	fresh, err := controlNewsCall.insist(ctx, n, shard, versions{v.rosterVersion(), v.rules.Version})
	if err != nil {
		return err
	}
	return n.learnInTime(ctx, fresh)
}

func (h *held) controlNews(ctx context.Context, has versions) (news, error) {
	if err := h.catchUp(ctx); err != nil {
		return news{}, err
	}
	h.report()
	return h.n.tellNews(ctx, has)
}

// watchAbsence asks for the rules when the replica begins to serve, has a leader again, or wakes from a pause.
func (h *held) watchAbsence(ctx context.Context) {
	for ctxtime.Sleep(ctx, tendEvery) {
		if leader, _ := h.Replica.Leader(); leader == 0 || !h.Serving() {
			continue
		}
		if h.wasAway() {
			h.askForRules(ctx)
		}
		h.inTouchAt.Store(socktime.Now())
	}
}

// askForRules waits only briefly, since saving must not depend on other shards.
func (h *held) askForRules(ctx context.Context) {
	ctx, cancel := h.n.briefly(ctx, quickWait)
	defer cancel()
	shards := controlShard + 1
	if h.inTouchAt.Load() == 0 {
		// This may be a restore, in which any shard's archives can be the newest.
		shards = len(h.n.view.Load().held)
	}
	inParallel(shards, func(shard int) error {
		if shard == h.shard {
			return nil
		}
		return h.n.syncRulesWith(ctx, shard)
	})
}

func (h *held) wasAway() bool {
	at := h.inTouchAt.Load()
	if at == 0 {
		return len(h.n.view.Load().held) > 1
	}
	return h.shard != controlShard && time.Duration(socktime.Now()-at) > awayAfter
}

// lacksRules reports whether the shard may have versions or a split yet to take.
func (h *held) lacksRules(m *shard.Machine) bool {
	return h.wasAway() || h.mayLackSplit(m) || m.Rules().Version < h.n.view.Load().rules.Version
}
