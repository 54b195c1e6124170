package alert

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// A receiver's progress is saved under its URL, but a secret may be in any part of that, and
// secrets change. So a new URL goes on from the last one of its kind and host that is no longer given.

// keysRemembered bounds the list of the keys that one kind and host has had.
const keysRemembered = 64

func (r *receiver) hostKey() string {
	return fmt.Sprintf("alert-host/%.16x", sha256.Sum256([]byte(r.name)))
}

// savedState returns the receiver's own, or else its predecessor's, and lists it for its successor.
// A predecessor leaves the list, so that if its URL comes back, it goes on from its successor in turn.
func (t *term) savedState(ctx context.Context) ([]byte, error) {
	var saved []byte
	saved, t.version = t.cluster.Get(t.to.key())
	list, version := t.cluster.Get(t.to.hostKey())
	keys := strings.Fields(string(list))
	if slices.Contains(keys, t.to.key()) {
		return saved, nil
	}
	for i, key := range slices.Backward(keys) {
		inherited, _ := t.cluster.Get(key)
		if len(inherited) == 0 || slices.ContainsFunc(t.receivers, func(r *receiver) bool { return r.key() == key }) {
			continue
		}
		if err := t.put(ctx, t.to.key(), inherited, t.version); err != nil {
			return nil, err
		}
		saved, t.version, keys = inherited, t.version+1, slices.Delete(keys, i, i+1)
		break
	}
	keys = append(keys[max(len(keys)+1-keysRemembered, 0):], t.to.key())
	return saved, t.put(ctx, t.to.hostKey(), []byte(strings.Join(keys, " ")), version)
}
