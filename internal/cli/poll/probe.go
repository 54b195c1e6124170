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

	"github.com/skewmon/skewmon/internal/base/dialtime"
)

const maxAnswerBytes = 4 << 20

var errTimedOut = errors.New("no answer")

// Probe asks a target for its state.
type Probe struct {
	// Transport is from NewTransport. It follows no redirect, which could give a leader's answer for its follower.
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
	ctx, cancel := dialtime.WithTimeout(ctx, p.Timeout)
	defer cancel()
	var seen signs
	a, err := p.fetch(seen.watch(ctx), url)
	switch {
	case err == nil:
	case seen.spoke.Load():
		return "", fmt.Errorf("the answer cannot be read: %w", cause(err))
	case errors.Is(context.Cause(ctx), dialtime.ErrLookup):
		return "", dialtime.ErrLookup
	case ctx.Err() != nil:
		return p.NoAnswer, fmt.Errorf("%w within %v", errTimedOut, p.Timeout)
	case seen.wantsCertificate.Load():
		return "", fmt.Errorf("it asked for a certificate, and may have refused it: %w", cause(err))
	case unanswered(err):
		return p.NoAnswer, fmt.Errorf("no answer: %w", cause(err))
	default:
		return "", cause(err)
	}
	if len(a.body) > maxAnswerBytes {
		return "", fmt.Errorf("the answer is over %d MiB", maxAnswerBytes>>20)
	}
	if state, err = p.State.evaluate(a); err != nil {
		return "", fmt.Errorf("status %d: %w", a.status, err)
	}
	return state, nil
}

// cause leaves out the connection's own port, with which each failure would be logged as news.
func cause(err error) error {
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		return failure.Err
	}
	return err
}

// fetch fails only if no status has come.
func (p *Probe) fetch(ctx context.Context, url string) (answer, error) {
	method := http.MethodGet
	if p.Body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(p.Body))
	if err != nil {
		return answer{}, err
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
		return answer{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes+1))
	return answer{response.StatusCode, body, cause(err)}, nil
}

// unanswered reports whether a failure is the target's, or its path's. A bad certificate, or a
// poller with no file left to open, says nothing of the target's state.
func unanswered(err error) bool {
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "write" {
		// An answer may have come before the reset, and lie unread.
		return false
	}
	causes := []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EHOSTUNREACH, syscall.ETIMEDOUT}
	name, isName := errors.AsType[*net.DNSError](err)
	return isName && name.IsNotFound || slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}
