package api

import (
	"fmt"
	"time"

	"github.com/skewmon/skewmon/internal/clock/refclock"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/standing"
)

// Status is the answer to GET /v1/status. Counts are whole; lists are cut to
// the request's limit, keeping the worst.
type Status struct {
	// Node is the address of the node that answered.
	Node  string `json:"node"`
	Ready bool   `json:"ready"`
	// Reason says why the node is not ready.
	Reason string       `json:"reason,omitempty"`
	Nodes  []NodeStatus `json:"nodes"`
	Shards int          `json:"shards"`
	// Stale lists the shards of which no up-to-date replica answered. Their part of
	// all that follows is old, or missing.
	Stale []int `json:"stale_shards,omitempty"`
	// TimeAhead is the cluster's time minus the nodes' wall clocks, if they differ by over 100 ms.
	TimeAhead Duration `json:"time_ahead,omitempty"`

	Epsilon Duration     `json:"epsilon"`
	Rules   RulesVersion `json:"rules"`
	// PendingRules is a newer version whose time has yet to come.
	PendingRules *RulesVersion `json:"pending_rules,omitempty"`
	Counts       Counts        `json:"counts"`

	// Kept is how far back every shard's history reaches.
	Kept Duration `json:"kept"`

	// Violated and Uncertain list the predicates that are so now, surest first.
	Violated  []PredicateStatus `json:"violated"`
	Uncertain []PredicateStatus `json:"uncertain"`
	// LastViolated lists those that were violated when last known, before one of their processes fell silent.
	LastViolated []PredicateStatus `json:"last_violated,omitempty"`
	// Waiting lists the processes that hold predicates back, longest wait first.
	Waiting []Wait `json:"waiting"`
	// Grouped names the `all` rules that have a group to judge.
	Grouped []string `json:"grouped_rules,omitempty"`
	// Slow names the rules whose verdicts are late for want of time to judge them.
	Slow []string `json:"slow_rules,omitempty"`
	// Contested lists the names that two live processes hold.
	Contested []string `json:"contested,omitempty"`
	// Skew lists measured clocks, furthest from the reference first.
	Skew []Skew `json:"skew"`
	// SlowClocks lists the clocks that nothing measures and that may be slow by over epsilon, slowest first.
	SlowClocks []SlowClock `json:"slow_clocks,omitempty"`
	// Doubted lists the clocks that show a sign of skew, worst first.
	Doubted []DoubtedClock `json:"doubted_clocks,omitempty"`

	// ByRule and Unread are the answer to GET /v1/rules/status. RuleParts is one shard's share of ByRule.
	ByRule    []RuleStatus    `json:"-"`
	Unread    Unread          `json:"-"`
	RuleParts []standing.Rule `json:"-"`
}

// WithEmptyLists returns the status with no nil list, so that JSON has [] for null.
func (s Status) WithEmptyLists() Status {
	s.Nodes, s.Waiting, s.Skew = notNil(s.Nodes), notNil(s.Waiting), notNil(s.Skew)
	s.Violated, s.Uncertain = notNil(s.Violated), notNil(s.Uncertain)
	return s
}

// DescribeTimeAhead puts a Status.TimeAhead in words.
func DescribeTimeAhead(ahead time.Duration) string {
	course := "behind the nodes' wall clocks, and follows their step once that has lasted a minute"
	if ahead > 0 {
		course = "ahead of the nodes' wall clocks, and slews back by 5s a minute"
	} else if -ahead > refclock.LongestStep {
		course = "behind the nodes' wall clocks, which is too far to follow: set them right before any node restarts, or restart the nodes if they are right"
	}
	return "the cluster's time is " + ahead.Abs().Round(100*time.Millisecond).String() + " " + course
}

func notNil[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}

// NodeStatus is one member, as the answering node sees it.
type NodeStatus struct {
	Address string `json:"address"`
	// Up says that the member is in touch.
	Up bool `json:"up"`
	// Leads is the number of shards that it leads.
	Leads int `json:"leads"`
	// Version is that of its program, if it is up.
	Version string `json:"version,omitempty"`
	// AsideBytes is the size of the folders that its replicas have set aside.
	AsideBytes uint64 `json:"aside_bytes,omitempty"`
	// Detail says anything unusual, such as that it is catching up.
	Detail string `json:"detail,omitempty"`
	// AlertsFailing says why its alerts cannot go out, if they cannot.
	AlertsFailing string `json:"alerts_failing,omitempty"`
}

// Counts are totals over the cluster.
type Counts struct {
	// Processes counts those whose events are kept, and Running those of them that have not ended.
	Processes  int `json:"processes"`
	Running    int `json:"running"`
	Predicates int `json:"predicates"`
	// Violated, Uncertain and Waiting count predicates that are so now.
	// Proven counts those of Violated whose violation is proven, and Likely the
	// others whose violation is likely.
	Violated  int `json:"violated"`
	Proven    int `json:"proven"`
	Likely    int `json:"likely"`
	Uncertain int `json:"uncertain"`
	Waiting   int `json:"waiting"`
	// LastViolated counts those that were violated when last known. They are not among Violated.
	LastViolated int `json:"last_violated,omitempty"`
	// Events counts all events ever saved.
	Events uint64 `json:"events"`
}

