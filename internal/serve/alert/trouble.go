package alert

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// Trouble is something wrong with the monitor itself, as one node sees it. The log may be
// what is wrong, so each node reports its own, and keeps them only on its own disk.
type Trouble struct {
	// Name is the same for as long as the trouble lasts, and Summary may change.
	Name, Summary string
	// Unknown says that the node cannot tell yet, as after a restart. An episode then neither begins nor ends.
	Unknown bool
}

// troubleHold outlasts the moment for which a shard that cannot write may seem well.
const troubleHold = 4 * time.Second

// report is the episode of one trouble.
type report struct {
	Episode
	// began is when it was first seen, and told when the receiver last heard that it fires.
	began, told time.Time
	// gone is since when it has seemed to be over, if it does.
	gone time.Time
	// sent says that the receiver may have heard of it.
	sent bool
}

// reporter tells one receiver of this node's troubles.
type reporter struct {
	*Alerter
	cluster Cluster
	to      *receiver
	kept    *keptReports
	// reports go by their troubles' names. Any more that were inherited for one trouble go by their IDs, and resolve at once.
	reports map[string]*report
}

func (r *reporter) run(ctx context.Context) {
	for _, e := range r.kept.get(r.to) {
		name := e.Reason
		if first := r.reports[name]; first != nil && first.ID != e.ID {
			name, e.Status = e.ID, resolved
		}
		r.reports[name] = &report{Episode: e, sent: true}
	}
	ticker := time.NewTicker(min(max(r.config.TroubleFor/6, sendEvery), maxStatusEvery))
	defer ticker.Stop()
	for next(ctx, ticker) {
		limited, cancel := context.WithTimeout(ctx, clusterTimeout)
		troubles := r.cluster.Troubles(limited)
		cancel()
		now := time.Now()
		r.update(troubles, now)
		r.send(ctx, now)
	}
}

func (r *reporter) update(troubles []Trouble, now time.Time) {
	for name, known := range r.reports {
		switch {
		case slices.ContainsFunc(troubles, func(t Trouble) bool { return t.Name == name && (known.sent || !t.Unknown) }):
			known.gone = time.Time{}
		case known.gone.IsZero():
			known.gone = now
		case now.Sub(known.gone) >= troubleHold:
			known.Status = resolved
		}
	}
	for _, t := range troubles {
		if t.Unknown {
			continue
		}
		known := r.reports[t.Name]
		if known == nil {
			_, node, _ := strings.Cut(r.cluster.PageURL(), "://")
			known = &report{began: now, Episode: Episode{
				ID:   fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, node, t.Name, now.UnixNano()))),
				Kind: Monitor, Node: node, Reason: t.Name, Processes: []string{}, Subjects: 1, Since: api.Time(now.UnixNano()),
			}}
			known.URL = known.link(r.pageURL(r.cluster))
			r.reports[t.Name] = known
		}
		known.Status, known.Summary = firing, known.Node+": "+t.Summary
	}
	maps.DeleteFunc(r.reports, func(_ string, known *report) bool { return known.Status == resolved && !known.sent })
}

func (r *reporter) send(ctx context.Context, now time.Time) {
	var due, open []Episode
	var names []string
	for _, name := range slices.Sorted(maps.Keys(r.reports)) {
		known := r.reports[name]
		if known.Status == resolved || known.gone.IsZero() && now.Sub(known.began) >= r.config.TroubleFor && now.Sub(known.told) >= r.config.Repeat {
			due, names = append(due, known.Episode), append(names, name)
		}
	}
	if len(due) == 0 || r.to.resting(now) {
		return
	}
	err := r.deliver(ctx, r.to, due)
	for _, name := range names {
		known := r.reports[name]
		known.sent = true
		switch {
		case err != nil:
			// Even so it may have arrived, so whatever holds next is due.
			known.told = time.Time{}
		case known.Status == resolved:
			delete(r.reports, name)
		default:
			known.told = now
		}
	}
	for _, known := range r.reports {
		if known.sent {
			open = append(open, known.Episode)
		}
	}
	r.kept.set(r.to, open)
}
