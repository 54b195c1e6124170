package node

import (
	"context"
	"crypto/sha256"
	"net/http"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/node/keyring"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Teams' tokens are kept, as hashes, under one key of the control shard's store. Every node follows that list, and
// goes by the last that it has read. Each meters what it takes and tells the others, so that a rate is the cluster's.

// TokensPath takes a GET of the list and a POST of a keyring.Token. A DELETE adds a slash and the name.
const TokensPath = "/v1/tokens"

const (
	tokensKey = "tokens"
	// A node reads the list every tokensEvery, and tells what was sent through it every spendingEvery.
	tokensEvery, spendingEvery = time.Second, 200 * time.Millisecond
)

type tokenList struct {
	// Same says that it has the asker's digest, and leaves Stored out.
	Same   bool
	Stored []byte
}

var (
	tokensCall      = shardCall[[sha256.Size]byte, tokenList]{"tokens", slowWait}
	changeTokenCall = shardCall[keyring.Change, none]{"change-token", api.QuorumTimeout}
)

// spending gives the bytes that a node has taken, by the tokens' hashes.
type spending struct {
	Bytes map[string]int64
	// Rules names the rule that stored most, if some of those bytes are verdicts.
	Rules map[string]string
	// At is the cluster's time, so that a node which wakes from a pause does not charge all that it missed at once.
	At int64
}

const tellSpending = transport.Method[spending, none]("spending")

func (h *held) tokens(ctx context.Context, has [sha256.Size]byte) (tokenList, error) {
	if err := h.catchUp(ctx); err != nil {
		return tokenList{}, err
	}
	stored, _ := h.Machine.Get(tokensKey)
	if sha256.Sum256(stored) == has {
		return tokenList{Same: true}, nil
	}
	return tokenList{Stored: stored}, nil
}

// readTokens learns of every change made before the call.
func (n *Node) readTokens() error {
	return n.keyring.Read(func(has [sha256.Size]byte) ([]byte, bool, error) {
		ctx, cancel := n.briefly(n.life, electionWait)
		defer cancel()
		list, err := tokensCall.insist(ctx, n, controlShard, has)
		return list.Stored, list.Same, err
	})
}

// grantOf returns nil for a token that is no team's. It fails if it cannot tell.
func (n *Node) grantOf(token string) (*grant.Grant, error) {
	if !secure.IsTeamToken(token) {
		return nil, nil //nolint:nilnil // Having none is no failure.
	}
	hash := secure.HashToken(token)
	if g := n.keyring.Grants()[hash]; g != nil {
		return g, nil
	}
	if err := n.readTokens(); err != nil {
		return nil, &api.Error{Code: api.CodeNoQuorum, Outcome: api.Refused, Message: "this node cannot check the token now, since shard 0 does not answer"}
	}
	return n.keyring.Grants()[hash], nil
}

// authorize implements ingest.Config.Authorize.
func (n *Node) authorize(token string) (g *grant.Grant, err error) {
	if n.cfg.Credentials.Allows(token, secure.Send) {
		return g, nil
	}
	if g, err = n.grantOf(token); err == nil && (g == nil || len(g.Processes) == 0) {
		err = &wire.RejectionError{Reason: "the token does not allow sending events, or has been removed"}
	}
	return g, err
}

func (n *Node) followTokens(ctx context.Context) {
	for n.cfg.Credentials != nil && ctxtime.Sleep(ctx, tokensEvery) {
		// Until it has some, the first to be shown has it read the list.
		if len(n.keyring.Grants()) > 0 {
			_ = n.readTokens() // The last list stands.
		}
	}
}

func (n *Node) shareSpending(ctx context.Context) {
	var meter verdictMeter
	for n.cfg.Credentials != nil && ctxtime.Sleep(ctx, spendingEvery) {
		spent := spending{Bytes: map[string]int64{}, Rules: n.chargeVerdicts(&meter), At: n.now()}
		for hash, g := range n.keyring.Grants() {
			if bytes := g.Share(); bytes > 0 {
				spent.Bytes[hash] = bytes
			}
		}
		for _, p := range n.view.Load().peers {
			if len(spent.Bytes) == 0 || !p.link.State().Up {
				continue
			}
			n.tasks.Go(func() {
				ctx, cancel := n.briefly(ctx, slowWait)
				defer cancel()
				_, _ = tellSpending.Call(ctx, n.calls, p.address, spent) // That node then lets a little more through.
			})
		}
	}
}

func (n *Node) hearSpending(_ context.Context, spent spending) (none, error) {
	// A leader must charge for verdicts, even if no team has ever asked it anything.
	if len(n.keyring.Grants()) == 0 {
		_ = n.readTokens() // The next to tell has it try again.
	}
	grants, at := n.keyring.Grants(), time.Now().Add(-time.Duration(max(n.now()-spent.At, 0)))
	for hash, bytes := range spent.Bytes {
		if g := grants[hash]; g != nil {
			g.Hear(bytes, at)
			g.Blame(spent.Rules[hash], at)
		}
	}
	return false, nil
}

// changeToken is safe to repeat.
func (h *held) changeToken(ctx context.Context, change keyring.Change) (none, error) {
	for {
		if err := h.Barrier(ctx); err != nil {
			return false, err
		}
		stored, version := h.Machine.Get(tokensKey)
		next, changed, err := change.Apply(stored)
		if !changed {
			return false, err
		}
		put := entry.Put{Key: tokensKey, IfVersion: version, Value: next}
		if won, err := h.commitControl(ctx, func(b *entry.Builder) { b.Put(put) }); won || err != nil {
			return false, err
		}
	}
}

func (n *Node) tokenRoutes() []api.Route {
	// Each request is answered with the list.
	listing := func(do func(context.Context, http.ResponseWriter, *http.Request) error) func(http.ResponseWriter, *http.Request) error {
		return func(w http.ResponseWriter, r *http.Request) error {
			if n.cfg.Credentials == nil {
				return api.Errorf(api.CodeBadInput, "the cluster runs without credentials, so a token would limit nobody; see `skewmon secure`")
			}
			ctx, cancel := context.WithTimeout(r.Context(), api.QuorumTimeout)
			defer cancel()
			if _, err := n.routable(ctx); err != nil {
				return err
			}
			if err := do(ctx, w, r); err != nil {
				return err
			}
			if err := n.readTokens(); err != nil {
				return err
			}
			api.WriteJSON(w, keyring.List{Tokens: n.keyring.Terms()})
			return nil
		}
	}
	return []api.Route{
		{Pattern: "GET " + TokensPath, Role: secure.Admin, Handle: listing(func(context.Context, http.ResponseWriter, *http.Request) error { return nil })},
		{Pattern: "POST " + TokensPath, Role: secure.Admin, Handle: listing(n.addToken)},
		{Pattern: "DELETE " + TokensPath + "/{name}", Role: secure.Admin, Handle: listing(func(ctx context.Context, _ http.ResponseWriter, r *http.Request) error {
			_, err := changeTokenCall.insist(ctx, n, controlShard, keyring.Change{Remove: r.PathValue("name")})
			return err
		})},
	}
}

func (n *Node) addToken(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	var t keyring.Token
	if err := readJSON(w, r, &t, `{"name":"radio","processes":["cell-*"],"set":"radio","rate":20000000,"sha256":"HEX"}`); err != nil {
		return err
	}
	if err := t.Normalize(); err != nil {
		return api.Errorf(api.CodeBadInput, "%v", err)
	}
	// An old node would refuse the token. If the cluster has any, it has no such node.
	if n.readTokens() != nil || len(n.keyring.Grants()) == 0 {
		if err := n.checkUpgraded(ctx, "tokens"); err != nil {
			return err
		}
	}
	_, err := changeTokenCall.insist(ctx, n, controlShard, keyring.Change{Add: &t})
	return err
}
