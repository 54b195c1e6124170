package ferry

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/detect"
	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
)

func TestARelayIsCopiedOnlyIfQuestionsWillNotDo(t *testing.T) {
	relay := []event.Stamp{{Stream: event.Stream{Process: "c"}, Seq: 1}}
	for name, c := range map[string]struct {
		late, every        time.Duration
		unanswered, copies bool
	}{
		"a seldom need":         {every: 100 * time.Millisecond},
		"a frequent one":        {every: time.Millisecond, copies: true},
		"a pair that is behind": {late: time.Second, every: 100 * time.Millisecond, copies: true},
		"no answer":             {every: 100 * time.Millisecond, unanswered: true, copies: true},
	} {
		s, copies, asks := newQuestions(), false, 0
		for i := range 50 {
			var q track.Question
			if !c.unanswered {
				q.To.Seq = uint64(i)
			}
			ask, copied := s.sort(detect.Lack{Questions: []track.Question{q}, Late: c.late}, relay, time.Unix(0, 0).Add(time.Duration(i)*c.every))
			copies, asks = copies || len(copied) > 0, asks+len(ask)
		}
		if copies != c.copies || !copies && asks != 50 {
			t.Errorf("with %s, %d questions were asked, and the relay was copied: %v", name, asks, copies)
		}
	}
}
