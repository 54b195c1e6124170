package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/cli/client"
	"github.com/skewmon/skewmon/internal/model/jsonl"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/towers"
	"github.com/skewmon/skewmon/sdk"
)

const (
	deadMemberKind = "dead-member"
	// The large group has membersPerTower members for each tower, up to mostMembers.
	membersPerTower = 20
	mostMembers     = 10_000
)

// groupFeed follows the violations and gaps of the large group. Its clear spans are too many to read.
type groupFeed struct {
	mu sync.Mutex
	// clashes has the predicates that were made to clash, and whether that has been reported.
	clashes map[string]bool
	// gaps has, for each dead member, its predicates that have had a gap.
	gaps map[string]map[string]bool
	// left has those whose pairs have all ended in one gap.
	left map[string]bool
}

func newGroupFeed() *groupFeed {
	return &groupFeed{clashes: map[string]bool{}, gaps: map[string]map[string]bool{}, left: map[string]bool{}}
}

func (g *groupFeed) locked(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
}

func (g *groupFeed) follow(ctx context.Context, c *client.Client, found *findings) {
	err := c.Verdicts(ctx, client.Query{Follow: true, Rules: []string{groupRule}, Patience: subscriberPatience}, func(line []byte) error {
		g.locked(func() { g.take(line, found) })
		return nil
	})
	if ctx.Err() == nil {
		found.broken(P4, "the large group's subscriber was turned away: %v", err)
	}
}

func (g *groupFeed) take(line []byte, found *findings) {
	v, _, err := jsonl.ParseVerdict(line)
	if err != nil {
		found.broken(P4, "unreadable verdict (%v): %s", err, line)
		return
	}
	key := predicateKey(v.Rule, v.Processes)
	if v.Status == verdict.Violated {
		found.checked(P2, 1)
		if _, planted := g.clashes[key]; !planted {
			found.broken(P2, "two members that never shared a key are reported: %s", line)
		}
		g.clashes[key] = true
	}
	for _, name := range v.Processes {
		if pairs := g.gaps[name]; pairs != nil && v.Reason == verdict.Gap {
			pairs[key] = true
			// A large group may say it once for all of a member's pairs.
			g.left[name] = g.left[name] || len(v.Processes) == 1 && v.Ended && strings.HasPrefix(v.Rule, groupRule+"/via/*/")
		}
	}
}

// group is a large group whose members each hold a key of their own. It lasts for one fault.
type group struct {
	names   []string
	members []*sdk.Process
}

// deadMember starts a large group, lets one member die, and retires it. Two others clash while it is silent, and two as it leaves.
func (in *injection) deadMember() (string, error) {
	connection, err := sdk.Dial(in.addresses, append(in.config.sdkCredentials(), sdk.WithHeartbeat(time.Second))...)
	if err != nil {
		return "", err
	}
	// The members' last events matter to no check.
	defer func() { _ = connection.Close() }()
	g, err := in.startGroup(connection)
	if err != nil {
		return "", err
	}
	living := len(g.members) - 1
	dead, gaps := g.names[living], map[string]bool{}
	in.groupFeed.locked(func() { in.groupFeed.gaps[dead] = gaps })
	defer in.groupFeed.locked(func() { delete(in.groupFeed.gaps, dead) })
	g.members[living].Abandon()
	in.hold()
	if err := in.clash(g, 0, 1); err != nil {
		return "", err
	}
	asked := towers.Now()
	if err := errors.Join(in.retire(dead), in.clash(g, 2, 3)); err != nil {
		return "", err
	}
	in.awaitInTime(asked, "a gap for each pair of "+dead, func() bool { return len(gaps) >= living || in.groupFeed.left[dead] })
	return fmt.Sprintf("%s died among %d members, and was retired", dead, len(g.members)), nil
}

func (in *injection) startGroup(connection *sdk.Client) (g group, _ error) {
	began := towers.Now()
	for i := range min(membersPerTower*in.config.Towers, mostMembers) {
		name := fmt.Sprintf("%s%d-%d", in.workload.memberPrefix, began, i)
		member, err := connection.Process(name)
		if err == nil {
			// No member of an earlier group has had this key.
			err = member.Set(sdk.String("key", name))
		}
		if err != nil {
			return g, err
		}
		g.names, g.members = append(g.names, name), append(g.members, member)
	}
	ctx, cancel := context.WithTimeout(in.ctx, recoveryLimit)
	defer cancel()
	for _, member := range g.members {
		if err := member.Flush(ctx); err != nil {
			return g, fmt.Errorf("starting the large group: %w", err)
		}
	}
	return g, nil
}

// clash gives member a the key of member b, and waits for that violation.
func (in *injection) clash(g group, a, b int) error {
	feed, key := in.groupFeed, predicateKey(groupRule, []string{g.names[a], g.names[b]})
	feed.locked(func() { feed.clashes[key] = false })
	if err := g.members[a].Set(sdk.String("key", g.names[b])); err != nil {
		return err
	}
	in.findings.checked(P3, 1)
	in.awaitInTime(towers.Now(), "the violation of "+key, func() bool { return feed.clashes[key] })
	return nil
}

func (in *injection) retire(name string) (err error) {
	c := in.client(in.Node)
	defer c.Close()
	request, _ := json.Marshal(map[string]string{"process": name}) // Strings always encode.
	waitFor(in.ctx, recoveryLimit, func() bool {
		err = c.Call(in.ctx, http.MethodPost, "/v1/retire", request, nil)
		return err == nil
	})
	return err
}

// awaitInTime requires that the group's feed gets what has been due since a true time, as soon as P3 says.
func (in *injection) awaitInTime(due int64, what string, arrived func() bool) {
	var done bool
	waitFor(in.ctx, recoveryLimit, func() bool {
		late := towers.Now()-promisedDelay > in.timeline.since(due).reachable(due, everyone)
		in.groupFeed.locked(func() { done = arrived() })
		return done || late
	})
	if !done && in.ctx.Err() == nil {
		in.findings.broken(P3, "%s was due at %s, and did not come in time", what, clock(due))
	}
}
