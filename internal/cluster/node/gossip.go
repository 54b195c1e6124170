package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

const (
	// gossipEvery is how often a node asks one member for what is new.
	gossipEvery = 100 * time.Millisecond
	// newsWait leaves time for the largest rules.
	newsWait = 3 * time.Second
)

// versions are those that the asker has.
type versions struct{ Roster, Rules uint64 }

// news holds what is newer than the asker has.
type news struct {
	Roster *placement.Roster
	Rules  entry.Rules
	// Earlier and Formers come with Rules.
	Earlier []shard.Past
	Formers []shard.Former
	// parsed saves parsing the rules again, within one node.
	parsed *rules.Set
	// confirmed ends the node's own wait for a newer roster.
	confirmed bool
	// sure says that the roster follows from the node's own, and ruled also that it deletes nothing which the cluster lacks.
	sure, ruled bool
	// upheld says that the control shard has kept the roster against a rival.
	upheld bool
	// Behind says that the asker has the newer roster.
	Behind bool
	// Peers is set by a node that has no roster, and Doubt if it may yet have a cluster.
	Peers []string
	Doubt string
}

// newsQuery also asks for a roster of the same version, if that has another Digest.
type newsQuery struct {
	Roster, Rules uint64
	Digest        uint32
}

const askNews = transport.Method[newsQuery, news]("news")

func (n *Node) answerNews(ctx context.Context, q newsQuery) (news, error) {
	fresh, err := n.tellNews(ctx, versions{q.Roster, q.Rules})
	if v := n.view.Load(); v.rosterVersion() == q.Roster && v.digest != q.Digest {
		fresh.Roster = v.roster
	}
	return fresh, err
}

func (n *Node) tellNews(_ context.Context, has versions) (fresh news, _ error) {
	v := n.view.Load()
	if v.roster == nil {
		fresh.Peers, fresh.Doubt = n.cfg.Peers, n.doubt()
	} else if v.roster.Version > has.Roster {
		fresh.Roster = v.roster
	}
	fresh.Behind = v.roster != nil && v.roster.Version < has.Roster
	if v.rules.Version > has.Rules {
		fresh.Rules, fresh.Earlier, fresh.Formers = v.rules.Rules, v.rules.Earlier, v.rules.Formers
	}
	return fresh, nil
}

func (n *Node) fetchNews(ctx context.Context, address string) (news, error) {
	ctx, cancel := context.WithTimeout(ctx, newsWait)
	defer cancel()
	v := n.view.Load()
	q := newsQuery{v.rosterVersion(), v.rules.Version, v.digest}
	// The peer may have the same version without that mark, which shows something only if it has a shard.
	if r := v.roster; r != nil && r.Unstarted && r.Held(r.ID(address)) > 0 {
		q.Roster--
	}
	return askNews.Call(ctx, n.calls, address, q)
}

const tellRoster = transport.Method[*placement.Roster, none]("roster")

// announce sends the roster to every member, when verdicts would wait for gossip.
func (n *Node) announce() {
	v := n.view.Load()
	for _, p := range v.peers {
		n.tasks.Go(func() { n.sendRoster(p.address) })
	}
}

func (n *Node) sendRoster(address string) {
	ctx, cancel := context.WithTimeout(n.life, newsWait)
	defer cancel()
	_, _ = tellRoster.Call(ctx, n.calls, address, n.view.Load().roster) // Gossip makes up for a failure.
}

func (n *Node) hearRoster(_ context.Context, roster *placement.Roster) (none, error) {
	// One of the same version could only take away the mark of a restore, and its sender may have no shard. See fetchNews.
	if own := n.view.Load().roster; own == nil || roster == nil || !own.Unstarted || roster.Version != own.Version {
		n.learn(news{Roster: roster})
	}
	return false, nil
}

// gossip keeps up with the cluster's roster and rules until ctx ends.
func (n *Node) gossip(ctx context.Context) {
	for ctxtime.Sleep(ctx, gossipEvery) {
		var fresh news
		if address := n.pickPeer(); address != "" {
			var err error
			if fresh, err = n.fetchNews(ctx, address); err == nil {
				n.heard.Store(socktime.Now())
			}
			// A member that has been away may know none of those that it could ask.
			if fresh.Behind {
				n.sendRoster(address)
			}
		}
		n.learn(fresh)
	}
}

// pickPeer returns a member that is in touch. Failing that it tries the command
// line, since all the members that the node knew may have been replaced.
func (n *Node) pickPeer() string {
	var choices []string
	for _, p := range n.view.Load().peers {
		if p.link.State().Lively {
			choices = append(choices, p.address)
		}
	}
	if len(choices) == 0 {
		choices = slices.DeleteFunc(slices.Clone(n.cfg.Peers), func(address string) bool { return address == n.cfg.Address })
	}
	if len(choices) == 0 {
		return ""
	}
	return choices[rand.IntN(len(choices))]
}
