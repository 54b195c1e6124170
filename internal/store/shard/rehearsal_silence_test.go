package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// p2 holds back the history of a full shard, so it is sealed long before max_silence.
func TestARehearsalSealsWhomAFullShardHasSealed(t *testing.T) {
	t.Parallel()
	old, heir := newBatchedMember(t), newBatchedMember(t)
	o := newOffice("{epsilon: 1ms, rules: [{name: r, over: all, processes: [p*], when: p.channel == 0}]}", 1, old, heir)
	o.run(3, 2, "p0", "p1", "p2")
	heir.checkpoint()
	heir.upgradeJudge(1)
	want := old.Lapses("p2")
	for beat := range uint64(400) {
		o.send("p0", beat%2)
		o.send("p1", 0)
		o.now += int64(storyBeat)
		o.write(func(b *entry.Builder) {
			b.Admitted(old.Admitted())
			b.Tick(entry.Tick{Elapsed: storyBeat, Disk: 32 << 10})
		})
		// A seal that is yet to be recorded outlasts a restart.
		old.checkpoint()
		old.restart()
		if o.save(); len(want) == 0 {
			// It is forgotten later.
			want = old.Lapses("p2")
		}
	}
	heir.take(heir.handover())
	if len(want) != 1 || !slices.Equal(heir.Lapses("p2"), want) {
		t.Errorf("the heir has the lapses %v, and the old judge %v", heir.Lapses("p2"), want)
	}
	if faults := reportsIn(heir.all()).differences(nil, nil, neverCovered); len(faults) > 0 || heir.Succession().Role != Judging {
		t.Errorf("%q, and it stands at %+v", faults, heir.Succession())
	}
}

func TestAFenceStandsWhileAPredicateWaitsBehindIt(t *testing.T) {
	t.Parallel()
	for _, rule := range []string{"over: pairs, when: a.channel > 0 && b.channel > 0", "over: all, when: p.channel > 0"} {
		s := newBacklogStory(t, "1h", "{name: r, processes: [a, b], for: 640s, "+rule+"}")
		s.retain = 20 * time.Second
		s.set("a", 0)
		s.set("b", 0)
		s.pass(10 * time.Second)
		s.cutOff["b"] = true
		s.pass(3 * time.Second)
		killed := len(s.acts)
		s.pass(seamLasts + time.Minute)
		clear(s.cutOff)
		s.pass(5 * time.Second)
		got := newFollowed()
		m := s.onFifth(t, killed, killed, got.note)
		if s.lead(m, killed, got.note); len(got.holes) > 0 {
			t.Errorf("%s: %q", rule, got.holes)
		}
		end := len(s.acts)
		s.pass(time.Minute + time.Second)
		if s.lead(m, end, got.note); len(m.seams) > 0 {
			t.Errorf("%s: the fence stays up once it is passed", rule)
		}
	}
}
