//go:build unix

package main

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"time"
)

// change says when a new version of the rules was sent, and from when it applies.
type change struct{ sent, from int64 }

// keepChanging rewords some rules every few seconds, without changing what they mean.
// So all that is asked of the other rules can be asked of them too.
func (f *fleet) keepChanging(ctx context.Context, c *cluster) {
	rng := random(2)
	for version := 1; ; version++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Duration(2000+rng.IntN(6000)) * time.Millisecond):
		}
		sent := now()
		from, err := f.reword(c, rng.IntN(3), version)
		if err != nil {
			count("changes of rules with no answer", 1)
			continue
		}
		count("changes of rules", 1)
		f.changes = append(f.changes, change{sent, from.UnixNano()})
	}
}

// reword sends a version of those rules that the nodes' release knows.
func (f *fleet) reword(c *cluster, node, version int) (from time.Time, err error) {
	c.changing.Lock()
	defer c.changing.Unlock()
	select {
	case <-c.modern:
		return putRules(c.addrs[node], f.rulesFile(version, true))
	default:
		return putRules(c.addrs[node], f.rulesFile(version, false))
	}
}

func putRules(addr string, file []byte) (from time.Time, err error) {
	req, _ := http.NewRequest(http.MethodPut, "http://"+addr+"/v1/rules", bytes.NewReader(file))
	resp, err := (&http.Client{Timeout: 10 * time.Second}).Do(req)
	if err != nil {
		return from, err
	}
	body, err := read(resp)
	if err != nil {
		return from, err
	}
	return parse[struct{ From time.Time }](body).From, nil
}

// checkChanges requires each change to apply after all that had been read when it was sent.
func (f *fleet) checkChanges(followed []*verdict) {
	for _, c := range f.changes {
		from := time.Unix(0, c.from)
		late := func(v *verdict) bool { return v.seen < c.sent && (v.From.After(from) || v.To.After(from)) }
		if i := slices.IndexFunc(followed, late); i >= 0 {
			fail("a change of rules applies to published time", from, followed[i])
		}
	}
}
