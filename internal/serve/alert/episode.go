package alert

import (
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/serve/api"
)

// Kind says what an episode is about.
type Kind string

// The kinds.
const (
	Violated  Kind = "violated"
	Uncertain Kind = "uncertain"
	Waiting   Kind = "waiting"
	Monitor   Kind = "monitor"
	Lost      Kind = "lost"
)

// namesShown bounds the processes that an alert names.
const namesShown = 10

// Episode is one stretch of trouble, as a webhook receives it.
type Episode struct {
	// ID is the same in every message about the episode.
	ID   string `json:"id"`
	Kind Kind   `json:"kind"`
	// Status is "firing" or "resolved".
	Status  string `json:"status"`
	Summary string `json:"summary"`
	// Rule is empty for a wait. Processes are those of the first predicate.
	Rule      string   `json:"rule,omitempty"`
	Processes []string `json:"processes"`
	// Among says that the rule is a count or a sum, so that only some of Processes may be to blame.
	Among bool `json:"among,omitempty"`
	// Storm says that the episode gathers all that did not get one of their own.
	// Subjects counts its predicates, or its silent processes.
	Storm    bool `json:"storm"`
	Subjects int  `json:"subjects"`
	// Likely is false on the one episode that sums up a rule's unlikely violations, and
	// absent on all others.
	Likely *bool `json:"likely,omitempty"`
	// Proven and Possible count violation verdicts.
	Proven   uint64 `json:"proven"`
	Possible uint64 `json:"possible"`
	// Node is the one that reports a trouble of the monitor.
	Node string `json:"node,omitempty"`
	// Reason is the newest reason for uncertainty or a loss, or the name of that trouble.
	Reason string   `json:"reason,omitempty"`
	Since  api.Time `json:"since"`
	// Cursor names the verdict that best shows the trouble, for `skewmon explain`.
	Cursor string `json:"cursor,omitempty"`
	// URL opens the live page on that verdict's evidence.
	URL string `json:"url"`
	// Labels are the rule's when the episode was first sent. They never change, since Alertmanager
	// knows an alert by them. Annotations are the rule's now, and are not saved.
	Labels      map[string]string `json:"labels,omitempty"`
	Annotations map[string]string `json:"annotations,omitempty"`
}

const (
	firing   = "firing"
	resolved = "resolved"
)

// episode adds what deciding when to send needs.
type episode struct {
	Episode
	// Announced says that the receiver has been told of it, and ToldProven that
	// it has been told of a proven violation.
	Announced, ToldProven bool
	// Labelled says that it has its Labels, which a message that seemed to fail may have delivered.
	Labelled bool `json:",omitempty"`
	// Wide says that its subjects are the groups of an `all` rule.
	Wide bool `json:",omitempty"`
	// Undecided says that one of those ended in violation or doubt, and that none has been clear since.
	// Latest is when the newest of their violations began.
	Undecided bool  `json:",omitempty"`
	Latest    int64 `json:",omitempty"`
	// PassedOn says that the receiver has had time to pass it on.
	PassedOn bool `json:",omitempty"`

	// members counts its subjects, and active those that hold it open.
	members, active int
	// lively is when it last had news, or was announced. heard is when the receiver
	// had heard of it at the latest, and told when it last did.
	opened, announced, lively, heard, told time.Time
	// failed is when it was last in a message, if that was not delivered.
	failed time.Time
	// failures counts such messages in a row, and refusals those of them that were turned down for what they held.
	failures, refusals int
	// owed says that a repeat is yet to be delivered, and closed that its resolution has been.
	owed, closed bool
	// partial says that it is a storm of which a failover may have forgotten active subjects,
	// and whole that the last leader saved them all.
	partial, whole bool
	// untroubled says that it is Undecided, but that the last status showed no group that may still be violated.
	untroubled bool
}

// over reports whether the episode may be resolved. One that the receiver has
// not heard of may not, or an outage of the receiver would hide it.
func (e *episode) over(now time.Time, hold time.Duration) bool {
	return e.PassedOn && e.quiet(now, hold)
}

func (e *episode) quiet(now time.Time, hold time.Duration) bool {
	return e.Announced && !e.partial && e.active == 0 && (!e.Undecided || e.untroubled) && now.Sub(e.lively) >= hold
}

// lingers reports whether a violation's episode is open only so that the receiver passes it on.
// The next violation then needs another.
func (e *episode) lingers(now time.Time, hold time.Duration) bool {
	return e.Kind == Violated && e.Likely == nil && !e.PassedOn && e.quiet(now, hold)
}

// urgent reports whether there is news that should not wait for the next repeat.
func (e *episode) urgent() bool { return !e.Announced || e.Proven > 0 && !e.ToldProven }

// aboutOne reports whether the episode has a single subject, which Processes names.
func (e *Episode) aboutOne() bool { return !e.Storm && e.Likely == nil }

// link returns the address at which the page shows the episode.
func (e *Episode) link(page string) string {
	query := url.Values{}
	if e.aboutOne() && len(e.Processes) > 0 && e.Kind != Lost {
		query.Set("process", e.Processes[0])
	}
	if e.Cursor != "" {
		query.Set("verdict", e.Cursor)
	}
	return strings.TrimSuffix(strings.TrimSuffix(page, "/")+"/?"+query.Encode(), "?")
}

func (e *Episode) summarise() string {
	who := strings.Join(e.Processes, ", ")
	if e.Among {
		who = "some of the group of " + who
	}
	switch {
	case e.Likely != nil:
		return fmt.Sprintf("%s has violations that are possible but unlikely, such as by %s: %d so far", e.Rule, who, e.Possible)
	case e.Storm && e.Kind == Waiting:
		who = fmt.Sprintf("%d more processes, such as %s", e.Subjects, who)
	case e.Storm:
		who = fmt.Sprintf("%d more sets of processes, such as %s", e.Subjects, who)
	}
	switch e.Kind {
	case Violated:
		return fmt.Sprintf("%s is violated by %s: %d proven, %d possible", e.Rule, who, e.Proven, e.Possible)
	case Lost:
		if e.Reason != expiredUnread {
			return "some time could not be judged, and it is not known for which rules or processes"
		}
		return "verdicts have expired before alerting read them, so violations among them may never alert"
	case Uncertain:
		return fmt.Sprintf("%s is uncertain (%s) for %s", e.Rule, e.Reason, who)
	default:
		return "verdicts are waiting for events from " + who
	}
}
