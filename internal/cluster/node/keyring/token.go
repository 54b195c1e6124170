// Package keyring has the list of teams' tokens: its stored form, its changes, and a node's copy.
package keyring

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const maxTokens = 1000

// Token is a team's, as the cluster keeps it.
type Token struct {
	grant.Terms
	// SHA256 is that of the secret, in hex.
	SHA256 string `json:"sha256"`
}

// Normalize checks a token, and spells it so that adding it again is seen to be a repeat.
func (t *Token) Normalize() error {
	if err := t.Check(); err != nil {
		return err
	}
	if hash, err := hex.DecodeString(t.SHA256); err != nil || len(hash) != sha256.Size {
		return errors.New("sha256 must be 64 hex digits")
	}
	if t.SHA256 = strings.ToLower(t.SHA256); len(t.Processes) == 0 {
		t.Processes = nil
	}
	return nil
}

// List is the answer to a request about tokens.
type List struct {
	Tokens []grant.Terms `json:"tokens"`
}

func parse(stored []byte) (tokens []Token, err error) {
	if len(stored) > 0 {
		err = json.Unmarshal(stored, &tokens)
	}
	return tokens, err
}

// Change adds one token or removes one. It is safe to repeat.
type Change struct {
	Add    *Token
	Remove string
}

// Apply returns the next stored list, if that differs.
func (c Change) Apply(stored []byte) (next []byte, changed bool, _ error) {
	tokens, err := parse(stored)
	if err != nil {
		return nil, false, err
	}
	after, err := c.applyTo(tokens)
	if err != nil || len(after) == len(tokens) {
		return nil, false, err
	}
	next, err = json.Marshal(after)
	return next, err == nil, err
}

func (c Change) applyTo(tokens []Token) ([]Token, error) {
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
