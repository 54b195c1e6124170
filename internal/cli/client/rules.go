package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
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

// ApplyRules replaces the rules with source, whose topology must be inline.
// The change applies from the given time, or if that is 0 as soon as it can.
// If ifVersion is not 0, it must be the newest version. The shards that are named need not be in reach.
//
// A request that times out may still be committed. So each names the version that it
// replaces, which makes it safe to repeat, and a conflict is checked for being with itself.
func (c *Client) ApplyRules(ctx context.Context, source []byte, from api.Time, ifVersion uint64, without ...int) (api.RulesVersion, error) {
	before, err := c.versionOfRules(ctx)
	if err != nil {
		return api.RulesVersion{}, err
	}
	if ifVersion != 0 && ifVersion != before {
		return c.putRules(ctx, source, from, ifVersion, without)
	}
	for began, unsure := time.Now(), false; ; {
		applied, err := c.putRules(ctx, source, from, before, without)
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
		case inForce.Version > before && sameRules(source, inForce.Source):
			return inForce.RulesVersion, nil
		case ifVersion == 0:
			before = inForce.Version
		case conflicts(err):
			return applied, err
		}
		if time.Since(began) > applyPatience || !ctxtime.Sleep(ctx, longestPause/4) {
			return applied, fmt.Errorf("it is not known whether the rules have changed; see `skewmon rules show`: %w", err)
		}
	}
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

func (c *Client) putRules(ctx context.Context, source []byte, from api.Time, ifVersion uint64, without []int) (version api.RulesVersion, err error) {
	query := url.Values{"if_version": {strconv.FormatUint(ifVersion, 10)}}
	for _, shard := range without {
		query.Add("without_shard", strconv.Itoa(shard))
	}
	if from != 0 {
		query.Set("from", from.String())
	}
	// The nodes parse them first, and another request would have that done again.
	parsing := time.Duration(len(source)>>20) * time.Second
	err = c.call(ctx, http.MethodPut, "/v1/rules?"+query.Encode(), source, &version, answerTimeout+parsing)
	return version, err
}

func conflicts(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && refusal.Code == api.CodeConflict
}

func sameRules(sent []byte, inForce string) bool {
	set, err := rules.Parse(sent, "")
	return err == nil && string(set.Marshal()) == inForce
}
