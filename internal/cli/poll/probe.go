package poll

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"
)

const maxAnswerBytes = 4 << 20

var errTimedOut = errors.New("no answer")

// Probe asks a target for its state.
type Probe struct {
	// Transport follows no redirect, which could give a leader's answer for its follower.
	Transport http.RoundTripper
	Header    http.Header
	// Body makes the request a POST, unless it is empty.
	Body    string
	Timeout time.Duration
	State   *Expression
	// NoAnswer is the state of a target that gives none, as JSON. If it is empty, that is unknown.
	NoAnswer string
}

// ask returns a state, or none, and why it is not one that an answer gave.
func (p *Probe) ask(ctx context.Context, url string) (state string, err error) {
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	status, body, err := p.fetch(ctx, url)
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		// Its text has the connection's own port, so each failure would be logged as news.
		err = failure.Err
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return p.NoAnswer, fmt.Errorf("%w within %v", errTimedOut, p.Timeout)
	case unanswered(err):
		return p.NoAnswer, fmt.Errorf("no answer: %w", err)
	case err != nil:
		return "", err
	case len(body) > maxAnswerBytes:
		return "", fmt.Errorf("the answer is over %d MiB", maxAnswerBytes>>20)
	}
	if state, err = p.State.evaluate(status, body); err != nil {
		return "", fmt.Errorf("status %d: %w", status, err)
	}
	return state, nil
}

func (p *Probe) fetch(ctx context.Context, url string) (status int, body []byte, err error) {
	method := http.MethodGet
	if p.Body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(p.Body))
	if err != nil {
		return 0, nil, err
	}
	request.Header = http.Header{"Accept": {"application/json"}, "Content-Type": {"application/json"}, "Cache-Control": {"no-cache"}}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	maps.Copy(request.Header, p.Header)
	request.Host = p.Header.Get("Host")
	response, err := p.Transport.RoundTrip(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes+1))
	return response.StatusCode, body, err
}

// unanswered reports whether a failure is the target's, or its path's. A bad certificate, or a
// poller with no file left to open, says nothing of the target's state.
func unanswered(err error) bool {
	causes := []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, syscall.EHOSTUNREACH, syscall.ETIMEDOUT}
	name, isName := errors.AsType[*net.DNSError](err)
	return isName && name.IsNotFound || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
