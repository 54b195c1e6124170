package verify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/testbed/towers"
)

// changeRules puts the other of the run's two sets of rules in force: at once, or By from now.
func (in *injection) changeRules() (string, error) {
	in.hold()
	var from api.Time
	if in.By > 0 {
		from = api.Time(towers.Now() + int64(in.By))
	}
	c := in.client(in.Node)
	defer c.Close()
	next := in.checker.beginChange()
	made, err := in.applyRules(c, next, from)
	if err != nil {
		// Nobody knows which rules apply, so those that differ stay unchecked.
		return "", err
	}
	if made.From < from {
		in.findings.broken(P4, "a change of rules from %v applies from %v", from, made.From)
	}
	in.checker.endChange(window{int64(made.From), int64(made.Everywhere())})
	waitFor(in.ctx, recoveryLimit, func() bool { return towers.Now() > int64(made.Everywhere()) })
	return fmt.Sprintf("version %d applies from %s, and in all shards %v later", made.Version, clock(int64(made.From)), time.Duration(made.Everywhere()-made.From)), nil
}

// applyRules rides out the episode's other faults, and returns once it has every shard's time.
func (in *injection) applyRules(c *client.Client, set int, from api.Time) (made api.RulesVersion, err error) {
	ctx, cancel := context.WithTimeout(in.ctx, recoveryLimit)
	defer cancel()
	var before api.Rules
	waitFor(ctx, recoveryLimit, func() bool {
		before, err = c.Rules(ctx)
		return err == nil
	})
	done := err == nil && waitFor(ctx, recoveryLimit, func() bool {
		if made.Version == 0 {
			made, err = c.ApplyRules(ctx, in.workload.rules(set), from, before.Version)
		}
		now, readErr := c.Rules(ctx)
		status, statusErr := c.Status(ctx, 0)
		if readErr != nil || statusErr != nil || now.Version == before.Version {
			return false
		}
		for _, s := range made.Shards {
			if len(now.Shards) > s.Shard && now.Shards[s.Shard].Shard == s.Shard && now.Shards[s.Shard] != s {
				in.findings.broken(P4, "a change of rules was answered with %v, and is now shown as %v", made.Shards, now.Shards)
			}
		}
		made = now.RulesVersion
		// An earlier release gives no times, since its shards all have the one.
		return len(made.Shards) >= status.Shards || len(made.Shards) == 0 && in.config.UpgradeTo != ""
	})
	if !done {
		return made, errors.Join(errors.New("the cluster did not say from when each shard applies the change"), err)
	}
	return made, nil
}

// beginChange returns the set of rules that comes next.
func (c *checker) beginChange() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changing = true
	return (len(c.changes) + 1) % 2
}

func (c *checker) endChange(taken window) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.changes, c.changing = append(c.changes, taken), false
}
