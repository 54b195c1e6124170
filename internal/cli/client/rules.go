package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// ApplyRules tries for applyPatience to learn what became of a change. It repeats one that is refused for an election's time.
const applyPatience, refusedPatience = time.Minute, 3 * time.Second

// Rules returns the newest rules, which may be pending.
func (c *Client) Rules(ctx context.Context) (api.Rules, error) {
	var inForce api.Rules
	err := c.Call(ctx, http.MethodGet, "/v1/rules", nil, &inForce)
	return inForce, err
}

// RulesOf returns one version, or with 0 the newest, and one set of it, or with "" the whole.
func (c *Client) RulesOf(ctx context.Context, version uint64, set string) (api.Rules, error) {
	query := url.Values{}
	if version != 0 {
		query.Set("version", strconv.FormatUint(version, 10))
	}
	if set != "" {
		query.Set("set", set)
	}
	var found api.Rules
	err := c.Call(ctx, http.MethodGet, "/v1/rules?"+query.Encode(), nil, &found)
	// The fifth release ignores both.
	if err == nil && (found.Set != set || version != 0 && found.Version != version) {
		return api.Rules{}, errEarlierRelease
	}
	return found, err
}

// unknownBefore matches an earlier release's refusal of what it does not know.
var unknownBefore = regexp.MustCompile(`^there is no parameter|a rule has no key "(set|labels|annotations)"`)

var errEarlierRelease = api.Errorf(api.CodeBadInput, "the node runs an earlier release, which has no sets of rules, labels, annotations, dry runs or earlier versions; upgrade every node first")

// Change says how rules are applied. The zero value replaces the default set, as soon as it can.
type Change struct {
	Set  string
	From api.Time
	// IfVersion, unless it is 0, must be the newest version.
	IfVersion uint64
	// Without lists the shards that need not be in reach.
	Without []int
	DryRun  bool
}

// ApplyRules is ApplySet for the default set.
func (c *Client) ApplyRules(ctx context.Context, source []byte, from api.Time, ifVersion uint64, without ...int) (api.RulesVersion, error) {
	applied, err := c.ApplySet(ctx, source, Change{From: from, IfVersion: ifVersion, Without: without})
	return applied.RulesVersion, err
}

// ApplySet replaces one set of rules with source, whose topology must be inline.
//
// A request that times out may still be committed. So each names the version that it
// replaces, which makes it safe to repeat, and a conflict is checked for being with itself.
func (c *Client) ApplySet(ctx context.Context, source []byte, change Change) (api.Applied, error) {
	if change.Set = cmp.Or(change.Set, rules.DefaultPart); change.DryRun {
		return c.putRules(ctx, source, change, change.IfVersion)
	}
	before, err := c.versionOfRules(ctx)
	if err != nil {
		return api.Applied{}, err
	}
	if change.IfVersion != 0 && change.IfVersion != before {
		return c.putRules(ctx, source, change, change.IfVersion)
	}
	for began, unsure := time.Now(), false; ; {
		applied, err := c.putRules(ctx, source, change, before)
		if err == nil || Final(err) && !conflicts(err) {
			return applied, err
		}
		refusal, refused := errors.AsType[*api.Error](err)
		if unsure = unsure || !refused || refusal.Outcome == api.Unknown; !unsure && refusal.Outcome == api.Refused && time.Since(began) > refusedPatience {
			return applied, err
		}
		inForce, readErr := c.Rules(ctx)
		switch {
		case readErr != nil:
		case inForce.Version > before && hasSet(inForce.Source, change.Set, source):
			return api.Applied{RulesVersion: c.firstWith(ctx, before, inForce, change.Set, source), Changes: c.changesSince(ctx, before, inForce.Source, change.Set)}, nil
		case conflicts(err) && (change.IfVersion != 0 || inForce.Version == before):
			return applied, err
		case change.IfVersion == 0:
			before = inForce.Version
		}
		if time.Since(began) > applyPatience || !ctxtime.Sleep(ctx, longestPause/4) {
			return applied, fmt.Errorf("it is not known whether the rules have changed; see `skewmon rules show`: %w", err)
		}
	}
}

// firstWith returns the version that a lost answer named. The newest has the set too, but may be another set's pending change, with that one's date.
func (c *Client) firstWith(ctx context.Context, before uint64, newest api.Rules, set string, source []byte) api.RulesVersion {
	if newest.Version > before+1 {
		if next, err := c.RulesOf(ctx, before+1, ""); err == nil && hasSet(next.Source, set, source) {
			return next.RulesVersion
		}
	}
	return newest.RulesVersion
}

// changesSince makes up for an answer that was lost. It returns nil if it cannot.
func (c *Client) changesSince(ctx context.Context, version uint64, inForce, set string) []rules.Change {
	earlier, err := c.RulesOf(ctx, version, "")
	before, errBefore := rules.ParseSaved([]byte(earlier.Source))
	after, errAfter := rules.ParseSaved([]byte(inForce))
	if errors.Join(err, errBefore, errAfter) != nil {
		return nil
	}
	return slices.DeleteFunc(rules.Compare(before, after), func(c rules.Change) bool { return c.Part != set })
}

// versionOfRules returns the newest version, unless no node is ready to tell.
func (c *Client) versionOfRules(ctx context.Context) (uint64, error) {
	// Unlike the rules themselves, a status needs no answer from every shard.
	if status, err := c.Status(ctx, 0); err == nil && status.Ready {
		return cmp.Or(status.PendingRules, &status.Rules).Version, nil
	}
	inForce, err := c.Rules(ctx)
	return inForce.Version, err
}

func (c *Client) putRules(ctx context.Context, source []byte, change Change, ifVersion uint64) (applied api.Applied, err error) {
	query := url.Values{"if_version": {strconv.FormatUint(ifVersion, 10)}}
	for _, shard := range change.Without {
		query.Add("without_shard", strconv.Itoa(shard))
	}
	if change.From != 0 {
		query.Set("from", change.From.String())
	}
	// Earlier releases refuse these two.
	if change.Set != rules.DefaultPart {
		query.Set("set", change.Set)
	}
	if change.DryRun {
		query.Set("dry_run", "true")
	}
	// The nodes parse them first, and another request would have that done again.
	parsing := time.Duration(len(source)>>20) * time.Second
	err = c.call(ctx, http.MethodPut, "/v1/rules?"+query.Encode(), source, &applied, answerTimeout+parsing)
	if refusal, ok := errors.AsType[*api.Error](err); ok && unknownBefore.MatchString(refusal.Message) {
		err = errEarlierRelease
	}
	return applied, err
}

func conflicts(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodeConflict
}

// hasSet reports whether applying what was sent would leave the rules as they are.
func hasSet(inForce, set string, sent []byte) bool {
	whole, errWhole := rules.ParseSaved([]byte(inForce))
	file, errFile := rules.ParsePart(sent, "", set)
	if errWhole != nil || errFile != nil {
		return false
	}
	next, err := whole.With(set, file)
	return err == nil && string(next.Marshal()) == inForce
}
