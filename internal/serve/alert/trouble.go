package alert

import (
	"context"
	"crypto/sha256"
	"encoding/json"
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
}

// report is the episode of one trouble.
type report struct {
	Episode
	// began is when it was first seen, and told when the receiver last heard that it fires.
	began, told time.Time
	// sent says that the receiver may have heard of it.
	sent bool
}

// reporter tells one receiver of this node's troubles.
type reporter struct {
	*Alerter
	cluster Cluster
	to      *receiver
	reports map[string]*report
}

// kept returns the episodes that each receiver may take to be firing. Without them it only misses their resolutions.
func (r *reporter) kept() map[string][]Episode {
	var kept map[string][]Episode
	if text, err := r.cluster.ReadReports(); err != nil || json.Unmarshal(text, &kept) != nil || kept == nil {
		return map[string][]Episode{}
	}
	return kept
}

// keep saves this receiver's. The disk may be the trouble, so that comes after the message.
func (r *reporter) keep() {
	r.reporting.Lock()
	defer r.reporting.Unlock()
	kept := r.kept()
	delete(kept, r.to.key())
	for _, known := range r.reports {
		if known.sent {
			kept[r.to.key()] = append(kept[r.to.key()], known.Episode)
		}
	}
	text, err := json.Marshal(kept)
	if err == nil {
		err = r.cluster.WriteReports(text)
	}
	if err != nil {
		r.log.Warn("a restart may leave this node's own alerts unresolved", "error", err)
	}
}

func (r *reporter) run(ctx context.Context) {
	for _, e := range r.kept()[r.to.key()] {
		r.reports[e.Reason] = &report{Episode: e, began: time.Now(), sent: true}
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
	for _, known := range r.reports {
		known.Status = resolved
	}
	for _, t := range troubles {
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
	var due []Episode
	for _, name := range slices.Sorted(maps.Keys(r.reports)) {
		known := r.reports[name]
		if known.Status == resolved || now.Sub(known.began) >= r.config.TroubleFor && now.Sub(known.told) >= r.config.Repeat {
			due = append(due, known.Episode)
		}
	}
	if len(due) == 0 || r.to.resting(now) {
		return
	}
	err := r.deliver(ctx, r.to, due)
	for _, e := range due {
		known := r.reports[e.Reason]
		known.sent = true
		switch {
		case err != nil:
			// Even so it may have arrived, so whatever holds next is due.
			known.told = time.Time{}
		case e.Status == resolved:
			delete(r.reports, e.Reason)
		default:
			known.told = now
		}
	}
	r.keep()
}
