package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/store/shard/entry"
)

// handOver has b take a's channel within epsilon of a's leaving it, after it has heard from a relay.
func (s *story) handOver(turn int, relay string, seq int) {
	at := s.now + int64(turn)*20e6
	hlc := func(at int64) string { return fmt.Sprintf(`"hlc":[%d,0]`, at) }
	s.send("a", at, fmt.Sprintf(`%s,"state":{"x":%d}`, hlc(at), turn+1))
	s.send("a", at+1e6, hlc(at+1e6)+`,"state":{"x":0}`)
	s.send("b", at+2e6, fmt.Sprintf(`%s,"state":{"x":%d},"received":[{"process":%q,"seq":%d,"time":%d,%s}]`, hlc(at+2e6), turn+1, relay, seq, at+15e5, hlc(at+15e5)))
	if turn%5 == 4 {
		s.tick(storyBeat)
	}
}

func (s *story) tick(d time.Duration) {
	for range d / storyBeat {
		s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: storyBeat, Retain: 2 * time.Second}) })
	}
}

const relayedRules = "epsilon: 5ms\nrules: [{name: clash, over: pairs, processes: [a, b], when: a.x == b.x}]"

// waitingForRelays postpones so many pairs. Every fourth hinges on near, whose own events then hinge on far, as all others do.
func waitingForRelays(t *testing.T, turns int, members ...*member) (s *story, saveNear, saveFar func()) {
	t.Helper()
	s = newStory(t, entry.Version, relayedRules, members...)
	for turn := range turns {
		if turn%4 == 0 {
			s.handOver(turn, "near", turn/4+1)
		} else {
			s.handOver(turn, "far", turn+1)
		}
	}
	end := s.now + int64(turns)*20e6
	s.send("a", end, "")
	s.send("b", end, "")
	s.tick(10 * time.Second)
	save := func(relay string, every int, hears bool) func() {
		return func() {
			for turn := 0; turn < turns; turn += every {
				at := s.now + int64(turn)*20e6 + 15e5
				if heard := at - 1e5; hears {
					s.send(relay, at, fmt.Sprintf(`"hlc":[%d,0],"received":[{"process":"far","seq":%d,"time":%d,"hlc":[%d,0]}]`, at, turn+1, heard, heard))
				} else if turn%4 == 0 {
					s.send(relay, heard, fmt.Sprintf(`"hlc":[%d,0]`, heard))
				} else {
					s.send(relay, at, fmt.Sprintf(`"hlc":[%d,0]`, at))
				}
			}
			s.tick(time.Second)
		}
	}
	return s, save("near", 4, true), save("far", 1, false)
}

// With the shorter wait, the events are few enough to be copied forward, so the files with the first pages expire.
func TestEveryPairThatWaitedOnDiskIsJudged(t *testing.T) {
	t.Parallel()
	for _, turns := range []int{800, 3000} {
		m, twin := newMember(t), newMember(t)
		s, saveNear, saveFar := waitingForRelays(t, turns, m, twin)
		var found []int64
		reader := m.Verdicts().NewReader(func() uint64 { _, last := m.Verdicts().Bounds(); return last }(), nil, nil)
		for _, save := range []func(){saveNear, saveFar} {
			twin.checkpoint()
			twin.restart()
			save()
			for more := true; more; {
				var err error
				more, err = reader.Read(func(v *verdict.Verdict) {
					if violated(v) && strings.HasPrefix(v.Rule, "clash/via/") {
						found = append(found, (v.From-s.now)/20e6)
					}
				})
				m.must(err)
			}
		}
		if slices.Sort(found); len(slices.Compact(slices.Clone(found))) != turns || len(found) != turns {
			t.Errorf("%d violations for %d turns, of which %d differ", len(found), turns, len(slices.Compact(found)))
		}
		if !slices.Equal(m.told(anyVerdict), twin.told(anyVerdict)) {
			t.Error("a replica that restarted has other verdicts")
		}
	}
}

func TestGivingUpOnARelayEndsTheWaitOfThePairsOnDisk(t *testing.T) {
	t.Parallel()
	m := newMember(t)
	s, _, _ := waitingForRelays(t, 2000, m)
	s.write(func(b *entry.Builder) { b.Tick(entry.Tick{Elapsed: time.Hour, Retain: 2 * time.Second}) })
	s.tick(10 * time.Second)
	if left := m.Report(0).Predicates; left != 1 || m.Usage().Age > 5*time.Second {
		t.Errorf("%d predicates are left, and %v of history", left, m.Usage().Age)
	}
}
