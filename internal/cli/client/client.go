// Package client calls a cluster's HTTP interface, and moves to another node
// when one fails. It stays with the cluster that it met first.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/skewmon/skewmon/internal/base/ctxtime"
	"github.com/skewmon/skewmon/internal/base/dialtime"
	"github.com/skewmon/skewmon/internal/base/newcomers"
	"github.com/skewmon/skewmon/internal/cluster/secure"
	"github.com/skewmon/skewmon/internal/model/clusterid"
	"github.com/skewmon/skewmon/internal/serve/api"
)

const (
	dialTimeout = 2 * time.Second
	// answerTimeout exceeds the time that a node waits for a quorum.
	answerTimeout = api.QuorumTimeout + 3*time.Second
	// healthTimeout is shorter, because health is wanted most when a node is frozen.
	healthTimeout = 3 * time.Second
	// slowestByte allows for a link of about 1 MB/s.
	slowestByte   = time.Microsecond
	firstPause    = 10 * time.Millisecond
	longestPause  = time.Second
	maxErrorBytes = 16 << 20
)

var (
	errNoNodes = errors.New("no node address was given")
	errSilent  = errors.New("the node went silent")
)

// Client is safe for concurrent use. A node's refusal is an *api.Error.
type Client struct {
	nodes   []string
	token   string
	http    *http.Client
	cluster *clusterid.Pin
	// joined is nil unless it follows the members.
	joined *newcomers.Set
	// memberScheme is that of the first of its nodes that a list of members had, or nil.
	memberScheme atomic.Pointer[string]
	// remote asks for compression over loopback too, where it gains nothing.
	remote bool
	// spreads is set by its first follower that may read the shards apart.
	spreads atomic.Bool
	// current indexes the node that is tried first.
	current atomic.Int64
	// Requests for frames go to the nodes by turns, which spreads their cost, until one has failed.
	turn       atomic.Uint32
	turnFailed atomic.Bool
}

// New returns a client of the nodes at the given HOST:PORT addresses or URLs,
// which it prefers in that order.
func New(addresses []string, credentials secure.Client) *Client {
	c := &Client{token: credentials.Token, cluster: new(clusterid.Pin), http: &http.Client{CheckRedirect: followSameRequest, Transport: &http.Transport{
		DialContext:         dialtime.Dialer(dialTimeout),
		TLSClientConfig:     credentials.TLS,
		TLSHandshakeTimeout: dialTimeout,
		IdleConnTimeout:     time.Minute,
		MaxIdleConnsPerHost: 16,
		DisableCompression:  true,
		ReadBufferSize:      64 << 10,
	}}}
	for _, address := range addresses {
		c.nodes = append(c.nodes, URL(address, credentials))
	}
	return c
}

// URL returns the base URL of a node. With credentials it is always https, so
// that a token never travels in the clear.
func URL(address string, credentials secure.Client) string {
	address = strings.TrimSuffix(strings.TrimSpace(address), "/")
	scheme, rest, found := strings.Cut(address, "://")
	if !found {
		scheme, rest = "http", address
	}
	if credentials.TLS != nil {
		scheme = "https"
	}
	return scheme + "://" + rest
}

// SetDialer replaces the way connections are opened. Call it before any request.
func (c *Client) SetDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.http.Transport.(*http.Transport).DialContext = dial
}

// ActRemote makes it behave as on another machine than the nodes'. Call it before any request.
func (c *Client) ActRemote() { c.remote = true }

// Close drops idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// ask makes one request of one node. It returns the body of a 200 answer, which
// must begin within the timeout.
func (c *Client) ask(ctx context.Context, node, method, path string, body []byte, timeout time.Duration) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	// This also covers sending the body, which a frozen node never finishes taking.
	ctx, alarm := dialtime.AfterFunc(ctx, timeout+time.Duration(len(body))*slowestByte, errSilent, cancel)
	defer alarm.Stop()
	answer, err := c.exchange(ctx, node, method, path, body)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	return answerBody{answer, cancel}, nil
}

// answerBody ends its request's context when it is closed.
type answerBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b answerBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

func (c *Client) exchange(ctx context.Context, node, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, node+path, bytes.NewReader(body))
	if err != nil {
		return nil, api.Errorf(api.CodeBadInput, "%q is not a node's address; write HOST:PORT", node)
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	if id := c.cluster.ID(); id != 0 {
		request.Header.Set(api.ClusterHeader, id.String())
	}
	if strings.HasPrefix(path, verdictsPath) {
		request.Header.Set(api.MovesHeader, "true")
	}
	if c.spreads.Load() && strings.HasPrefix(path, verdictsPath) {
		request.Header.Set(api.ShardsHeader, "true")
	}
	if c.remote || !secure.IsLoopback(request.URL.Host) {
		request.Header.Set("Accept-Encoding", api.Snappy)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from %s: %w", node, errors.Unwrap(err))
	}
	if err := c.meet(response); err != nil {
		response.Body.Close()
		return nil, strangerError{node, api.Errorf(api.CodeWrongCluster, "%v", err)}
	}
	// A status names its node itself, as an earlier release's must while that has no cluster.
	if response.StatusCode == http.StatusOK && (fromNode(response) || strings.HasPrefix(path, statusPath)) {
		if members := response.Header.Get(api.NodesHeader); members != "" {
			c.hear(strings.Split(members, ","), strings.HasPrefix(path, eventsPath))
		}
		return decompress(response), nil
	}
	defer response.Body.Close()
	return nil, failureOf(node, response, len(body))
}

func decompress(response *http.Response) io.ReadCloser {
	if response.Header.Get("Content-Encoding") != api.Snappy {
		return response.Body
	}
	const snappyBlock = 64 << 10
	return struct {
		io.Reader
		io.Closer
	}{s2.NewReader(response.Body, s2.ReaderMaxBlockSize(snappyBlock)), response.Body}
}

