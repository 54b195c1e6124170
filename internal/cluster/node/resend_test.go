package node_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/await"
	"github.com/skewmon/skewmon/internal/cli/client"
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

func TestWhatCannotBeComparedIsRefusedAsExpired(t *testing.T) {
	t.Parallel()
	m := withExpiredRuns(t)
	m.stop()
	startAll([]*member{m})
	for lines, want := range map[string]api.Code{
		runEvent(2, 1, 1, 1) + runEvent(2, 2, 2, 2):   api.CodeExpired,
		runEvent(3, 1, 11, 1) + runEvent(3, 2, 12, 2): api.CodeExpired,
		runEvent(3, 2, 12, 9):                         api.CodeExpired,
		runEvent(3, 2, 1e6, 2):                        api.CodeExpired,
		runEvent(1, 1, 1, 1):                          api.CodeSealed,
		runEvent(2, 2, 2, 2) + runEvent(2, 3, 3, 3):   api.CodeSealed,
		runEvent(2, 1, 1, 9):                          api.CodeConflict,
		runEvent(3, 1, 10, 1):                         api.CodeConflict,
	} {
		e := refusal(t, m.settle(m.sending(lines)))
		if e.Code != want || e.Processes[0].NextSeq <= 1000 || want == api.CodeExpired && e.Expired != strings.Count(lines, "\n") {
			t.Errorf("%s gave %+v, want %s", lines, e, want)
		}
	}
}

func TestAFileIsSentOnFromItsExpiredStart(t *testing.T) {
	t.Parallel()
	m := withExpiredRuns(t)
	next := int(refusal(t, m.settle(m.sending(runEvent(3, 2, 12, 2)))).Processes[0].NextSeq)
	var file strings.Builder
	for seq := 1; seq < next-1; seq++ {
		file.WriteString(runEvent(3, seq, 10+seq, seq))
	}
	upload := func(end string) (saved, expired int, err error) {
		saved, err = m.Upload(t.Context(), strings.NewReader(file.String()+end), client.Upload{Timeout: time.Minute, Expired: &expired})
		return saved, expired, err
	}
	if _, _, err := upload(runEvent(3, next-1, 9+next, 0)); refusal(t, err).Code != api.CodeConflict {
		t.Errorf("other content after the expired events gave %v", err)
	}
	saved, expired, err := upload(runEvent(3, next-1, 9+next, next-1) + runEvent(3, next, 10+next, 0))
	if err != nil || expired < 5 || saved+expired != next {
		t.Errorf("of %d events, %d are saved and %d expired: %v", next, saved, expired, err)
	}
	if bytes, err := m.readEvents(fmt.Sprint("process=x&incarnation=3&seq=", next)); bytes == 0 || err != nil {
		t.Errorf("the new event is not saved: %v", err)
	}
}

func TestAnEventOfThePresentUnderAnExpiredSeqShowsASecondHolder(t *testing.T) {
	t.Parallel()
	m := withExpiredRuns(t)
	m.mustRefuse(runEvent(3, 2, 12, 2))
	if strings.Contains(m.log.String(), "two live processes") {
		t.Fatal("a resend was taken for a sign of life")
	}
	await.Until(t, "the other holder to be noticed", func() bool {
		m.mustRefuse((&plainSender{"x", 3, 1, 0}).next())
		return strings.Contains(m.log.String(), "two live processes")
	})
}
