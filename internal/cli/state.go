package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"net/url"

	"github.com/skewmon/skewmon/internal/model/jsonl"
)

func init() { register("state", "Show each process's state at one instant.", &stateCommand{}) }

type stateCommand struct {
	listingFlags
	At      moment   `required:"" placeholder:"TIME" help:"The instant: RFC 3339, or so long ago, as in -2h."`
	Process []string `sep:"none" placeholder:"NAME" help:"Only this process, or those that a pattern such as 'db-*' matches. May be repeated."`
}

func (c *stateCommand) Run(ctx context.Context) error {
	_, err := printListing[stateLine](ctx, &c.listingFlags, "/v1/state", url.Values{"at": {jsonl.FormatTime(c.At.ns)}, "process": c.Process})
	return err
}

type stateLine struct {
	Process, Certainty, Basis, Reason string
	Intervals                         []intervalField
}

type intervalField struct {
	Incarnation, Seq json.Number
	Start, End       string
	State            json.RawMessage
}

func (stateLine) header(exact bool) []string {
	if exact {
		return []string{"process", "certainty", "basis", "reason", "incarnation", "seq", "start", "end", "state"}
	}
	return []string{"PROCESS", "CERTAINTY", "SEQ", "START", "END", "STATE"}
}

// rows has one for each interval, and at least one.
func (s stateLine) rows(exact bool) (rows [][]string) {
	if len(s.Intervals) == 0 {
		s.Intervals = []intervalField{{}}
	}
	for _, in := range s.Intervals {
		if exact {
			rows = append(rows, fields(s.Process, s.Certainty, s.Basis, s.Reason, in.Incarnation, in.Seq, in.Start, in.End, string(in.State)))
		} else {
			rows = append(rows, fields(s.Process, s.Certainty+" ("+cmp.Or(s.Reason, s.Basis)+")", in.Seq, in.Start, in.End, string(in.State)))
		}
	}
	return rows
}
