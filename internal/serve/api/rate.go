package api

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/skewmon/skewmon/internal/model/grant"
	"github.com/skewmon/skewmon/internal/model/jsonl"
)

// chargedBody is a request's, which its token pays for.
type chargedBody struct {
	io.Reader
	team       *grant.Grant
	read, paid int64
}

// admit returns the body of a request that its token's rate lets in.
func (s *server) admit(w http.ResponseWriter, r *http.Request, body io.Reader) (*chargedBody, error) {
	b := &chargedBody{Reader: body, team: grantOf(r), paid: max(r.ContentLength, 0)}
	// An empty one is how a client greets a node, before it names its process.
	if r.ContentLength == 0 {
		return b, nil
	}
	err := b.team.Take("", b.paid, time.Now)
	if err == nil {
		return b, nil
	}
	// Only the start is read, so that a flood stays cheap to refuse.
	const mostRead = 1 << 20
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(discardWait)) // Not every writer has deadlines.
	start, broken := io.ReadAll(io.LimitReader(body, mostRead))
	frames := s.ownFrames(r, start)
	if broken == nil && len(frames) > 0 && b.team.Take(frames[0].Process, b.paid, time.Now) == nil {
		_ = control.SetReadDeadline(time.Now().Add(uploadTimeout)) // As above.
		b.Reader = io.MultiReader(bytes.NewReader(start), body)
		return b, nil
	}
	for _, f := range frames {
		s.backend.HeldUp(f.Frame)
	}
	return nil, &Error{Code: CodeOverloaded, Outcome: Refused, Message: err.Error(), OverRate: true}
}

// ownFrames returns those of the start of a body that its token may send. Its faults are told once it is let in.
func (s *server) ownFrames(r *http.Request, start []byte) []jsonl.Frame {
	meter, err := newMeter(s.backend.Clock(), r)
	if err != nil {
		return nil
	}
	frames, _, _ := readFrames(bytes.NewReader(start), meter)
	return slices.DeleteFunc(frames, func(f jsonl.Frame) bool { return CheckSender(r, f.Process) != nil })
}

// Read charges for a body of unknown length as that arrives.
func (b *chargedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	b.read += int64(n)
	b.payFor(b.read)
	return n, err
}

// store charges for frames that take more room than their text, as those of a few events each do.
func (b *chargedBody) store(frames []jsonl.Frame) {
	if b.team == nil || len(frames) == 0 {
		return
	}
	cost := int64(grant.BatchCost)
	for i := range frames {
		cost += grant.CostOf(frames[i].Process, &frames[i].Frame)
	}
	b.payFor(cost)
}

func (b *chargedBody) payFor(bytes int64) {
	if bytes > b.paid {
		b.team.Owe(bytes-b.paid, time.Now())
		b.paid = bytes
	}
}
