package live

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/lab/scenario"
	"github.com/skewmon/skewmon/internal/model/rules"
)

// ownSet names the lab's set of rules on a cluster that it was given, and the one rule in it.
const ownSet = "skewmon-lab"

const howToRemove = "apply a file of `rules: []` with `skewmon rules apply --set " + ownSet + " FILE`"

// addRules gives a cluster the scenario's rule in a set of its own, which Close removes.
func (e *Engine) addRules(ctx context.Context, cluster *client.Client, warn func(error)) error {
	newest, err := cluster.Rules(ctx)
	if err != nil {
		return err
	}
	shared, err := rules.ParseSaved([]byte(newest.Source))
	if err != nil {
		return fmt.Errorf("reading the cluster's rules: %w", err)
	}
	if err := fits(e.scenario, shared); err != nil {
		return err
	}
	own := shared.Settings()
	own.Edges, own.Rules = e.scenario.Rules.Edges, []rules.Rule{e.scenario.Rules.Rules[0]}
	own.Rules[0].Name = ownSet
	// Of two labs that start at once, the version lets only one in.
	applied, err := cluster.ApplySet(ctx, own.Marshal(), client.Change{Set: ownSet, IfVersion: newest.Version})
	if !client.Final(err) { // one that was cut short may yet have been saved
		e.undo = append(e.undo, func() {
			if _, err := cluster.ApplySet(context.WithoutCancel(ctx), []byte("rules: []"), client.Change{Set: ownSet}); err != nil && warn != nil {
				warn(fmt.Errorf("the lab's rule may still be on the cluster; to remove it, %s: %w", howToRemove, err))
			}
		})
	}
	if err != nil {
		return fmt.Errorf("adding the lab's rule: %w", err)
	}
	ctxtime.Sleep(ctx, min(time.Until(time.Unix(0, int64(applied.Everywhere()))), patience))
	return ctx.Err()
}

// fits says why a scenario cannot run beside a cluster's rules. Their settings are the cluster's, and not the lab's to change.
func fits(s *scenario.Scenario, shared *rules.Set) error {
	switch {
	case slices.Contains(shared.Parts(), ownSet):
		return fmt.Errorf("the cluster already has the set of rules %q: another lab is running, or was killed. If none is running, %s", ownSet, howToRemove)
	case shared.Epsilon != s.Rules.Epsilon:
		return fmt.Errorf("the cluster's epsilon is %v and the scenario's is %v: give the scenario `clocks: {epsilon: %[1]v}`, with a `spread` within that", shared.Epsilon, s.Rules.Epsilon)
	case shared.MaxDrift < 2*s.Clocks.Drift:
		return fmt.Errorf("the cluster's max_drift is %g, so the scenario's clocks may have a `drift` of at most half that, and not %g", shared.MaxDrift, s.Clocks.Drift)
	}
	// The towers would raise that rule's alarms, and supersede any real processes of their names.
	for i := range shared.Rules {
		r := &shared.Rules[i]
		reads := r.Includes
		if r.Over == rules.Neighbours {
			members := map[string]bool{}
			for _, edge := range shared.GraphOf(r).Edges {
				members[edge[0]], members[edge[1]] = true, true
			}
			reads = func(name string) bool { return members[name] }
		}
		if tower := slices.IndexFunc(s.Graph.Names, reads); tower >= 0 {
			return fmt.Errorf("the cluster's rule %q, of the set %q, reads the process %q, which is also one of the lab's towers: "+
				"give the scenario a topology file with other names, or remove that rule", r.Name, r.Part(), s.Graph.Names[tower])
		}
	}
	return nil
}
