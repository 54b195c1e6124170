package keyring

import (
	"crypto/sha256"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/skewmon/skewmon/internal/model/grant"
)

// Ring is a node's copy of the list. The zero value is empty.
type Ring struct {
	grants atomic.Pointer[map[string]*grant.Grant]

	reading sync.Mutex
	digest  [sha256.Size]byte
	// began is when the last reading did, and failure is its result.
	began   time.Time
	failure error
}

// Grants goes by the tokens' hashes, and must not be changed.
func (r *Ring) Grants() map[string]*grant.Grant {
	if grants := r.grants.Load(); grants != nil {
		return *grants
	}
	return nil
}

// Terms lists what each token allows, by name.
func (r *Ring) Terms() []grant.Terms {
	terms := []grant.Terms{}
	for _, g := range r.Grants() {
		terms = append(terms, g.Terms)
	}
	slices.SortFunc(terms, func(a, b grant.Terms) int { return strings.Compare(a.Name, b.Name) })
	return terms
}

// Read takes the stored list from fetch, unless that has the digest of the last one.
// Callers share readings, so that wrong tokens cost the cluster little.
func (r *Ring) Read(fetch func(has [sha256.Size]byte) (stored []byte, same bool, _ error)) error {
	asked := time.Now()
	r.reading.Lock()
	defer r.reading.Unlock()
	if r.began.After(asked) {
		return r.failure
	}
	r.began = time.Now()
	stored, same, err := fetch(r.digest)
	if err == nil && !same {
		err = r.take(stored)
	}
	r.failure = err
	return err
}

func (r *Ring) take(stored []byte) error {
	tokens, err := parse(stored)
	if err != nil {
		return err
	}
	before, grants := r.Grants(), map[string]*grant.Grant{}
	for _, t := range tokens {
		if g := before[t.SHA256]; g != nil && reflect.DeepEqual(g.Terms, t.Terms) {
			grants[t.SHA256] = g
		} else {
			grants[t.SHA256] = grant.New(t.Terms)
		}
	}
	r.grants.Store(&grants)
	r.digest = sha256.Sum256(stored)
	for hash, g := range before {
		if grants[hash] != g {
			g.Revoke()
		}
	}
	return nil
}
