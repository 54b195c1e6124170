package alert

import (
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

// expiredUnread is the reason of a loss of verdicts. That of lost time is the verdict's own.
const expiredUnread = "expired"

// noteLoss tells of violations that may never alert, whosever they were. Like any episode, that waits for the receiver.
func (t *tracker) noteLoss(reason, cursor string, since int64, now time.Time) {
	s := subject{Processes: []string{verdict.Anything}}
	e := t.losses.raise(s.appendKey(nil), s, since, false, now).episode
	e.Reason, e.Cursor = reason, cursor
}
