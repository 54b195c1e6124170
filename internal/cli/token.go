package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/cluster/node"
	"github.com/skewmon/skewmon/internal/cluster/node/keyring"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func init() {
	register("token", "Give a team a token that is limited to its own processes, rules and rate.", &struct {
		Add    tokenAddCommand    `cmd:"" help:"Make a token, and write it into a new folder of credentials."`
		List   tokenListCommand   `cmd:"" help:"List the teams' tokens and their limits."`
		Remove tokenRemoveCommand `cmd:"" help:"End a token, also for the senders that are using it."`
	}{})
}

// callTokens makes one request about tokens, and returns the list as it then is.
func (f *clusterFlags) callTokens(ctx context.Context, method, path string, body []byte) (list keyring.List, err error) {
	cluster, err := f.connect()
	if err != nil {
		return list, err
	}
	defer cluster.Close()
	err = cluster.Call(ctx, method, node.TokensPath+path, body, &list)
	if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeNotFound {
		err = api.Errorf(api.CodeNotFound, "the node runs an earlier release, which has no tokens for teams; upgrade every node first")
	}
	return list, f.advise(err)
}

type tokenAddCommand struct {
	clusterFlags
	Name      string   `arg:"" help:"The token's name, such as the team's."`
	Processes []string `placeholder:"GLOB" help:"Names and patterns that it may send as. Without any, it cannot send."`
	Set       string   `placeholder:"SET" help:"The set of rules that it may change. With this it may also read everything."`
	Rate      *string  `placeholder:"BYTES" help:"The most that it may send in a second, counting the verdicts of its set, such as 20MB."`
	Dir       string   `placeholder:"DIR" help:"The folder to write. The default is NAME, beside the admin's."`
}

func (c *tokenAddCommand) terms() (grant.Terms, error) {
	terms := grant.Terms{Name: c.Name, Processes: c.Processes, Set: c.Set}
	if c.Rate != nil {
		rate, err := parseSize("--rate", strings.TrimSuffix(*c.Rate, "/s"))
		if err != nil {
			return terms, err
		}
		if rate == 0 || rate > math.MaxInt64 {
			return terms, fmt.Errorf("--rate is %q; give a size such as 20MB or 1GiB, or leave it out", *c.Rate)
		}
		terms.Rate = int64(rate)
	}
	return terms, terms.Check()
}

// Run writes the secret first, so that the cluster never has a token that nobody holds. Only its hash is sent.
func (c *tokenAddCommand) Run(ctx context.Context) error {
	terms, err := c.terms()
	if err != nil {
		return err
	}
	if c.Credentials == "" {
		return errors.New("tokens need a cluster with credentials from 'skewmon secure'; name its admin folder with --credentials")
	}
	dir := cmp.Or(c.Dir, filepath.Join(c.Credentials, "..", c.Name))
	hash, err := secure.CreateTeam(dir, c.Credentials)
	if err != nil {
		return err
	}
	body, _ := json.Marshal(keyring.Token{Terms: terms, SHA256: hash}) // Text and numbers always marshal.
	switch _, err = c.callTokens(ctx, http.MethodPost, "", body); {
	case client.Final(err):
		return errors.Join(err, os.RemoveAll(dir))
	case err != nil:
		return fmt.Errorf("%w\nIf 'skewmon token list' shows %s, it is in %s. Otherwise delete that folder, and try again", err, c.Name, dir)
	}
	fmt.Printf("Added the token %s. Give the team this folder, to name with --credentials:\n\n  %s\n", c.Name, printable(dir))
	return nil
}

type tokenListCommand struct {
	clusterFlags
	JSON bool `help:"Print the list as JSON."`
}

func (c *tokenListCommand) Run(ctx context.Context) error {
	list, err := c.callTokens(ctx, http.MethodGet, "", nil)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(list)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tPROCESSES\tSET\tRATE")
	for _, t := range list.Tokens {
		rate := "-"
		if t.Rate > 0 {
			rate = humanize.Bytes(uint64(t.Rate)) + "/s"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", t.Name, printable(cmp.Or(strings.Join(t.Processes, ","), "-")), cmp.Or(t.Set, "-"), rate)
	}
	return table.Flush()
}

type tokenRemoveCommand struct {
	clusterFlags
	Name string `arg:"" help:"The token's name."`
}

func (c *tokenRemoveCommand) Run(ctx context.Context) error {
	// The request itself succeeds for any name, so that it can be repeated.
	list, err := c.callTokens(ctx, http.MethodGet, "", nil)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(list.Tokens, func(t grant.Terms) bool { return t.Name == c.Name }) {
		return fmt.Errorf("there is no token named %q; see 'skewmon token list'", c.Name)
	}
	if _, err := c.callTokens(ctx, http.MethodDelete, "/"+c.Name, nil); err != nil {
		return err
	}
	fmt.Printf("Removed the token %s. Every node refuses it within a few seconds.\n", c.Name)
	return nil
}
