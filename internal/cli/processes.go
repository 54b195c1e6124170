package cli

import (
	"context"
	"encoding/json"
	"net/url"
)

func init() {
	register("processes", "List the processes whose events a cluster keeps.", &processesCommand{})
}

type processesCommand struct {
	listingFlags
	Process []string `sep:"none" placeholder:"NAME" help:"Only this process, or those that a pattern such as 'db-*' matches. May be repeated."`
}

func (c *processesCommand) Run(ctx context.Context) error {
	_, err := printListing[processLine](ctx, &c.listingFlags, "/v1/processes", url.Values{"process": c.Process})
	return err
}

type processLine struct {
	Process, First, Newest string
	Incarnation, Events    json.Number
	Expired                json.Number `json:"expired_events"`
	Ended                  bool
}

func (processLine) header(exact bool) []string {
	if exact {
		return []string{"process", "first", "newest", "incarnation", "events", "expired_events", "ended"}
	}
	return []string{"PROCESS", "FIRST", "NEWEST", "INCARNATION", "EVENTS", "EXPIRED", "ENDED"}
}

func (p processLine) rows(bool) [][]string {
	return [][]string{fields(p.Process, p.First, p.Newest, p.Incarnation, p.Events, p.Expired, p.Ended)}
}