// Final reports whether err is a refusal that no node and no retry will change.
func Final(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && !refusal.Code.Temporary() && refusal.Code != api.CodeInternal
}

// Open asks each node in turn until one answers 200 or refuses for good, and
// returns the body of that answer. The path may carry a query.
func (c *Client) Open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	return c.open(ctx, method, path, body, answerTimeout)
}

func (c *Client) open(ctx context.Context, method, path string, body []byte, timeout time.Duration) (io.ReadCloser, error) {
	return c.inTurn(ctx, func(node string) (io.ReadCloser, error) { return c.ask(ctx, node, method, path, body, timeout) })
}

// inTurn is Open for a request that may change from one node to the next.
func (c *Client) inTurn(ctx context.Context, ask func(node string) (io.ReadCloser, error)) (io.ReadCloser, error) {
	nodes, failure := c.known(), errNoNodes
	tried, refused := make([]bool, len(nodes)), false
	others := strangers{nodes: len(nodes)}
	for range nodes {
		// Another request may have passed more nodes meanwhile.
		first := c.current.Load()
		index := int(first) % len(nodes)
		for tried[index] {
			index = (index + 1) % len(nodes)
		}
		tried[index] = true
		answer, err := ask(nodes[index])
		err = others.count(err)
		if err == nil || Final(err) {
			c.current.Store(int64(index))
			return answer, err
		}
		c.current.CompareAndSwap(first, int64((index+1)%len(nodes)))
		// A node's reason says more than another's silence.
		if _, isRefusal := errors.AsType[*api.Error](err); isRefusal || !refused && (isStranger(err) || !isStranger(failure)) {
			failure, refused = err, isRefusal
		}
		if ctx.Err() != nil {
			break
		}
	}
	return nil, failure
}

// Call is Open for an answer in JSON, which it decodes into result unless that is nil.
func (c *Client) Call(ctx context.Context, method, path string, body []byte, result any) error {
	return c.call(ctx, method, path, body, result, answerTimeout)
}

func (c *Client) call(ctx context.Context, method, path string, body []byte, result any, timeout time.Duration) error {
	answer, err := c.open(ctx, method, path, body, timeout)
	if err != nil {
		return err
	}
	return decode(answer, result)
}

// decode reads and closes an answer.
func decode(answer io.ReadCloser, result any) error {
	defer answer.Close()
	text, err := io.ReadAll(answer)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(text, result)
}

// Send saves a batch of events in JSON Lines, and returns how many it held. It
// resends until they are saved or refused for good; if ctx ends first, it
// returns the last failure.
func (c *Client) Send(ctx context.Context, events []byte) (int, error) {
	return c.save(ctx, func(node string) (io.ReadCloser, error) { return c.post(ctx, node, eventsPath, events) })
}

const eventsPath, statusPath, verdictsPath = "/v1/events", "/v1/status", "/v1/verdicts"

func (c *Client) post(ctx context.Context, node, path string, events []byte) (io.ReadCloser, error) {
	return c.ask(ctx, node, http.MethodPost, path, events, answerTimeout)
}

// save is Send for events that may change from one attempt to the next.
func (c *Client) save(ctx context.Context, post func(node string) (io.ReadCloser, error)) (int, error) {
	var last error
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		var saved api.Saved
		answer, err := c.inTurn(ctx, post)
		if err == nil {
			err = decode(answer, &saved)
		}
		if err == nil || Final(err) {
			return saved.Events, err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !ctxtime.Sleep(ctx, pause) {
			return 0, last
		}
	}
}

// Events returns a process's saved events as JSON Lines.
func (c *Client) Events(ctx context.Context, process string) (io.ReadCloser, error) {
	return c.Open(ctx, http.MethodGet, "/v1/events?process="+url.QueryEscape(process), nil)
}

// Ready returns nil if some node is ready.
func (c *Client) Ready(ctx context.Context) error {
	return c.call(ctx, http.MethodGet, "/readyz", nil, nil, healthTimeout)
}

// Status returns the cluster's status, with lists of at most limit entries. It
// prefers the word of a node that is ready, since any other's view may be old.
func (c *Client) Status(ctx context.Context, limit int) (api.Status, error) {
	ask := func(of *Client) (status api.Status, err error) {
		_, err = of.inTurn(ctx, func(node string) (_ io.ReadCloser, err error) {
			status, err = c.statusOf(ctx, node, limit)
			return http.NoBody, err
		})
		var members []string
		for _, node := range status.Nodes {
			members = append(members, node.Address)
		}
		c.hear(members, false)
		return status, err
	}
	status, err := ask(c)
	if err != nil || status.Ready {
		return status, err
	}
	nodes, answered := c.known(), int(c.current.Load())
	for index := answered + 1; index < answered+len(nodes); index++ {
		one := &Client{nodes: []string{nodes[index%len(nodes)]}, token: c.token, http: c.http, cluster: c.cluster}
		if other, err := ask(one); err == nil && other.Ready {
			c.current.Store(int64(index % len(nodes)))
			return other, nil
		}
	}
	return status, nil
}

func (c *Client) statusOf(ctx context.Context, node string, limit int) (api.Status, error) {
	answer, err := c.ask(ctx, node, http.MethodGet, statusPath+"?limit="+strconv.Itoa(limit), nil, healthTimeout)
	if err != nil {
		return api.Status{}, err
	}
	var text json.RawMessage
	var named struct{ Node *string }
	if decode(answer, &text) != nil || json.Unmarshal(text, &named) != nil || named.Node == nil {
		return api.Status{}, errNoNode(node, "200 OK")
	}
	var status api.Status
	err = json.Unmarshal(text, &status)
	return status, err
}
