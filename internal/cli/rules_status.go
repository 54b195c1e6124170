package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"strconv"
	"strings"

	"github.com/skewmon/skewmon/internal/serve/api"
)

type rulesStatusCommand struct {
	listingFlags
	Limit uint `default:"10" help:"The most processes to name of those that no rule reads."`
}

func (c *rulesStatusCommand) Run(ctx context.Context) error {
	_, err := printListing[ruleLine](ctx, &c.listingFlags, "/v1/rules/status", url.Values{"limit": {strconv.FormatUint(uint64(c.Limit), 10)}})
	return err
}

type ruleLine api.RuleStatus

func (ruleLine) header(exact bool) []string {
	if exact {
		return []string{"rule", "members", "predicates", "violated", "last_violated", "uncertain", "waiting", "decided_to", "clear_since", "warning"}
	}
	return []string{"RULE", "MEMBERS", "PREDICATES", "VIOLATED", "UNCERTAIN", "WAITING", "DECIDED TO", "NOW"}
}

func (r ruleLine) rows(exact bool) [][]string {
	when := func(t api.Time, otherwise string) string {
		if t == 0 {
			return otherwise
		}
		return t.String()
	}
	if exact {
		return [][]string{fields(r.Rule, r.Members, r.Predicates, r.Violated, r.LastViolated, r.Uncertain, r.Waiting, when(r.DecidedTo, ""), when(r.ClearSince, ""), r.Warning)}
	}
	now := "not known to be clear"
	switch {
	case r.Warning != "":
		now = "WARNING: " + r.Warning
	case r.Violated > 0:
		now = "VIOLATED"
	case r.LastViolated > 0:
		now = "VIOLATED when last known"
	case r.ClearSince != 0:
		now = "all clear since " + r.ClearSince.String()
	}
	return [][]string{fields(r.Rule, r.Members, r.Predicates, r.Violated, r.Uncertain, r.Waiting, when(r.DecidedTo, "-"), now)}
}

// describeRulesNote puts a note of that answer in words, and reports whether it is one.
func describeRulesNote(line []byte) (text string, is bool) {
	var note api.RulesNote
	_ = json.Unmarshal(line, &note) // What is no such note is shown as it is.
	switch note.Note {
	case api.NoteStale:
		return fmt.Sprintf("no replica is up to date for the shards %v, so the counts are old or too low", note.Shards), true
	case api.NoteUnread:
		if more := note.Count - len(note.Processes); more > 0 {
			note.Processes = append(note.Processes, fmt.Sprintf("%d more", more))
		}
		return fmt.Sprintf("no rule reads %s: %s", counted(note.Count, "running process"), strings.Join(note.Processes, ", ")), true
	}
	return "", false
}
