package alert

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestLargeGroupsFitOneEntryAndResolveAfterAFailover(t *testing.T) {
	s, names := newScene(t), make([]string, 600)
	for i := range names {
		names[i] = fmt.Sprintf("%0200d", i)
	}
	all := func(status verdict.Status) {
		for rule := range 150 {
			s.see(verdict.Verdict{Predicate: &verdict.Predicate{Rule: fmt.Sprint("r", rule), Processes: names}, Status: status})
		}
	}
	all(verdict.Violated)
	s.after(0)
	for range 2 {
		state, err := s.save("", s.now)
		s.tracker = newTracker(&testConfig)
		if _, restoreErr := s.restore(state, s.now); err != nil || restoreErr != nil || len(state) > 4<<20 {
			t.Fatal(len(state), err, restoreErr)
		}
		s.sent = s.now
	}
	s.expect(10 * time.Minute)
	all(verdict.Clear)
	if sent := s.after(testConfig.Hold); len(sent) != 150 || !strings.HasPrefix(sent[149], resolved) {
		t.Errorf("%d of 150 have resolved", len(sent))
	}
}

// doubting gives a whole status in which the numbered pairs are uncertain.
func doubting(pairs ...int) *api.Status {
	status := shown(nil)
	for _, n := range pairs {
		status.Uncertain = append(status.Uncertain, api.PredicateStatus{Rule: "r", Processes: pair("r", 0, n).Processes, Reason: "gap"})
		status.Counts.Uncertain++
	}
	return status
}

func TestAStormOutlastsTheDoubtOfAMemberThatAFailoverForgot(t *testing.T) {
	const count, stranger = 900, 5000
	s, forgotten := newScene(t), 0
	for n := range count {
		s.see(pair("r", verdict.Violated, n))
	}
	s.after(0)
	s.failover()
	s.failover()
	s.resume(false)
	for s.violated.members[string(subject{"r", pair("r", 0, forgotten).Processes}.appendKey(nil))] != nil {
		forgotten++
	}
	s.poll(doubting(forgotten, stranger), false, s.now)
	for n := ownEpisodes; n < count; n++ {
		if n != forgotten {
			s.see(pair("r", verdict.Clear, n))
		}
	}
	s.expect(10 * time.Minute)
	s.see(pair("r", verdict.Clear, forgotten))
	s.expect(testConfig.Hold, "resolved: r is violated by 890 more sets of processes, such as t10, t11: 0 proven, 890 possible")
}

func TestAFailoverDoesNotAnnounceAStormOfDoubtsAgain(t *testing.T) {
	s, all := newScene(t), make([]int, 900)
	doubt := func() {
		for n := range all {
			v := pair("r", verdict.Uncertain, n)
			all[n], v.Reason, v.To = n, verdict.Gap, int64(time.Hour)
			s.see(v)
		}
	}
	doubt()
	s.after(0)
	for _, statusFirst := range []bool{false, true} {
		s.failover()
		if s.resume(false); statusFirst {
			s.poll(doubting(all...), false, s.now)
		}
		doubt()
		s.expect(time.Minute)
	}
}

func TestAURLThatIsGivenTwiceIsOneReceiver(t *testing.T) {
	config := Config{Webhooks: slices.Repeat([]string{"http://127.0.0.1/hook"}, 2)}
	if list, err := config.receivers(); err != nil || len(list) != 1 {
		t.Errorf("%d receivers, %v", len(list), err)
	}
}
