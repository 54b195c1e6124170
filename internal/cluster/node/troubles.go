package node

import (
	"context"
	"fmt"
	"path"
	"time"

	"github.com/skewmon/skewmon/internal/serve/alert"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/vfs"
)

// lossAlertsFor outlasts the wait of any receiver, since a loss is over at once.
const lossAlertsFor = 10 * time.Minute

const reportsFile = "own-alerts.json"

// ReadReports implements alert.Cluster.
func (n *Node) ReadReports() ([]byte, error) {
	return vfs.ReadFile(n.cfg.FS, path.Join(n.cfg.Dir, reportsFile))
}

// WriteReports implements alert.Cluster.
func (n *Node) WriteReports(reports []byte) error {
	return vfs.WriteFile(n.cfg.FS, path.Join(n.cfg.Dir, reportsFile), reports)
}

// Troubles implements alert.Cluster.
func (n *Node) Troubles(ctx context.Context) (troubles []alert.Trouble) {
	// A node that has yet to join, or was drained, monitors nothing.
	if n.view.Load().id == 0 {
		return nil
	}
	add := func(name, format string, args ...any) {
		troubles = append(troubles, alert.Trouble{Name: name, Summary: fmt.Sprintf(format, args...)})
	}
	// These come before the status, so that what is known by now shows in that.
	for name, unknown := range map[string]bool{
		"no-quorum":    n.view.Load().layout == nil && n.inStep() != nil,
		"time-differs": !n.clock.View().Informed(),
		// A restart forgets when the last loss was.
		"lost-events": time.Since(n.began) < lossAlertsFor,
	} {
		if unknown {
			troubles = append(troubles, alert.Trouble{Name: name, Unknown: true})
		}
	}
	status := n.Status(ctx, troubleNames)
	if len(status.Stale) > 0 {
		add("no-quorum", "it reaches no up-to-date replica of the shards %v; unless other nodes do, their violations cannot alert", status.Stale)
	}
	if status.TimeAhead != 0 {
		add("time-differs", "%s", api.DescribeTimeAhead(time.Duration(status.TimeAhead)))
	}
	if stats := n.sdk.Stats(); time.Since(stats.LostAt) < n.cfg.Alerts.TroubleFor+lossAlertsFor {
		add("lost-events", "senders were acknowledged for events that the cluster lacks, %d times since the node started; its log names them", stats.Losses)
	}
	if !status.Ready {
		add("not-ready", "the node is not ready: %s", status.Reason)
	}
	if n.LeadsControl() {
		troubles = append(troubles, blindSpots(&status)...)
	}
	return troubles
}

// troubleNames is how many a trouble's summary gives.
const troubleNames = 5

// blindSpots lists what the rules fail to watch. Every node would see the same, so only one reports them.
func blindSpots(status *api.Status) (troubles []alert.Trouble) {
	const empty, slow, unread = "empty-rule", "slow-rule", "unread-process"
	if len(status.Stale) > 0 || status.Rules.Version == 0 {
		return []alert.Trouble{{Name: empty, Unknown: true}, {Name: slow, Unknown: true}, {Name: unread, Unknown: true}}
	}
	var names []string
	for _, r := range status.ByRule {
		if r.Warning == api.NoPredicate {
			names = append(names, r.Rule)
		}
	}
	if len(names) > 0 {
		summary := fmt.Sprintf("%d of the rules have no predicate, so they judge nothing: %q", len(names), firstOf(names, troubleNames))
		troubles = append(troubles, alert.Trouble{Name: empty, Summary: summary})
	}
	if len(status.Slow) > 0 {
		summary := fmt.Sprintf("%d of the rules are late, because judging them lags: %q", len(status.Slow), firstOf(status.Slow, troubleNames))
		troubles = append(troubles, alert.Trouble{Name: slow, Summary: summary})
	}
	if u := status.Unread; u.Count > 0 {
		troubles = append(troubles, alert.Trouble{Name: unread, Summary: fmt.Sprintf("no rule reads %d of the running processes: %q", u.Count, u.Processes)})
	}
	return troubles
}
