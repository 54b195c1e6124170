package shard

import (
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

func TestAContestIsExportedWithTimesThatCanBeReadBack(t *testing.T) {
	m := newMember(t)
	s := newStory(t, entry.Version, "epsilon: 5ms\nrules: [{name: clash, "+bothHold+"}]", m)
	m.save(event.Event{Stream: event.Stream{Process: "a", Incarnation: 1}, Seq: 1, Time: event.MaxTime - 1, HasState: true})
	s.write(func(b *entry.Builder) { b.Contest(entry.Contest{Process: "a", For: time.Minute}) })
	marks, err := m.Marks("a", 0)
	m.must(err)
	if len(marks) != 1 || marks[0].Contested.Hi > event.MaxTime || marks[0].Contested.Hi < event.MaxTime/2 {
		t.Errorf("its marks are %+v", marks)
	}
}

// Nothing says which incarnation was heard, so it may be any that lost the name without ending.
func TestAContestGoesBackToTheFirstRunThatMayLiveOn(t *testing.T) {
	for name, c := range map[string]struct {
		// Three incarnations begin so far apart, and each of the first two ends or not.
		apart time.Duration
		ends  [2]bool
		from  int64
	}{
		"the second has closed":   {4 * time.Second, [2]bool{false, true}, 1},
		"neither has":             {4 * time.Second, [2]bool{false, false}, 1},
		"the first has closed":    {4 * time.Second, [2]bool{true, false}, 2},
		"both have":               {4 * time.Second, [2]bool{true, true}, 2},
		"the first went long ago": {2 * time.Hour, [2]bool{false, true}, 2},
	} {
		m := newMember(t)
		s := newStory(t, entry.Version, "epsilon: 5ms\nrules: [{name: clash, "+bothHold+"}]", m)
		for i, last := range [...]bool{c.ends[0], c.ends[1], false} {
			stream := event.Stream{Process: "a", Incarnation: uint64(i + 1)}
			m.save(event.Event{Stream: stream, Seq: 1, Time: s.now + int64(i)*int64(c.apart), HasState: true, Last: last})
		}
		m.checkpoint()
		m.restart()
		s.write(func(b *entry.Builder) { b.Contest(entry.Contest{Process: "a", For: time.Second}) })
		marks, err := m.Marks("a", 0)
		m.must(err)
		if want := s.now + c.from*int64(c.apart); len(marks) != 1 || marks[0].Contested.Lo != want {
			t.Errorf("%s: the marks are %+v, and the contest should begin at %d", name, marks, want)
		}
	}
}
