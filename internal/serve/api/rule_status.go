package api

import (
	"context"
	"encoding/json"
	"net/http"
)

// RuleStatus is how all the predicates of one rule stand. It is a line of the answer to GET /v1/rules/status.
type RuleStatus struct {
	Rule       string `json:"rule"`
	Members    int    `json:"members"`
	Predicates int    `json:"predicates"`
	// These count predicates, as in Counts.
	Violated     int `json:"violated"`
	LastViolated int `json:"last_violated,omitempty"`
	Uncertain    int `json:"uncertain"`
	Waiting      int `json:"waiting"`
	// DecidedTo is the time up to which all are judged, once all have begun. ClearSince is set if all were clear from then to DecidedTo.
	DecidedTo  Time `json:"decided_to,omitempty"`
	ClearSince Time `json:"clear_since,omitempty"`
	// Warning is set if the rule judges nothing.
	Warning string `json:"warning,omitempty"`
}

// NoPredicate is the Warning of a rule that has none.
const NoPredicate = "it has no predicate, so it judges nothing"

// Unread is the running processes that no rule reads. The list is cut to a limit.
type Unread struct {
	Count     int      `json:"count"`
	Processes []string `json:"processes"`
}

// The notes that may come before the lines of the rules.
const (
	NoteUnread = "unread"
	NoteStale  = "stale"
)

// RulesNote is such a line.
type RulesNote struct {
	Note      string   `json:"note"`
	Count     int      `json:"count"`
	Processes []string `json:"processes,omitempty"`
	Shards    []int    `json:"shards,omitempty"`
}

func (s *server) getRuleStatus(w http.ResponseWriter, r *http.Request) error {
	q := parseQuery(r)
	limit := q.number("limit", defaultStatusLimit)
	return s.streamReadable(w, r, q, func(ctx context.Context, out *lineStream) error {
		status := s.status(ctx, limit)
		if status.Rules.Version == 0 {
			return Errorf(CodeNoQuorum, "the cluster has no rules yet")
		}
		if len(status.Stale) > 0 {
			out.pending = appendJSON(out.pending, &RulesNote{Note: NoteStale, Count: len(status.Stale), Shards: status.Stale})
		}
		if unread := status.Unread; unread.Count > 0 {
			out.pending = appendJSON(out.pending, &RulesNote{Note: NoteUnread, Count: unread.Count, Processes: unread.Processes})
		}
		return writeLines(out, status.ByRule, appendJSON)
	})
}

func appendJSON[T RuleStatus | RulesNote](b []byte, line *T) []byte {
	text, _ := json.Marshal(line) // These always marshal.
	return append(append(b, text...), '\n')
}
