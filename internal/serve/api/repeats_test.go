package api

import (
	"context"
	"net/http"
	"testing"
)

func TestOnlyAPythonClientThatIgnoresExpiredIsToldToStartAgain(t *testing.T) {
	t.Parallel()
	python, curl := http.Header{ClockHeader: {"ticket"}}, http.Header{ClockHeader: {"ticket"}, "User-Agent": {"curl"}}
	for name, c := range map[string]struct {
		header http.Header
		stride uint64
		atLast Code
	}{
		"one that is stuck":    {python, 0, CodeSealed},
		"one that goes on":     {python, 100, CodeExpired},
		"another program":      {curl, 0, CodeExpired},
		"an unmeasured sender": {nil, 0, CodeExpired},
	} {
		var p repeats
		for try, want := uint64(0), CodeExpired; try <= stuckAfter; try++ {
			if try == stuckAfter {
				want = c.atLast
			}
			refusal := &Error{Code: CodeExpired, Outcome: Refused, Expired: 1, At: EventID{Seq: 2 + try*c.stride}, Processes: make([]Position, 1)}
			if got := p.divert(&http.Request{Header: c.header}, refusal).Code; got != want {
				t.Errorf("%s is told %q at try %d, want %q", name, got, try, want)
			}
		}
	}
}

func TestARefusalThatItsSenderCannotHearIsNoRepeat(t *testing.T) {
	t.Parallel()
	gone, hangUp := context.WithCancel(t.Context())
	hangUp()
	var p repeats
	r := &http.Request{Header: http.Header{ClockHeader: {"ticket"}}}
	refusal := func() *Error {
		return &Error{Code: CodeExpired, Outcome: Refused, Expired: 1, Processes: make([]Position, 1)}
	}
	for range 2 * stuckAfter {
		_ = p.divert(r.WithContext(gone), refusal())
	}
	if got := p.divert(r, refusal()).Code; got != CodeExpired {
		t.Errorf("the first answer that it hears is %q", got)
	}
}
