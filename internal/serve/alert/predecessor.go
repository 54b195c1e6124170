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
func (t *term) savedState(ctx context.Context) (saved []byte, err error) {
	t.succession.Lock()
	defer t.succession.Unlock()
	if err = t.inherit(ctx); err == nil {
		saved, t.version = t.cluster.Get(t.to.key())
	}
	return saved, err
}

// inherit serves all of a host's new URLs. Nothing tells which replaces which, so all get the same state.
func (t *term) inherit(ctx context.Context) error {
	list, version := t.cluster.Get(t.to.hostKey())
	keys := strings.Fields(string(list))
	if slices.Contains(keys, t.to.key()) {
		return nil
	}
	heirs := slices.DeleteFunc(slices.Clone(t.receivers), func(r *receiver) bool { return r.name != t.to.name || slices.Contains(keys, r.key()) })
	var states [][]byte
	for i, left := len(keys)-1, len(heirs); i >= 0 && left > 0; i-- {
		saved, _ := t.cluster.Get(keys[i])
		if len(saved) == 0 || slices.ContainsFunc(t.receivers, func(r *receiver) bool { return r.key() == keys[i] }) {
			continue
		}
		states, keys, left = append(states, saved), slices.Delete(keys, i, i+1), left-1
	}
	inherited, err := mergeStates(states)
	if err != nil {
		return err
	}
	for _, heir := range heirs {
		if _, own := t.cluster.Get(heir.key()); inherited != nil {
			if err := t.put(ctx, heir.key(), inherited, own); err != nil {
				return err
			}
		}
		keys = append(keys, heir.key())
	}
	keys = keys[max(len(keys)-keysRemembered, 0):]
	return t.put(ctx, t.to.hostKey(), []byte(strings.Join(keys, " ")), version)
}
