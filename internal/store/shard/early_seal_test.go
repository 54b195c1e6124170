package shard

import (
	"testing"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// p1 holds back the history of a full shard, so the fifth release seals it long before max_silence. It returns before the handover.
func TestAnEarlySealFromAfterTheLastOldCheckpointStaysInHistory(t *testing.T) {
	t.Parallel()
	bug := knownbug.Open(t, "early-seal-loses-mark")
	s := newScript(t, "{epsilon: 100us, max_silence: 1h, rules: [{name: r, over: pairs, processes: [p*], when: a.channel == b.channel}]}")
	s.disk = 16 << 10
	var seq uint64
	beat := func(beats int) {
		for range beats {
			for i := range int64(4) {
				seq++
				s.send("p0", seq, s.now+i, 2*(seq%2))
			}
			s.tick()
			s.save()
		}
	}
	s.send("p1", 1, s.now, 1)
	checkpoint := len(s.acts)
	beat(100)
	s.sendAs(event.Stream{Process: "p1", Incarnation: 2}, 1, s.now, 1)
	beat(3)
	killed := len(s.acts)
	beat(3)
	ignore := func(*verdict.Verdict) {}
	old := s.onFifth(t, killed, killed, ignore).Lapses("p1")
	if len(old) != 1 {
		t.Fatalf("the old judge has the lapses %v", old)
	}
	m := s.onFifth(t, checkpoint, killed, ignore)
	s.lead(m, killed, ignore)
	if len(m.Lapses("p1")) == 0 {
		bug.Shows("the heir lacks the lapse %v", old[0])
	}
}
