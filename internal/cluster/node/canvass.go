package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
)

// The roster on disk may be from a backup, and all its members may be too. They would then run as a
// whole cluster, and know nothing of the nodes and shards that came later. So a node runs no replica
// until a running member has confirmed its roster, or it has asked everyone who might have a newer one.

const (
	// canvassWait bounds one question.
	canvassWait = 2 * time.Second
	// supersededFile marks a folder that the cluster has gone on without.
	supersededFile = "superseded"
)

var errSuperseded = errors.New("the cluster has gone on from older backups, from before a split or a move that this folder knows of; " +
	"empty the folder and run `skewmon cluster add`, or restore all nodes again and start the newest first")

const askOpinion = transport.Method[*placement.Roster, opinion]("opinion")

// opinion is what one node says of another's roster.
type opinion struct {
	// Newer is its own, if that is.
	Newer *placement.Roster
	// Running says that it is a member, and runs its replicas.
	Running bool
	// Superseded says that the cluster saves events under a roster that excludes the asker's.
	Superseded bool
}

func (n *Node) tellOpinion(ctx context.Context, theirs *placement.Roster) (o opinion, _ error) {
	v := n.view.Load()
	if v.roster == nil {
		// Any answer lets the asker start, so a node that is still opening its folder must speak for that.
		if own := n.folder.opened; own != nil && own.Version > theirs.Version {
			o.Newer = own
		}
		return o, nil
	}
	o.Running = v.confirmed && v.id != 0 && v.aside == nil
	// A lone node is only one old disk, and its replicas give way to the others.
	if o.Running && len(v.roster.Members) > 1 && v.roster.Excludes(theirs) {
		ctx, cancel := context.WithTimeout(ctx, canvassWait/2)
		defer cancel()
		err := n.learnRoster(ctx)
		v = n.view.Load()
		o.Superseded = err == nil && v.roster.Excludes(theirs)
	}
	// One that has been replaced does not speak for the cluster, even if it has a quorum.
	if dismissed := v.dismissedBy(theirs); (!o.Superseded || dismissed) && len(v.roster.Members) > 1 && v.missed(theirs) {
		o.Running, o.Superseded = o.Running && !dismissed, n.rule(ctx, v, theirs) == refuse
		if o.Superseded {
			// The asker will stop, and may be the last witness against the others that have its roster.
			n.turnAway(ctx, v.lived(), theirs)
		}
	}
	if v.roster.Version > theirs.Version {
		o.Newer = v.roster
	}
	return o, nil
}

// canvass collects opinions.
type canvass struct {
	mu sync.Mutex
	// answered has each address that has been tried, and says whether it has ever answered.
	answered            map[string]bool
	running, superseded bool
	// twin is a node of another cluster, if this one was restored alone.
	twin string
}

// confirmRoster returns once the node runs its replicas, or must never, or ctx ends.
func (n *Node) confirmRoster(ctx context.Context) {
	asking, stop := context.WithCancel(ctx)
	defer stop()
	c, asked := &canvass{answered: map[string]bool{}}, []string{n.cfg.Address}
	for !n.view.Load().confirmed {
		listened := time.Since(n.began) >= transport.RedialsWithin(n.cfg.Address)
		for _, address := range slices.Concat(n.Nodes(), n.cfg.Peers, n.port.Callers()) {
			if !slices.Contains(asked, address) {
				asked = append(asked, address)
				n.tasks.Go(func() { n.keepAsking(asking, c, address) })
			}
		}
		if !ctxtime.Sleep(ctx, searchEvery/5) {
			return
		}
		c.mu.Lock()
		running, superseded, triedAll := c.running, c.superseded, len(c.answered) == len(asked)-1
		unknown, twin := n.unaccounted(c.answered), c.twin
		c.mu.Unlock()
		switch {
		case superseded:
			n.halt(supersededFile, errSuperseded)
			return
		case twin != "":
			n.obstruct(slog.LevelError, fmt.Sprintf("this node was restored as a cluster of one, and %s, which --peers lists, is of another; "+
				"restore all nodes again with the same --peers, or take it out of --peers", twin))
		case running || listened && triedAll && len(unknown) == 0:
			n.learn(news{confirmed: true})
		case listened && triedAll:
			n.obstruct(slog.LevelInfo, fmt.Sprintf("waiting to hear from %s, which --peers lists and the roster does not, "+
				"because this disk may be an old copy; `skewmon trust-disk` goes on regardless", strings.Join(unknown, ", ")))
		}
	}
	// Backups that are running apart must hear of a move before this node's replicas can lead theirs.
	n.announce()
}

func (n *Node) keepAsking(ctx context.Context, c *canvass, address string) {
	for again := true; again; again = ctxtime.Sleep(ctx, searchEvery) {
		roster := n.view.Load().roster
		attempt, cancel := context.WithTimeout(ctx, canvassWait)
		o, err := askOpinion.Call(attempt, n.calls, address, roster.Brief())
		cancel()
		if o.Newer != nil && !o.Superseded {
			n.learn(news{Roster: o.Newer})
		}
		c.mu.Lock()
		c.answered[address] = c.answered[address] || err == nil || errors.Is(err, transport.ErrRefused)
		// Nodes that were each restored alone may share their Alias, and no client could tell them apart.
		if errors.Is(err, transport.ErrRefused) && len(roster.Members) == 1 && roster.Alias != 0 && slices.Contains(n.cfg.Peers, address) {
			c.twin = address
		}
		c.running, c.superseded = c.running || o.Running, c.superseded || o.Superseded
		c.mu.Unlock()
	}
}

// unaccounted lists the silent peers that are no members, unless all may be ones that have left.
func (n *Node) unaccounted(answered map[string]bool) []string {
	roster := n.view.Load().roster
	silent := slices.DeleteFunc(slices.Clone(n.cfg.Peers), func(address string) bool {
		return address == n.cfg.Address || roster.ID(address) != 0 || answered[address]
	})
	if left := int(roster.LastID) - len(roster.Members); len(silent) <= left {
		return nil
	}
	return silent
}
