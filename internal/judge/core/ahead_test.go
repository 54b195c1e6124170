package core_test

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/core"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
)

// joinsLostTime has the labels of a and b run ahead of the cluster's time, which is 1 s when their history expires.
// So c is not refused. It joins at 2.2 s, and takes the channel that a has held from 3 to 3.5 s.
func joinsLostTime(t *testing.T, terms string, restores bool) (told []string) {
	s := coretest.NewStory(t, "epsilon: 5ms\nrules: [{name: r, over: pairs, processes: ['*'], "+terms+"}]")
	run := func(from int64, channels map[string]map[int64]int64, processes ...string) {
		for at := from; at <= 12_000; at += 100 {
			for _, process := range processes {
				s.Save(coretest.FrameOf(s.Draft(process, at, channels[process][at])))
			}
			s.Tick(100 * time.Millisecond)
		}
	}
	run(0, map[string]map[int64]int64{"a": {0: 1, 3000: 7, 3500: 1}, "b": {0: 2}}, "a", "b")
	for stream, seq := range s.Needed() {
		s.Archive.Drop(stream, seq, coretest.T0+5000*coretest.Ms)
	}
	if _, err := s.Judge.Expire(core.Expiry{Gone: s.Archive.Gone, Present: coretest.T0 + 1000*coretest.Ms}); err != nil {
		t.Fatal(err)
	}
	if restores {
		s.Restore()
	}
	run(2200, map[string]map[int64]int64{"c": {2200: 3, 3100: 7, 3400: 3}}, "c")
	const clash = coretest.T0 + 3200*coretest.Ms
	var reasons []verdict.Reason
	for _, v := range s.Finish() {
		if told = append(told, coretest.Spell(v)); slices.Equal(v.Processes, []string{"a", "c"}) && v.From <= clash && clash < v.To {
			reasons = append(reasons, v.Reason)
		}
	}
	if !slices.Equal(reasons, []verdict.Reason{verdict.Gap}) {
		t.Errorf("%s, restored %v: the spans over the clash have the reasons %q", terms, restores, reasons)
	}
	return told
}

func TestANewcomerMeetsAGapWhereHistoryAheadOfThePresentHasExpired(t *testing.T) {
	t.Parallel()
	for _, terms := range []string{"when: a.ch == b.ch", "when: a.ch == b.ch, for: 100ms", "when: a.ch * b.ch == 49"} {
		if kept, restored := joinsLostTime(t, terms, false), joinsLostTime(t, terms, true); !slices.Equal(kept, restored) {
			t.Errorf("%s: a restore adds %q, and takes away %q", terms, coretest.Without(restored, kept), coretest.Without(kept, restored))
		}
	}
}
