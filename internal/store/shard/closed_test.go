package shard

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/admission"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// file sends a process's history of a day ago, while c and d go on. It holds in every tenth of its seconds.
func (s *plainSenders) file(process string, seconds int) (first admission.Result) {
	for second := range seconds {
		s.send(process, storyStart-aDay+int64(second)*1e9, fmt.Sprintf(`"state":{"x":%d,"n":%d}`, 1+min(second%10, 1), second))
		if second == 0 {
			first = s.members[0].outcome.Results[0]
		}
		if second%100 == 0 {
			s.play(storyBeat, 0, []string{"c", "d"}, nil)
		}
	}
	return first
}

// The first member's file is larger than the budget, and older than all that has expired under the other rule.
func TestFilesAreJudgedBesideALiveRuleWhoseHistoryExpires(t *testing.T) {
	t.Parallel()
	const seconds = 6000
	m := newMember(t)
	s := &plainSenders{story: newStory(t, entry.Version, rulesAround(bothHold), m), limits: entry.Tick{Retain: time.Second, Disk: 128 << 10, Spare: 1 << 30}}
	s.play(5*time.Second, 0, []string{"c", "d"}, nil)
	if first, _ := m.Extent("c"); first == 0 {
		t.Fatal("nothing has expired")
	}
	m.must(s.file("a", seconds).Err)
	s.play(2*RelayPatience, 0, []string{"c", "d"}, nil)
	m.must(s.file("b", seconds).Err)
	s.play(10*time.Second, 0, []string{"c", "d"}, nil)
	// Each second that holds touches the other's, and no more.
	if found := m.violationsEver(); found != seconds/10 {
		t.Errorf("%d violations in %d seconds", found, seconds)
	}
}

func TestAListedProcessThatNeverBeginsIsNotWaitedForEver(t *testing.T) {
	for name, limits := range map[string]entry.Tick{"max_silence": {Retain: 5 * time.Second}, "disk": {Disk: 1 << 20}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMember(t)
			silence := map[string]string{"max_silence": "1m", "disk": "1h"}[name]
			s := &plainSenders{story: newStory(t, entry.Version, "{epsilon: 5ms, max_silence: "+silence+", rules: [{name: clash, "+bothHold+"}]}", m), limits: limits}
			s.play(10*time.Minute, 1, []string{"a"}, nil)
			if first, _ := m.Extent("a"); first == 0 || s.refused > 0 {
				t.Fatalf("a is kept from %d, and was refused for %v", first, s.refused)
			}
			begin := func(incarnation uint64, at int64) error {
				return m.propose(func(b *entry.Builder) {
					var e event.Encoder
					state, _ := event.NewState(event.Field{Name: "x", Value: event.Value{Kind: event.Int, Bits: 1}})
					stream := event.Stream{Process: "b", Incarnation: incarnation}
					e.Add(&event.Event{Stream: stream, Seq: 1, Time: at, HasState: true, State: state})
					e.Add(&event.Event{Stream: stream, Seq: 2, Time: at + 2e9})
					b.Frame(new(e.Cut(nil)), 0, nil)
				}).Results[0].Err
			}
			closed, refused := errors.AsType[admission.Closed](begin(1, storyStart))
			if !refused {
				t.Fatal("events were taken that cannot be judged")
			}
			// The earliest that is taken is judged in full.
			m.must(begin(2, storyStart+int64(closed.By)))
			s.limits = entry.Tick{}
			s.play(10*time.Second, 1, []string{"a"}, nil)
			doubts := m.told(func(v *verdict.Verdict) bool { return v.Status != verdict.Violated })
			if found := m.violationsEver(); found < 200 || len(doubts) > 0 {
				t.Errorf("%d violations in 2 s, and %q", found, doubts)
			}
		})
	}
}
