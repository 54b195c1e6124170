package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/arrival"
	"github.com/skewmon/skewmon/internal/placement"
	"github.com/skewmon/skewmon/internal/rules"
	"github.com/skewmon/skewmon/internal/shard/entry"
	"github.com/skewmon/skewmon/internal/transport"
	"github.com/skewmon/skewmon/internal/vfs"
)

const (
	// searchEvery is how often a node without a roster asks its peers for one,
	// and gossipEvery how often any other asks one member for what is new.
	searchEvery = 25 * time.Millisecond
	gossipEvery = 100 * time.Millisecond
	// newsWait leaves time for the largest rules.
	newsWait = 3 * time.Second
	// rosterFile holds the node's own address on a line, and then the roster.
	rosterFile = "roster"
)

// versions are those that the asker has.
type versions struct{ Roster, Rules uint64 }

// news holds what is newer than the asker has.
type news struct {
	Roster *placement.Roster
	Rules  entry.Rules
	// parsed saves parsing the rules again, within one node.
	parsed *rules.Set
	// Peers is set by a node that has no roster.
	Peers []string
}

const askNews = transport.Method[versions, news]("news")

func (n *Node) tellNews(_ context.Context, has versions) (fresh news, _ error) {
	v := n.view.Load()
	if v.roster == nil {
		fresh.Peers = n.cfg.Peers
	} else if v.roster.Version > has.Roster {
		fresh.Roster = v.roster
	}
	if v.rules.Version > has.Rules {
		fresh.Rules = v.rules.Rules
	}
	return fresh, nil
}

func (n *Node) fetchNews(ctx context.Context, address string) (news, error) {
	ctx, cancel := context.WithTimeout(ctx, newsWait)
	defer cancel()
	v := n.view.Load()
	return askNews.Call(ctx, n.calls, address, versions{v.rosterVersion(), v.rules.Version})
}

// gossip finds the cluster, and then keeps up with its roster and rules.
func (n *Node) gossip(ctx context.Context) {
	for n.view.Load().roster == nil {
		if err := n.search(ctx); err != nil && ctx.Err() == nil {
			n.obstruct(err.Error())
		}
		if !pause(ctx, searchEvery) {
			return
		}
	}
	if shards := len(n.view.Load().roster.Shards); n.cfg.Shards != 0 && n.cfg.Shards != shards {
		n.cfg.Log.Warn("--shards applies only to a new cluster", "shards", shards)
	}
	for pause(ctx, gossipEvery) {
		var fresh news
		if address := n.pickPeer(); address != "" {
			var err error
			if fresh, err = n.fetchNews(ctx, address); err == nil {
				n.heard.Store(arrival.Now())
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
		if p.link.State().Up {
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

// search takes the roster from any peer that has one. Only when every peer says
// that it has none does the first of them found a cluster.
func (n *Node) search(ctx context.Context) error {
	peers := n.cfg.Peers
	asking, stop := context.WithCancel(ctx)
	defer stop()
	problems := inParallel(len(peers), func(i int) string {
		switch fresh, err := n.fetchNews(asking, peers[i]); {
		case errors.Is(err, transport.ErrRefused):
			return err.Error()
		case err != nil:
			return peers[i] + " does not answer"
		case fresh.Roster != nil:
			n.learn(fresh)
			stop()
		case !slices.Equal(fresh.Peers, peers):
			return peers[i] + " was given other peers"
		}
		return ""
	})
	problems = slices.DeleteFunc(problems, func(problem string) bool { return problem == "" })
	switch {
	case n.view.Load().roster != nil:
		return nil
	case len(problems) > 0:
		return fmt.Errorf("waiting to find the cluster, or for all its first members: %s", strings.Join(problems, "; "))
	case peers[0] != n.cfg.Address:
		return fmt.Errorf("waiting for %s to found the cluster, for which it needs --rules", peers[0])
	case n.cfg.Rules == nil:
		return errors.New("a new cluster needs --rules")
	}
	return n.found()
}

func (n *Node) found() error {
	shards := cmp.Or(n.cfg.Shards, placement.DefaultShards(len(n.cfg.Peers), runtime.GOMAXPROCS(0), countProcesses(n.cfg.Rules)))
	roster := placement.Found(rand.Uint64()|1, n.cfg.Peers, shards)
	n.arranging.Lock()
	err := n.storeRoster(roster)
	n.arranging.Unlock()
	if err != nil {
		return fmt.Errorf("cannot found the cluster: %w", err)
	}
	n.learn(news{Roster: roster})
	return nil
}

func countProcesses(set *rules.Set) int {
	named := map[string]bool{}
	for _, edge := range set.Edges {
		named[edge[0]], named[edge[1]] = true, true
	}
	for _, rule := range set.Rules {
		for _, process := range rule.Processes {
			named[process] = true
		}
	}
	return len(named)
}

func (n *Node) storeRoster(roster *placement.Roster) error {
	if roster.Version == n.stored {
		return nil
	}
	err := vfs.WriteFile(n.cfg.FS, path.Join(n.cfg.Dir, rosterFile), vfs.Seal(append([]byte(n.cfg.Address+"\n"), roster.Marshal()...)))
	if err == nil {
		n.stored = roster.Version
	}
	return err
}

// loadRoster returns the stored roster. If there is none, or it is damaged, the
// node asks its peers as a new one does.
func loadRoster(cfg *Config) (roster *placement.Roster, err error) {
	data, err := vfs.ReadSealed(cfg.FS, path.Join(cfg.Dir, rosterFile))
	switch owner, stored, _ := bytes.Cut(data, []byte("\n")); {
	case errors.Is(err, fs.ErrNotExist):
		err = nil
	case errors.Is(err, vfs.ErrDamaged):
		cfg.Log.Warn("the stored roster is damaged, so the peers will be asked for it")
		err = nil
	case err == nil && string(owner) != cfg.Address:
		err = fmt.Errorf("%s is the data of node %s, not of %s; to change a node's address, start it on an empty folder and run `skewmon cluster replace`",
			cfg.Dir, owner, cfg.Address)
	case err == nil:
		roster, err = placement.ParseRoster(stored)
	}
	return roster, err
}
