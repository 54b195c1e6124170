package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/cluster/local"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

const clusterPath = "/v1/cluster"

// splitShards cuts the holders of one shard off from the other nodes. Each shard keeps a quorum, on one side or the other.
func (in *injection) splitShards() (string, error) {
	c := in.client(in.Node)
	defer c.Close()
	var roster placement.Roster
	if err := c.Call(in.ctx, http.MethodGet, clusterPath, nil, &roster); err != nil {
		return "", err
	}
	shard := in.Node % len(roster.Shards)
	holders := roster.Addresses(roster.Shards[shard].Holders)
	holds := func(node int) bool { return slices.Contains(holders, in.addresses[node]) }
	defer in.timeline.begin(unreachable, everyone)()
	return in.cut(fmt.Sprintf("between the holders of shard %d and the other nodes", shard), in.wires(func(from, to int) bool { return holds(from) != holds(to) }))
}

// moveShards drains a node and adds it again, empty.
func (in *injection) moveShards() (string, error) {
	return in.drainAndAdd(func(int) error { return nil })
}

// killWhileMoving also kills another node as each set of moves begins.
func (in *injection) killWhileMoving() (string, error) {
	effect, err := in.drainAndAdd(func(other int) error {
		err := in.down(other, (*local.Node).Kill)
		in.hold()
		return errors.Join(err, in.revive(other))
	})
	return effect + ", while other nodes were killed", err
}

func (in *injection) drainAndAdd(meanwhile func(other int) error) (string, error) {
	node := in.victim()
	left, err := in.changeMembers("drain", in.addresses[node], node+3, func() error { return meanwhile(node + 1) })
	if err != nil {
		return "", err
	}
	if err := errors.Join(in.node(node).Wipe(), in.revive(node)); err != nil {
		return "", err
	}
	joined, err := in.changeMembers("add", in.addresses[node], node+3, func() error { return meanwhile(node + 2) })
	if err == nil && left+joined == 0 {
		err = errors.New("no shard moved")
	}
	return fmt.Sprintf("%d shards moved off node %d, and %d moved when it was added again", left, node, joined), err
}

// changeMembers adds or drains nodes by way of another, and returns how many shards have moved for that.
func (in *injection) changeMembers(verb, address string, via int, meanwhile func() error) (moved int, err error) {
	c := in.client(via)
	defer c.Close()
	request, _ := json.Marshal(map[string]string{verb: address}) // Strings always encode.
	var roster placement.Roster
	ask := func(method string, body []byte) bool {
		roster = placement.Roster{}
		err = c.Call(in.ctx, method, clusterPath, body, &roster)
		listed := slices.ContainsFunc(roster.Members, func(m placement.Member) bool { return slices.Contains(strings.Split(address, ","), m.Address) })
		return err == nil && (method == http.MethodPost || listed == (verb == "add") && roster.Moving() == 0)
	}
	if !waitFor(in.ctx, confirmLimit, func() bool { return ask(http.MethodPost, request) }) {
		return 0, fmt.Errorf("the cluster would not %s %s: %w", verb, address, err)
	}
	moved = roster.Moving()
	if err := meanwhile(); err != nil {
		return 0, err
	}
	if !waitFor(in.ctx, recoveryLimit, func() bool { return ask(http.MethodGet, nil) }) {
		if in.ctx.Err() == nil {
			in.findings.broken(Alive, "%v after the request to %s %s, %d shards are still moving (%v)", recoveryLimit, verb, address, roster.Moving(), err)
		}
		return 0, errors.New("the moves did not finish")
	}
	return moved, nil
}
