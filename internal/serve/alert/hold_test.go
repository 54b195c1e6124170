package alert

import (
	"fmt"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func TestALongViolationThatFlapsStaysInOneEpisode(t *testing.T) {
	for _, count := range []int{1, ownEpisodes + 1} {
		s := newScene(t)
		all := func(status verdict.Status) {
			for n := range count {
				s.see(pair("r", status, n))
			}
		}
		all(verdict.Violated)
		s.after(0)
		for range 3 {
			s.expect(5 * time.Minute)
			all(verdict.Clear)
			s.expect(testConfig.Hold - time.Second)
			all(verdict.Violated)
		}
		all(verdict.Clear)
		s.expect(time.Second)
		// Only the first clear verdict is news.
		all(verdict.Clear)
		if got := s.after(testConfig.Hold - time.Second); len(got) != count {
			t.Errorf("%d predicates gave %q", count, got)
		}
	}
}

func TestBriefDoubtsAndWaitsOutlastAlertmanagersGroupInterval(t *testing.T) {
	s, doubt := newScene(t), pair("r", verdict.Uncertain, 1)
	s.passOn, doubt.Reason, doubt.To = 6*time.Minute, verdict.Gap, int64(time.Hour)
	s.see(doubt)
	s.setWaits([]api.Wait{{Process: "t1", For: api.Duration(time.Hour)}}, true, s.now)
	s.after(0)
	s.see(pair("r", verdict.Clear, 1))
	s.setWaits(nil, true, s.now)
	s.expect(5*time.Minute + 30*time.Second)
	s.expect(time.Minute, "resolved: r is uncertain (gap) for t1, t2", "resolved: verdicts are waiting for events from t1")
}

func TestAViolationAfterTheHoldIsNewsAcrossAFailover(t *testing.T) {
	for _, before := range []time.Duration{30 * time.Second, 2 * time.Minute} {
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			s, v := newScene(t), pair("r", verdict.Violated, 1)
			s.passOn = time.Hour
			s.see(v, pair("r", verdict.Clear, 1))
			s.after(0)
			s.expect(before)
			s.failover()
			s.passOn = time.Hour
			s.expect(20 * time.Second)
			v.From++
			s.see(v)
			s.expect(0, "firing: r is violated by t1, t2: 0 proven, 1 possible")
		})
	}
}

// The old version's predicates wait for the process that it lists, and say no more.
func TestAMemberThatHasClosedLeavesWhenItsListBecomesAPattern(t *testing.T) {
	s, status := newScene(t), shown(nil)
	status.Waiting = []api.Wait{{Process: "w2", For: api.Duration(time.Hour), Ended: true}}
	s.setRules(s.now, allOf("w1", "w2"))
	s.see(group(verdict.Violated, "w1", "w2"))
	s.poll(status, false, s.now)
	s.after(0)
	s.poll(status, false, s.now)
	s.expect(10 * time.Minute)
	s.setRules(s.now, allWebs)
	s.see(group(verdict.Violated, "w1"))
	s.poll(status, false, s.now)
	s.expect(10*time.Minute, "resolved: verdicts are waiting for events from w2")
	s.see(group(verdict.Clear, "w1"))
	s.expect(time.Minute, "resolved: all is violated by w1, w2: 0 proven, 2 possible")
}

func TestACorrectionOfALateMessageHasTheFinalCounts(t *testing.T) {
	for _, status := range []string{firing, resolved} {
		s := newScene(t)
		s.see(pair("r", verdict.Violated, 1))
		late := s.due(s.now)[0].Episode
		s.after(0)
		s.see(proven(pair("r", verdict.Violated, 1)), pair("r", verdict.Clear, 1))
		const last = "resolved: r is violated by t1, t2: 1 proven, 1 possible"
		s.expect(time.Minute, last)
		s.failover()
		late.Status = status
		s.correct([]Episode{late})
		s.expect(0, last)
		s.expect(time.Second)
	}
}

func TestALongViolationThatEndsWithItsPredicateIsHeld(t *testing.T) {
	s, last := newScene(t), pair("r", verdict.Clear, 1)
	s.see(pair("r", verdict.Violated, 1))
	s.expect(0, "firing: r is violated by t1, t2: 0 proven, 1 possible")
	s.expect(10 * time.Minute)
	last.Ended = true
	s.see(last)
	s.expect(testConfig.Hold - time.Second)
	s.expect(time.Second, "resolved: r is violated by t1, t2: 0 proven, 1 possible")
}
