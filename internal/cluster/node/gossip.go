package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/workerpool"
	"github.com/skewmon/skewmon/internal/clock/socktime"
	"github.com/skewmon/skewmon/internal/cluster/placement"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/store/shard"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
	"github.com/skewmon/skewmon/internal/store/vfs"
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
	// Earlier comes with Rules.
	Earlier []shard.Past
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
		fresh.Rules, fresh.Earlier = v.rules.Rules, v.rules.Earlier
	}
	return fresh, nil
}

func (n *Node) fetchNews(ctx context.Context, address string) (news, error) {
	ctx, cancel := context.WithTimeout(ctx, newsWait)
	defer cancel()
	v := n.view.Load()
	return askNews.Call(ctx, n.calls, address, versions{v.rosterVersion(), v.rules.Version})
}

const tellRoster = transport.Method[*placement.Roster, none]("roster")

// announce sends the roster to every member, when verdicts would wait for gossip.
func (n *Node) announce() {
	v := n.view.Load()
	for _, p := range v.peers {
		n.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(n.life, newsWait)
			defer cancel()
			_, _ = tellRoster.Call(ctx, n.calls, p.address, v.roster) // Gossip makes up for a failure.
		})
	}
}

func (n *Node) hearRoster(_ context.Context, roster *placement.Roster) (none, error) {
	n.learn(news{Roster: roster})
	return false, nil
}

// join returns once the node has a roster, or ctx ends.
func (n *Node) join(ctx context.Context) error {
	for n.view.Load().roster == nil {
		switch problems := n.search(ctx); {
		case n.view.Load().roster != nil:
			continue
		case problems != "":
			n.obstruct(slog.LevelInfo, "waiting to find the cluster, or for all its first members: "+problems)
		case n.cfg.Peers[0] != n.cfg.Address:
			n.obstruct(slog.LevelInfo, "waiting for "+n.cfg.Peers[0]+" to found the cluster")
		default:
			return n.found()
		}
		if !ctxtime.Sleep(ctx, searchEvery) {
			return nil
		}
	}
	if shards := len(n.view.Load().held); n.cfg.Shards != 0 && n.cfg.Shards != shards {
		n.cfg.Log.Warn("--shards applies only to a new cluster", "shards", shards)
	}
	return nil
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

// search takes the roster from any peer that has one. Otherwise it lists the
// peers that did not say that they have none: only if there are no such peers may
// a cluster be founded.
func (n *Node) search(ctx context.Context) string {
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
	return strings.Join(slices.DeleteFunc(problems, func(problem string) bool { return problem == "" }), "; ")
}

func (n *Node) found() error {
	seed := n.view.Load().seed
	if seed == nil {
		return errors.New("this node is to found a new cluster, and for that it needs --rules")
	}
	shards := cmp.Or(n.cfg.Shards, placement.DefaultShards(len(n.cfg.Peers), workerpool.Cores(), seed))
	if err := checkFits(firstRules(seed, shards)); err != nil {
		return err
	}
	roster := placement.Found(rand.Uint64()|1, n.cfg.Peers, shards)
	roster.Fixed = n.cfg.Shards != 0
	n.arranging.Lock()
	err := n.storeRoster(roster)
	n.arranging.Unlock()
	if err != nil {
		return fmt.Errorf("cannot found the cluster: %w", err)
	}
	n.learn(news{Roster: roster})
	return nil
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

// HasJoined reports whether a folder is that of a node that has been in a cluster.
func HasJoined(dir string) bool {
	_, err := vfs.ReadFile(vfs.OS{}, path.Join(dir, rosterFile))
	return err == nil
}
