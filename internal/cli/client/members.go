package client

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/dialtime"
	"github.com/skewmon/skewmon/internal/base/newcomers"
)

// hearEvery is how often an upload asks who the members are.
const hearEvery = time.Second

// FollowMembers lets it also ask the nodes that join the cluster, as saved events and
// statuses tell of them. Call it before any request.
func (c *Client) FollowMembers() { c.joined = new(newcomers.Set) }

// keepHearing posts no events now and then, which needs only a sender's token, and whose answer lists the members.
// It also finds a live node sooner than events can, which must allow for a wait for a quorum.
func (c *Client) keepHearing(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for ctxtime.Sleep(ctx, hearEvery) {
			_ = c.call(ctx, http.MethodPost, "/v1/events", nil, nil, healthTimeout) // The next events will meet the same fault.
		}
	})
	return func() {
		cancel()
		asking.Wait()
	}
}

// known returns the URLs of the nodes that it was given, and then of those that have joined.
func (c *Client) known() []string {
	if c.joined == nil {
		return c.nodes
	}
	joined := slices.DeleteFunc(c.joined.List(), func(node string) bool { return slices.Contains(c.nodes, node) })
	return slices.Concat(c.nodes, joined)
}

// Fill reads an answer of a known size, which any node can give and the member at an address gives most cheaply.
func (c *Client) Fill(ctx context.Context, address, path string, into []byte) error {
	fill := func(node string) (io.ReadCloser, error) {
		// This covers the body too, which a frozen node never finishes.
		ctx, cancel := dialtime.WithTimeoutCause(ctx, answerTimeout+time.Duration(len(into))*slowestByte, errSilent)
		defer cancel()
		answer, err := c.exchange(ctx, node, http.MethodGet, path, nil)
		if err != nil {
			return nil, err
		}
		defer answer.Close()
		_, err = io.ReadFull(answer, into)
		return http.NoBody, err
	}
	for _, node := range c.known() {
		if strings.HasSuffix(node, "://"+address) {
			_, err := fill(node)
			return err
		}
	}
	_, err := c.inTurn(ctx, fill)
	return err
}

// hear takes a list of the members' addresses. If no list has had one that it knows, it reaches
// them through a proxy, and their own addresses may be out of its reach.
// A sender takes up all members. Any other client may want the view of the nodes that it was given.
func (c *Client) hear(addresses []string, sends bool) {
	if c.joined == nil {
		return
	}
	for _, node := range c.nodes {
		if scheme, address, _ := strings.Cut(node, "://"); slices.Contains(addresses, address) {
			c.memberScheme.CompareAndSwap(nil, &scheme)
		}
	}
	if scheme := c.memberScheme.Load(); scheme != nil {
		members := make([]string, len(addresses))
		for i, address := range addresses {
			members[i] = *scheme + "://" + address
		}
		var given []string
		if sends {
			given = c.nodes
		}
		c.joined.Hear(members, given)
	}
}
