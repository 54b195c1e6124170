package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Code names a kind of error.
type Code string

// The codes.
const (
	CodeBadInput     Code = "bad_input"
	CodeTooOld       Code = "too_old"
	CodeUnauthorized Code = "unauthorized"
	CodeForbidden    Code = "forbidden"
	CodeNotFound     Code = "not_found"
	CodeBadMethod    Code = "bad_method"
	CodeIncomplete   Code = "incomplete"
	CodeSkipped      Code = "skipped_seq"
	CodeConflict     Code = "conflict"
	CodeSealed       Code = "sealed"
	CodeExpired      Code = "expired"
	CodeTooLarge     Code = "too_large"
	CodeWrongCluster Code = "wrong_cluster"
	CodeOverloaded   Code = "overloaded"
	CodeDiskFull     Code = "disk_full"
	CodeNoQuorum     Code = "no_quorum"
	CodeDelayed      Code = "delayed"
	CodeInternal     Code = "internal"
)

// HTTPStatus is the status that an error with this code is answered with.
func (c Code) HTTPStatus() int {
	switch c {
	case CodeBadInput, CodeTooOld:
		return http.StatusBadRequest
	case CodeUnauthorized:
		return http.StatusUnauthorized
	case CodeForbidden:
		return http.StatusForbidden
	case CodeNotFound:
		return http.StatusNotFound
	case CodeBadMethod:
		return http.StatusMethodNotAllowed
	case CodeIncomplete:
		return http.StatusRequestTimeout
	case CodeSkipped, CodeConflict, CodeSealed:
		return http.StatusConflict
	case CodeExpired:
		return http.StatusGone
	case CodeTooLarge:
		return http.StatusRequestEntityTooLarge
	case CodeWrongCluster:
		return http.StatusMisdirectedRequest
	case CodeOverloaded, CodeDiskFull:
		return http.StatusTooManyRequests
	case CodeNoQuorum, CodeDelayed:
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

// Temporary reports whether the same request may succeed later.
func (c Code) Temporary() bool {
	return c == CodeOverloaded || c == CodeDiskFull || c == CodeNoQuorum || c == CodeIncomplete
}

// Outcome says what became of the events of a failed request that lie at or
// after their process's NextSeq.
type Outcome string

// The outcomes.
const (
	// Refused events are not saved, and will not be unless they are sent again.
	Refused Outcome = "refused"
	// Unknown events may be saved, already or later.
	Unknown Outcome = "unknown"
)

// Error is the body of every answer but 200.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	// Line is the line of the request's body that is at fault, from 1.
	Line int `json:"line,omitempty"`
	// Outcome is set on errors from saving events. A backend that leaves it
	// empty means Unknown for CodeNoQuorum and CodeInternal, and otherwise Refused.
	Outcome Outcome `json:"outcome,omitempty"`
	// Processes gives the position of each process that the request named.
	// The server fills it in.
	Processes []Position `json:"processes,omitempty"`
	// Expired counts the request's events that are refused because those saved under their numbers
	// have expired. All its other events are then saved.
	Expired int `json:"expired,omitempty"`
	// At names the event at fault, from which the server works out Line.
	At EventID `json:"-"`
	// HeldFor is how long, at least, the newest incarnation of that event's process has been
	// running, in nanoseconds. The server works it out from Holder.
	HeldFor int64 `json:"held_for_ns,omitempty"`
	// TooOldBy is how much later than the event at fault an incarnation's first must be, in nanoseconds.
	TooOldBy int64 `json:"too_old_by_ns,omitempty"`
	// OverRate says that only the token's rate is in the way, so the request will pass in time.
	OverRate bool `json:"over_rate,omitempty"`
	// GivenUp says that that incarnation is sealed, and is not known to have ended by itself.
	GivenUp bool   `json:"given_up,omitempty"`
	Holder  Holder `json:"-"`
}

// Holder is an incarnation that stands in the way of another's first event.
type Holder struct {
	Incarnation uint64
	// Since is a time of the cluster by which it was running, or 0.
	Since int64
	// Closed says that it has ended by itself, or is forgotten.
	Closed bool
}

// EventID names one event.
type EventID struct {
	event.Stream
	Seq uint64
}

// Position is where a process's newest incarnation continues.
type Position struct {
	Process     string `json:"process"`
	Incarnation uint64 `json:"incarnation"`
	NextSeq     uint64 `json:"next_seq"`
	Sealed      bool   `json:"sealed,omitempty"`
}

// Errorf makes an error with a formatted message.
func Errorf(code Code, format string, args ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, args...)}
}

func (e *Error) Error() string {
	if e.Line > 0 {
		return fmt.Sprintf("line %d: %s", e.Line, e.Message)
	}
	return e.Message
}

// classify returns a copy of the *Error in err, or makes one.
func classify(err error) *Error {
	if e, ok := errors.AsType[*Error](err); ok {
		return new(*e)
	}
	if e, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return Errorf(CodeTooLarge, "the request is larger than %d bytes; send it in parts", e.Limit)
	}
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return Errorf(CodeNoQuorum, "the cluster did not answer in time")
	}
	return &Error{Code: CodeInternal, Message: err.Error()}
}

// WriteError answers with err as JSON, under the status of its code.
func WriteError(w http.ResponseWriter, err error) {
	e := classify(err)
	if e.Code.Temporary() {
		w.Header().Set("Retry-After", "1")
	}
	if e.Code == CodeUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeJSON(w, e.Code.HTTPStatus(), e)
}

// WriteJSON answers 200 with v as JSON.
func WriteJSON(w http.ResponseWriter, v any) { writeJSON(w, http.StatusOK, v) }

func writeJSON(w http.ResponseWriter, status int, v any) {
	body, err := json.Marshal(v)
	if err != nil {
		WriteError(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
	w.WriteHeader(status)
	_, _ = w.Write(append(body, '\n')) // It fails only if the client has gone.
}
