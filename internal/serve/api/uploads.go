package api

import (
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/skewmon/skewmon/internal/model/grant"
)

const (
	// MaxBodyBytes is the largest request body.
	MaxBodyBytes = 32 << 20
	// uploadBudget bounds the bodies in progress. Each counts as at least leastUpload, for its buffers.
	uploadBudget = 8 * MaxBodyBytes
	leastUpload  = 128 << 10
	// teamBudget is the most of that which one team's token can hold.
	teamBudget = uploadBudget / 4
	// uploadTimeout is how long a body may take to arrive.
	uploadTimeout = time.Minute
)

// uploads counts the bytes of the bodies in progress.
type uploads struct {
	mu     sync.Mutex
	all    int64
	byTeam map[*grant.Grant]int64
}

// take fails if there is no room. It gives back a negative number. The team may be nil.
func (u *uploads) take(team *grant.Grant, bytes int64) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	held := u.byTeam[team] + bytes
	switch {
	case u.all+bytes > uploadBudget:
		return Errorf(CodeOverloaded, "this node is receiving too much at once")
	case team != nil && held > teamBudget:
		return Errorf(CodeOverloaded, "this node is receiving too much at once with the token %s", team.Name)
	case held == 0:
		delete(u.byTeam, team)
	default:
		u.byTeam[team] = held
	}
	u.all += bytes
	return nil
}

// upload gives use the request's body, within the limits on size. It is charged to
// the budget as it arrives, since a length that is only claimed takes no memory.
func (s *server) upload(w http.ResponseWriter, r *http.Request, use func(io.Reader) error) error {
	if r.ContentLength > MaxBodyBytes {
		return &http.MaxBytesError{Limit: MaxBodyBytes}
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return Errorf(CodeBadInput, "the body is encoded as %q; send it uncompressed", encoding)
	}
	body := &meteredBody{server: s, team: grantOf(r), body: http.MaxBytesReader(w, r.Body, MaxBodyBytes)}
	defer body.release()
	if err := body.charge(leastUpload); err != nil {
		return err
	}
	return use(body)
}

// meteredBody holds a share of the upload budget for the bytes read through it.
type meteredBody struct {
	*server
	team       *grant.Grant
	body       io.Reader
	read, held int64
}

func (b *meteredBody) charge(bytes int64) error {
	if err := b.uploads.take(b.team, bytes); err != nil {
		return err
	}
	b.held += bytes
	b.uploadBytes.Add(float64(bytes))
	return nil
}

func (b *meteredBody) release() { _ = b.charge(-b.held) } // There is always room for less.

func (b *meteredBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	if b.read += int64(n); b.read > b.held {
		if err := b.charge(b.read - b.held); err != nil {
			return 0, err
		}
	}
	return n, err
}
