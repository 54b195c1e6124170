package node_test

import (
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/serve/api"
)

// runEvent is an event of a process that no rule names, so many seconds after the origin.
func runEvent(incarnation, seq, second, channel int) string {
	return event("x", seq, second*1e6, fmt.Sprintf(`"incarnation":%d,"state":{"channel":%d}`, incarnation, channel))
}

// withExpiredRuns returns a node that has saved incarnation 2 of x and the start of 3, and keeps neither.
// Event N of the first is at second N, and of the second at second 10+N. Each has N for its channel.
func withExpiredRuns(t *testing.T) *member {
	t.Helper()
	return withExpired(t, runEvent(2, 1, 1, 1)+runEvent(2, 2, 2, 2))
}

// withExpired is the same with other events for incarnation 2.
func withExpired(t *testing.T, first string) *member {
	t.Helper()
	m := withShortHistory(t)
	m.send(first)
	m.expireWithRun3()
	return m
}

func withShortHistory(t *testing.T) *member {
	t.Helper()
	m := plan(t, 1, 1, "epsilon: 5ms\nrules: [{name: clash, over: pairs, processes: ['pod-*'], when: a.channel == b.channel}]")[0]
	m.config.Retain, m.config.Disk = 200*time.Millisecond, 1<<20
	return startAll([]*member{m})[0]
}

// expireWithRun3 sends incarnation 3 of x until its start has expired.
func (m *member) expireWithRun3() {
	seq := 1
	await.Until(m.t, "the events to expire", func() bool {
		var more []byte
		for end := seq + 1000; seq < end; seq++ {
			more = append(more, runEvent(3, seq, 10+seq, seq)...)
		}
		m.send(string(more))
		_, err := m.readEvents("process=x&incarnation=3&seq=5")
		e, refused := errors.AsType[*api.Error](err)
		return refused && e.Code == api.CodeExpired
	})
}

func (m *member) readEvents(query string) (bytes int64, _ error) {
	body, err := m.Open(m.t.Context(), "GET", "/v1/events?"+query, nil)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	return io.Copy(io.Discard, body)
}

func TestAResendOfExpiredEventsIsAcknowledgedUnlessItIsAnotherRuns(t *testing.T) {
	t.Parallel()
	m := withExpiredRuns(t)
	m.stop()
	startAll([]*member{m})
	for _, same := range []string{runEvent(2, 1, 1, 1) + runEvent(2, 2, 2, 2), runEvent(2, 2, 2, 2), runEvent(3, 1, 11, 1) + runEvent(3, 2, 12, 2)} {
		m.send(same)
	}
	for other, want := range map[string]api.Code{
		runEvent(1, 1, 1, 1):                        api.CodeSealed,
		runEvent(2, 2, 2, 2) + runEvent(2, 3, 3, 3): api.CodeSealed,
		runEvent(2, 1, 1, 9):                        api.CodeConflict,
		runEvent(3, 1, 10, 1):                       api.CodeConflict,
		runEvent(3, 2, 1e6, 2):                      api.CodeConflict,
	} {
		if err := m.settle(m.sending(other)); err == nil || refusal(t, err).Code != want {
			t.Errorf("%s gave %v, want %s", other, err, want)
		}
	}
}

func TestOtherContentInTheMidstOfExpiredEventsIsRefused(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "expired-resend-unread")
	m := withExpiredRuns(t)
	err := m.settle(m.sending(runEvent(3, 2, 12, 9)))
	if err == nil {
		bug.Shows("another state under an expired seq was acknowledged")
	}
	if refusal(t, err).Code != api.CodeConflict {
		t.Error(err)
	}
}

func TestExpiredEventsMayBeResentAfterTheirClockWasSetBack(t *testing.T) {
	t.Parallel()
	ahead := runEvent(2, 1, 1e6, 1) + runEvent(2, 2, 1e6+1, 2)
	m := withExpired(t, ahead)
	m.stop()
	startAll([]*member{m})
	m.send(ahead)
}
