package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"
)

// leaseSeconds is how long etcd waits for a silent holder.
const leaseSeconds = 3

var errNotFound = errors.New("etcd has no such lease")

// etcd is the URL of a server's JSON gateway. Byte slices go as base64, which
// is what encoding/json makes of them.
type etcd string

type fields = map[string]any

func (e etcd) call(ctx context.Context, path string, request fields, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, string(e)+"/v3/"+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch body, err = io.ReadAll(response.Body); {
	case err != nil:
		return err
	case response.StatusCode == http.StatusNotFound:
		return fmt.Errorf("%s: %w", path, errNotFound)
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("etcd's %s: %s: %q", path, response.Status, body)
	case reply == nil:
		return nil
	}
	return json.Unmarshal(body, reply)
}

// lease returns the ID of one that is renewed until ctx ends.
func (e etcd) lease(ctx context.Context) (string, error) {
	var lease struct{ ID string }
	if err := e.call(ctx, "lease/grant", fields{"TTL": leaseSeconds}, &lease); err != nil {
		return "", err
	}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(leaseSeconds * time.Second / 6) {
			_ = e.call(ctx, "lease/keepalive", fields{"ID": lease.ID}, nil) // Its next use reports a lease that is lost.
		}
	}()
	return lease.ID, nil
}

// lock waits for etcd's lock, under a lease of its own. unlock returns errNotFound if that had run out.
func (e etcd) lock(ctx context.Context, name string) (unlock func() error, err error) {
	lease, err := e.lease(ctx)
	if err != nil {
		return nil, err
	}
	unlock = func() error { return e.call(ctx, "kv/lease/revoke", fields{"ID": lease}, nil) }
	return unlock, e.call(ctx, "lock/lock", fields{"name": []byte(name), "lease": lease}, nil)
}

func (e etcd) put(ctx context.Context, folder, key string, value []byte) error {
	return e.call(ctx, "kv/put", fields{"key": []byte(folder + "/" + key), "value": value}, nil)
}

type entry struct{ Key, Value []byte }

func (e etcd) list(ctx context.Context, folder string) ([]entry, error) {
	var reply struct{ KVs []entry }
	// "0" is the character after "/".
	err := e.call(ctx, "kv/range", fields{"key": []byte(folder + "/"), "range_end": []byte(folder + "0")}, &reply)
	return reply.KVs, err
}
