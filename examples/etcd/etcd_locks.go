package main

import (
	"context"
	"fmt"
)

// One of many locks is a key under locks/, which its holder has put there with its lease.

// freeLocks lists those of so many that nobody holds.
func (e etcd) freeLocks(ctx context.Context, all int) (free []string, err error) {
	entries, err := e.list(ctx, "locks")
	taken := map[string]bool{}
	for _, entry := range entries {
		taken[string(entry.Key)] = true
	}
	for i := range all {
		if name := fmt.Sprint("locks/job-", i); !taken[name] {
			free = append(free, name)
		}
	}
	return free, err
}

// takeLocks takes all of some locks, or none if another has one.
func (e etcd) takeLocks(ctx context.Context, names []string, lease string) (bool, error) {
	return e.transact(ctx, names, func(key []byte) (test, action fields) {
		return fields{"key": key, "target": "CREATE", "create_revision": 0}, fields{"request_put": fields{"key": key, "lease": lease}}
	})
}

// giveLocks returns errNotFound if their lease had run out.
func (e etcd) giveLocks(ctx context.Context, names []string, lease string) error {
	held, err := e.transact(ctx, names, func(key []byte) (test, action fields) {
		return fields{"key": key, "target": "LEASE", "lease": lease}, fields{"request_delete_range": fields{"key": key}}
	})
	if err == nil && !held {
		return errNotFound
	}
	return err
}

// transact acts on all the keys if each passes its test, and reports whether they did.
func (e etcd) transact(ctx context.Context, keys []string, each func(key []byte) (test, action fields)) (bool, error) {
	tests, actions := make([]fields, len(keys)), make([]fields, len(keys))
	for i, key := range keys {
		tests[i], actions[i] = each([]byte(key))
	}
	var reply struct{ Succeeded bool }
	err := e.call(ctx, "kv/txn", fields{"compare": tests, "success": actions}, &reply)
	return reply.Succeeded, err
}