// PredicateStatus is a predicate that is violated or uncertain.
type PredicateStatus struct {
	Rule      string   `json:"rule"`
	Processes []string `json:"processes"`
	// Certainty is "proven" or "possible" if violated; Reason is set if uncertain.
	Certainty string `json:"certainty,omitempty"`
	Reason    string `json:"reason,omitempty"`
	// Likely is as in a verdict.
	Likely *bool `json:"likely,omitempty"`
	// Since is when the violation began.
	Since Time `json:"since,omitempty"`
	// SilentFor is set if one of its processes has long been silent. A violation is then known only up to KnownUntil.
	SilentFor  Duration `json:"silent_for,omitempty"`
	KnownUntil Time     `json:"known_until,omitempty"`
}

// Grade says how sure the violation is, or that there is only uncertainty.
func (p PredicateStatus) Grade() Grade {
	return gradeOf(p.Certainty != "", p.Certainty == jsonl.Certainty(true), p.Likely != nil && *p.Likely)
}

// Wait is a process that predicates are waiting for.
type Wait struct {
	Process string   `json:"process"`
	For     Duration `json:"for"`
	// Predicates is how many it holds back.
	Predicates int `json:"predicates"`
	// DoubtfulIn is how many counts and sums go on without it.
	DoubtfulIn int `json:"doubtful_in,omitempty"`
	// NeverSeen says that the process has saved no event at all.
	NeverSeen bool `json:"never_seen,omitempty"`
	// Ended says that its last incarnation is sealed, so only a new one can follow.
	Ended bool `json:"ended,omitempty"`
	// ClockStuck says that it does send, but that its clock is frozen or has gone back.
	ClockStuck bool `json:"clock_stuck,omitempty"`
	// Shards lists those that wait for it. Only the node's own alerts are told.
	Shards []int `json:"-"`
}

// Skew bounds one process's clock minus the cluster's time.
type Skew struct {
	Process string   `json:"process"`
	Lo      Duration `json:"lo"`
	Hi      Duration `json:"hi"`
	// Exceeded says that this clock is making predicates uncertain.
	Exceeded bool `json:"exceeded,omitempty"`
}

// SlowClock is a process whose events have never arrived sooner than By after their time.
type SlowClock struct {
	Process string   `json:"process"`
	By      Duration `json:"by"`
}

// DoubtedClock is that of a process against which `clear` cannot rest on epsilon.
type DoubtedClock struct {
	Process string `json:"process"`
	// Measured says that it has bounds, and Uncertain that even they leave its predicates so.
	Measured  bool `json:"measured"`
	Uncertain bool `json:"uncertain"`
}

// Cure says what ends the doubt.
func (c DoubtedClock) Cure() string {
	if c.Measured {
		return "set its clock right, or restart it"
	}
	return "have its clock measured, or restart it"
}

// RulesVersion identifies one version of the rules.
type RulesVersion struct {
	// Version is 1 for the rules that seeded the cluster.
	Version uint64 `json:"version"`
	// From is when that version applies from, unless it is the first.
	From Time `json:"from,omitempty"`
	// Shards gives, in the answers of /v1/rules, each time from which a shard was seen to apply it. None is before From.
	Shards []ShardTime `json:"shards,omitempty"`
	// Unreached lists, in the answer to a change, the shards that were not seen to take it.
	Unreached []int `json:"unreached_shards,omitempty"`
}

// ShardTime is when a shard applies a version of the rules from.
type ShardTime struct {
	Shard int  `json:"shard"`
	From  Time `json:"from,omitempty"`
}

// Everywhere returns the time from which all the Shards apply it.
func (v *RulesVersion) Everywhere() Time {
	from := v.From
	for _, s := range v.Shards {
		from = max(from, s.From)
	}
	return from
}

// Rules is the answer to GET /v1/rules.
type Rules struct {
	RulesVersion
	// Set names the one set of rules that was asked for, if any.
	Set string `json:"set,omitempty"`
	// Source is a rules file with its topology inline.
	Source string `json:"source"`
}

// Saved is the answer to a POST /v1/events that succeeded.
type Saved struct {
	// Events counts the request's events, resends included.
	Events int `json:"saved"`
}

// Duration is written in JSON as text, such as "1.5s".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Time is Unix nanoseconds, written in JSON as RFC 3339 with nine digits.
type Time int64

func (t Time) String() string { return jsonl.FormatTime(int64(t)) }

// MarshalText implements encoding.TextMarshaler.
func (t Time) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Time) UnmarshalText(text []byte) error {
	parsed, err := time.Parse(time.RFC3339Nano, string(text))
	if *t = Time(parsed.UnixNano()); err == nil && !time.Unix(0, int64(*t)).Equal(parsed) {
		return fmt.Errorf("%s is not between the years 1678 and 2262", text)
	}
	return err
}
