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
