package node

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/cluster/transport"
	"github.com/skewmon/skewmon/internal/ingest/wire"
	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/internal/serve/api"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// Teams' tokens are kept, as hashes, under one key of the control shard's store. Every node follows that list, and
// goes by the last that it has read. Each meters what it takes and tells the others, so that a rate is the cluster's.

// TokensPath takes a GET of the list and a POST of a Token. A DELETE adds a slash and the name.
const TokensPath = "/v1/tokens"

const (
	tokensKey = "tokens"
	maxTokens = 1000
	// A node reads the list every tokensEvery, and tells what was sent through it every spendingEvery.
	tokensEvery, spendingEvery = time.Second, 200 * time.Millisecond
)

// Token is a team's, as the cluster keeps it.
type Token struct {
	grant.Terms
	// SHA256 is that of the secret, in hex.
	SHA256 string `json:"sha256"`
}

// Tokens is the answer to a request about them: the list as it then is.
type Tokens struct {
	Tokens []grant.Terms `json:"tokens"`
}

// tokenChange adds one token or removes one.
type tokenChange struct {
	Add    *Token
	Remove string
}

type tokenList struct {
	// Same says that it has the asker's digest, and leaves Stored out.
	Same   bool
	Stored []byte
}

var (
	tokensCall      = shardCall[[sha256.Size]byte, tokenList]{"tokens", slowWait}
	changeTokenCall = shardCall[tokenChange, none]{"change-token", api.QuorumTimeout}
)

// spending gives the bytes that a node has taken, by the tokens' hashes.
type spending struct {
	Bytes map[string]int64
	// At is the cluster's time, so that a node which wakes from a pause does not charge all that it missed at once.
	At int64
}

const tellSpending = transport.Method[spending, none]("spending")

// keyring is the node's copy of the list.
type keyring struct {
	// grants goes by the hashes, and is never changed.
	grants atomic.Pointer[map[string]*grant.Grant]

	reading sync.Mutex
	digest  [sha256.Size]byte
	// began is when the last reading did, and failure is its result.
	began   time.Time
	failure error
}

func (k *keyring) all() map[string]*grant.Grant {
	if grants := k.grants.Load(); grants != nil {
		return *grants
	}
	return nil
}

func parseTokens(stored []byte) (tokens []Token, err error) {
	if len(stored) > 0 {
		err = json.Unmarshal(stored, &tokens)
	}
	return tokens, err
}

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

// readTokens learns of every change made before the call. Callers share readings, so that wrong tokens cost the cluster little.
func (n *Node) readTokens() error {
	k, asked := &n.keyring, time.Now()
	k.reading.Lock()
	defer k.reading.Unlock()
	if k.began.After(asked) {
		return k.failure
	}
	k.began = time.Now()
	ctx, cancel := n.briefly(n.life, electionWait)
	defer cancel()
	var list tokenList
	if list, k.failure = tokensCall.insist(ctx, n, controlShard, k.digest); k.failure == nil && !list.Same {
		k.failure = k.take(list.Stored)
	}
	return k.failure
}

func (k *keyring) take(stored []byte) error {
	tokens, err := parseTokens(stored)
	if err != nil {
		return err
	}
	before, grants := k.all(), map[string]*grant.Grant{}
	for _, t := range tokens {
		if g := before[t.SHA256]; g != nil && reflect.DeepEqual(g.Terms, t.Terms) {
			grants[t.SHA256] = g
		} else {
			grants[t.SHA256] = grant.New(t.Terms)
		}
	}
	k.grants.Store(&grants)
	k.digest = sha256.Sum256(stored)
	for hash, g := range before {
		if grants[hash] != g {
			g.Revoke()
		}
	}
	return nil
}

// grantOf returns nil for a token that is no team's. It fails if it cannot tell.
func (n *Node) grantOf(token string) (*grant.Grant, error) {
	if !secure.IsTeamToken(token) {
		return nil, nil //nolint:nilnil // Having none is no failure.
	}
	hash := secure.HashToken(token)
	if g := n.keyring.all()[hash]; g != nil {
		return g, nil
	}
	if err := n.readTokens(); err != nil {
		return nil, &api.Error{Code: api.CodeNoQuorum, Outcome: api.Refused, Message: "this node cannot check the token now, since shard 0 does not answer"}
	}
	return n.keyring.all()[hash], nil
}

// authorize implements ingest.Config.Authorize.
func (n *Node) authorize(token string) (g *grant.Grant, err error) {
	if n.cfg.Credentials.Allows(token, secure.Send) {
		return g, nil
	}
	if g, err = n.grantOf(token); err == nil && (g == nil || len(g.Processes) == 0) {
		err = &wire.RejectionError{Reason: "the token does not allow sending events"}
	}
	return g, err
}

