package verify

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
)

// growKind is the first fault of a run that has fewer founders than nodes, and is never drawn.
const growKind = "grow"

// grow adds all the nodes that were not founders. While the shards split and move, one node of the
// newest shard after another loses power, or its disk.
func (in *injection) grow() (string, error) {
	spares := in.addresses[in.members:]
	if len(spares) == 0 {
		return "", errors.New("the cluster has all its nodes")
	}
	for ; in.members < len(in.addresses); in.members++ {
		if err := in.revive(in.members); err != nil {
			return "", err
		}
	}
	random, struck := rand.New(rand.NewPCG(in.config.Seed, 7)), 0
	c := in.client(0)
	defer c.Close()
	var roster placement.Roster
	_, err := in.changeMembers("add", strings.Join(spares, ","), 0, func() error {
		for began := time.Now(); time.Since(began) < recoveryLimit && ctxtime.Sleep(in.ctx, time.Duration(random.IntN(400))*ms); {
			roster = placement.Roster{}
			if c.Call(in.ctx, http.MethodGet, clusterPath, nil, &roster) != nil {
				continue
			}
			if roster.Moving() == 0 {
				break
			}
			holders := roster.Addresses(roster.Shards[len(roster.Shards)-1].All())
			if err := in.strike(slices.Index(in.addresses, holders[random.IntN(len(holders))]), random); err != nil {
				return err
			}
			struck++
		}
		return nil
	})
	if err == nil && len(roster.Splits()) == 0 {
		err = errors.New("no shard split")
	}
	return fmt.Sprintf("%d nodes were added and shards split %d times, while %d nodes failed", len(spares), len(roster.Splits()), struck), err
}

// strike takes a node down for up to a second, and returns once it is ready again.
func (in *injection) strike(node int, random *rand.Rand) (err error) {
	if random.IntN(4) == 0 {
		_, err = in.erase(node)
	} else {
		_, err = in.cutPower(node)
	}
	ctxtime.Sleep(in.ctx, time.Duration(random.IntN(1000))*ms)
	if err = errors.Join(err, in.revive(node)); err == nil && !in.awaitNodes(in.ctx) {
		err = fmt.Errorf("node %d did not recover", node)
	}
	return err
}
