package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/base/knownbug"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/released"
)

// p1 holds back the history of a full shard, so the old judge seals it long before max_silence. It may return before the handover.
func TestAnEarlySealFromAfterTheLastOldCheckpointStaysInHistory(t *testing.T) {
	t.Parallel()
	for name, rule := range map[string]string{
		"pairs": "over: pairs, when: a.channel == b.channel",
		"all":   "over: all, when: p.channel > 0",
		"count": "over: all, at_least: 2, when: p.channel > 1",
	} {
		for _, release := range []string{released.Fifth, released.Sixth} {
			for _, returns := range []bool{true, false} {
				t.Run(fmt.Sprint(name, " from ", release, ", returns ", returns), func(t *testing.T) {
					t.Parallel()
					upgradeAfterEarlySeal(t, rule, release, returns)
				})
			}
		}
	}
}

func upgradeAfterEarlySeal(t *testing.T, rule, release string, returns bool) {
	fail := t.Errorf
	if release == released.Fifth && strings.Contains(rule, "at_least") {
		fail = knownbug.Open(t, "early-seal-loses-mark").Shows
	}
	s := newScript(t, "{epsilon: 100us, max_silence: 1h, rules: [{name: r, processes: [p*], "+rule+"}]}")
	s.disk, s.retain = 16<<10, time.Hour
	var seq uint64
	beat := func(beats int) {
		for range beats {
			for i := range int64(2) {
				seq++
				s.send("p0", seq, s.now+i*1e6, 2*min(seq%16/8, 1))
				s.send("p2", seq, s.now+i*1e6+5e5, 2)
			}
			s.tick()
			s.save()
		}
	}
	s.send("p1", 1, s.now+123, 1)
	checkpoint := len(s.acts)
	beat(150)
	if returns {
		s.sendAs(event.Stream{Process: "p1", Incarnation: 2}, 1, s.now, 1)
	}
	beat(3)
	killed := len(s.acts)
	beat(100)
	var all []verdict.Verdict
	note := func(v *verdict.Verdict) { all = append(all, *v.Clone()) }
	m := s.onRelease(t, release, checkpoint, killed, note)
	left := slices.IndexFunc(all, func(v verdict.Verdict) bool {
		return v.Ended && v.To > storyStart+1e9 && slices.Contains(v.Processes, "p1")
	})
	if left < 0 {
		t.Fatal("the old judge has not sealed p1")
	}
	s.disk = 0
	s.lead(m, killed, note)
	if got := m.Lapses("p1"); len(got) != 1 || got[0].Until != all[left].To {
		fail("p1 left at %d, and the heir has the lapses %v", all[left].To, got)
	}
	dates := map[int64]bool{}
	for _, v := range all {
		if violated(&v) && !v.Extends() && len(v.Cited()) == 2 && dates[v.From] {
			t.Fatalf("the violation of %v comes twice", time.Duration(v.From-storyStart))
		}
		dates[v.From] = dates[v.From] || violated(&v)
	}
}