func (n *Node) followTokens(ctx context.Context) {
	for n.cfg.Credentials != nil && ctxtime.Sleep(ctx, tokensEvery) {
		// Until it has some, the first to be shown has it read the list.
		if len(n.keyring.all()) > 0 {
			_ = n.readTokens() // The last list stands.
		}
	}
}

func (n *Node) shareSpending(ctx context.Context) {
	for n.cfg.Credentials != nil && ctxtime.Sleep(ctx, spendingEvery) {
		spent := spending{map[string]int64{}, n.now()}
		for hash, g := range n.keyring.all() {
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
	grants, at := n.keyring.all(), time.Now().Add(-time.Duration(max(n.now()-spent.At, 0)))
	for hash, bytes := range spent.Bytes {
		if g := grants[hash]; g != nil {
			g.Hear(bytes, at)
		}
	}
	return false, nil
}

// changeToken is safe to repeat.
func (h *held) changeToken(ctx context.Context, change tokenChange) (none, error) {
	for {
		if err := h.Barrier(ctx); err != nil {
			return false, err
		}
		stored, version := h.Machine.Get(tokensKey)
		tokens, err := parseTokens(stored)
		if err != nil {
			return false, err
		}
		next, err := change.applyTo(tokens)
		if err != nil || len(next) == len(tokens) {
			return false, err
		}
		put := entry.Put{Key: tokensKey, IfVersion: version}
		if put.Value, err = json.Marshal(next); err != nil {
			return false, err
		}
		if won, err := h.commitControl(ctx, func(b *entry.Builder) { b.Put(put) }); won || err != nil {
			return false, err
		}
	}
}

func (c tokenChange) applyTo(tokens []Token) ([]Token, error) {
	if c.Add == nil {
		return slices.DeleteFunc(slices.Clone(tokens), func(t Token) bool { return t.Name == c.Remove }), nil
	}
	for _, t := range tokens {
		if reflect.DeepEqual(t, *c.Add) {
			return tokens, nil
		}
		if t.Name == c.Add.Name || t.SHA256 == c.Add.SHA256 {
			return nil, api.Errorf(api.CodeConflict, "there is already the token %s; remove it first, or add another", t.Name)
		}
	}
	if len(tokens) >= maxTokens {
		return nil, api.Errorf(api.CodeBadInput, "a cluster may have %d tokens", maxTokens)
	}
	return append(tokens, *c.Add), nil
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
			api.WriteJSON(w, Tokens{n.keyring.terms()})
			return nil
		}
	}
	return []api.Route{
		{Pattern: "GET " + TokensPath, Role: secure.Admin, Handle: listing(func(context.Context, http.ResponseWriter, *http.Request) error { return nil })},
		{Pattern: "POST " + TokensPath, Role: secure.Admin, Handle: listing(n.addToken)},
		{Pattern: "DELETE " + TokensPath + "/{name}", Role: secure.Admin, Handle: listing(func(ctx context.Context, _ http.ResponseWriter, r *http.Request) error {
			_, err := changeTokenCall.insist(ctx, n, controlShard, tokenChange{Remove: r.PathValue("name")})
			return err
		})},
	}
}

func (k *keyring) terms() []grant.Terms {
	terms := []grant.Terms{}
	for _, g := range k.all() {
		terms = append(terms, g.Terms)
	}
	slices.SortFunc(terms, func(a, b grant.Terms) int { return strings.Compare(a.Name, b.Name) })
	return terms
}

func (n *Node) addToken(ctx context.Context, w http.ResponseWriter, r *http.Request) error {
	var t Token
	if err := readJSON(w, r, &t, `{"name":"radio","processes":["cell-*"],"set":"radio","rate":20000000,"sha256":"HEX"}`); err != nil {
		return err
	}
	err := t.Check()
	if hash, notHex := hex.DecodeString(t.SHA256); err == nil && (notHex != nil || len(hash) != sha256.Size) {
		err = errors.New("sha256 must be 64 hex digits")
	}
	if err != nil {
		return api.Errorf(api.CodeBadInput, "%v", err)
	}
	// An old node would refuse the token. If the cluster has any, it has no such node.
	if n.readTokens() != nil || len(n.keyring.all()) == 0 {
		if err := n.checkUpgraded(ctx, "tokens"); err != nil {
			return err
		}
	}
	if t.SHA256 = strings.ToLower(t.SHA256); len(t.Processes) == 0 {
		t.Processes = nil
	}
	_, err = changeTokenCall.insist(ctx, n, controlShard, tokenChange{Add: &t})
	return err
}
