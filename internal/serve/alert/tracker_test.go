package alert

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

var testConfig = Config{Hold: 45 * time.Second, Repeat: time.Hour, UncertainFor: time.Minute, WaitFor: time.Minute}

func pair(rule string, status verdict.Status, n int) verdict.Verdict {
	return verdict.Verdict{Predicate: &verdict.Predicate{Rule: rule, Processes: []string{fmt.Sprint("t", n), fmt.Sprint("t", n+1)}}, Status: status}
}

func proven(v verdict.Verdict) verdict.Verdict {
	v.Proven = true
	return v
}

// scene drives a tracker on a made-up clock.
type scene struct {
	*testing.T
	*tracker
	now time.Time
}

func newScene(t *testing.T) *scene {
	t.Helper()
	return &scene{t, newTracker(&testConfig), time.Unix(1e9, 0)}
}

func (s *scene) see(verdicts ...verdict.Verdict) {
	for i := range verdicts {
		s.observe(&verdicts[i], func() string { return "cursor" }, s.now)
	}
}

// after lets time pass, and delivers what is due.
func (s *scene) after(d time.Duration) (lines []string) {
	s.now = s.now.Add(d)
	due := s.due(s.now)
	for _, e := range due {
		lines = append(lines, e.Status+": "+e.Summary)
	}
	s.delivered(due, s.now)
	return lines
}

func (s *scene) expect(d time.Duration, want ...string) {
	s.Helper()
	if got := s.after(d); !slices.Equal(got, want) {
		s.Fatalf("sent %q, want %q", got, want)
	}
}

func (s *scene) failover() {
	state, err := s.save("here", s.now)
	s.tracker = newTracker(&testConfig)
	if cursor, restoreErr := s.restore(state, s.now); err != nil || restoreErr != nil || cursor != "here" || len(state) > 64<<10 {
		s.Fatal(cursor, len(state), err, restoreErr)
	}
	s.sent = s.now
}

func TestAnEpisodeCountsByCertaintyAndResolvesOnlyOnClear(t *testing.T) {
	s, violated := newScene(t), pair("r", verdict.Violated, 1)
	s.see(violated)
	s.expect(0, "firing: r is violated by t1, t2: 0 proven, 1 possible")
	s.see(pair("r", verdict.Clear, 1), violated)
	s.expect(time.Second)
	s.see(proven(pair("r/via/c", verdict.Violated, 1)))
	s.expect(time.Second, "firing: r is violated by t1, t2: 1 proven, 2 possible")
	s.failover()
	s.expect(10 * time.Minute)
	s.expect(time.Hour, "firing: r is violated by t1, t2: 1 proven, 2 possible")
	s.see(pair("r", verdict.Clear, 1))
	s.expect(testConfig.Hold, "resolved: r is violated by t1, t2: 1 proven, 2 possible")
	s.expect(2 * time.Hour)
}

func TestAnEpisodeOutlastsAnOutageOfTheReceiver(t *testing.T) {
	s := newScene(t)
	s.see(pair("r", verdict.Violated, 1), pair("r", verdict.Clear, 1))
	s.expect(time.Hour, "firing: r is violated by t1, t2: 0 proven, 1 possible")
	s.expect(44 * time.Second)
	s.expect(time.Second, "resolved: r is violated by t1, t2: 0 proven, 1 possible")
}

func TestAStormGivesFewAlertsAndHidesNoOtherRule(t *testing.T) {
	s, sent := newScene(t), 0
	for range 30 {
		for n := range 1800 {
			s.see(proven(pair("r", verdict.Violated, n)))
		}
		sent += len(s.after(time.Second))
	}
	if sent != ownEpisodes+1 {
		t.Errorf("%d alerts", sent)
	}
	s.see(pair("other", verdict.Violated, 5))
	s.expect(0, "firing: other is violated by t5, t6: 0 proven, 1 possible")
	s.failover()
	s.expect(10 * time.Minute)
	for n := range 1800 {
		s.see(pair("r", verdict.Clear, n))
	}
	got := s.after(testConfig.Hold)
	if len(got) != ownEpisodes+1 || got[ownEpisodes] != "resolved: r is violated by 1790 more sets of processes, such as t10, t11: 53700 proven, 0 possible" {
		t.Errorf("sent %q", got)
	}
}

func TestOnlyLongUncertaintyAlerts(t *testing.T) {
	s := newScene(t)
	doubt := func(from, to time.Duration) {
		v := pair("r", verdict.Uncertain, 1)
		v.Reason, v.From, v.To = verdict.Skew, int64(from), int64(to)
		s.see(v)
	}
	doubt(0, 50*time.Second)
	s.see(pair("r", verdict.Clear, 1))
	doubt(60*time.Second, 110*time.Second)
	s.expect(0)
	doubt(110*time.Second, 120*time.Second)
	s.expect(0, "firing: r is uncertain (skew) for t1, t2")
	s.see(pair("r", verdict.Clear, 1))
	s.expect(time.Minute, "resolved: r is uncertain (skew) for t1, t2")
}

func TestAMemberThatLeavesInALongDoubtAlertsOnce(t *testing.T) {
	s := newScene(t)
	s.setRules(s.now, &rules.Set{Rules: []rules.Rule{{Name: "r", Over: rules.Pairs, Patterns: []string{"t*"}}}})
	leave := func(member string, doubt time.Duration) {
		name := &verdict.Predicate{Rule: verdict.MemberRule("r", 0), Processes: []string{member}}
		s.see(verdict.Verdict{Predicate: name, Status: verdict.Uncertain, Reason: verdict.Skew, To: int64(doubt), Ended: true})
	}
	leave("t1", time.Second)
	leave("t2", time.Hour)
	s.expect(0, "firing: r is uncertain (skew) for t2")
	s.expect(time.Minute, "resolved: r is uncertain (skew) for t2")
}

func TestOnlyLongWaitsAlert(t *testing.T) {
	s := newScene(t)
	s.setWaits([]api.Wait{{Process: "long", For: api.Duration(time.Hour)}, {Process: "short", For: api.Duration(time.Second)}}, true, s.now)
	s.expect(0, "firing: verdicts are waiting for events from long")
	s.expect(time.Minute)
	s.setWaits(nil, false, s.now)
	s.expect(0)
	s.setWaits(nil, true, s.now)
	s.expect(0, "resolved: verdicts are waiting for events from long")
}

func TestRemovingAPredicateResolvesItsEpisode(t *testing.T) {
	s := newScene(t)
	s.see(pair("r", verdict.Violated, 1), pair("r", verdict.Violated, 2), pair("gone", verdict.Violated, 1))
	s.after(0)
	s.setRules(s.now, &rules.Set{Edges: [][2]string{{"t2", "t1"}}, Rules: []rules.Rule{{Name: "r"}}})
	s.expect(time.Minute, "resolved: r is violated by t2, t3: 0 proven, 1 possible", "resolved: gone is violated by t1, t2: 0 proven, 1 possible")
}

func TestARemovedProcessStopsAlertingWhateverItsOldPredicatesGoOnToSay(t *testing.T) {
	s, without := newScene(t), &rules.Set{Edges: [][2]string{{"t1", "t2"}}, Rules: []rules.Rule{{Name: "r"}}}
	doubt := pair("r", verdict.Uncertain, 2)
	doubt.Reason, doubt.To = verdict.Gap, int64(time.Hour)
	trouble := func() {
		s.see(doubt)
		s.setWaits([]api.Wait{{Process: "t3", For: api.Duration(time.Hour)}}, true, s.now)
	}
	s.setRules(s.now, &rules.Set{Edges: [][2]string{{"t1", "t2"}, {"t2", "t3"}}, Rules: without.Rules}, without)
	trouble()
	s.expect(0, "firing: r is uncertain (gap) for t2, t3", "firing: verdicts are waiting for events from t3")
	s.expect(time.Minute)
	s.setRules(s.now, without)
	trouble()
	s.expect(0, "resolved: r is uncertain (gap) for t2, t3", "resolved: verdicts are waiting for events from t3")
	s.see(pair("r", verdict.Violated, 2))
	s.expect(0, "firing: r is violated by t2, t3: 0 proven, 1 possible")
	trouble()
	s.expect(time.Minute, "resolved: r is violated by t2, t3: 0 proven, 1 possible")
}

func TestEpisodesResolveWhenTheirPredicateEnds(t *testing.T) {
	s, doubt := newScene(t), pair("r", verdict.Uncertain, 1)
	doubt.Reason, doubt.To = verdict.Gap, int64(time.Hour)
	s.see(pair("r", verdict.Violated, 1), doubt)
	s.expect(0, "firing: r is violated by t1, t2: 0 proven, 1 possible", "firing: r is uncertain (gap) for t1, t2")
	s.expect(time.Minute)
	doubt.Ended = true
	s.see(doubt)
	s.expect(0, "resolved: r is uncertain (gap) for t1, t2")
	s.expect(testConfig.Hold, "resolved: r is violated by t1, t2: 0 proven, 1 possible")
}

func TestUnlikelyViolationsShareOneSummaryAndHideNoLikelyOne(t *testing.T) {
	s := newScene(t)
	estimated := func(rule string, n int, overlap int64) verdict.Verdict {
		v := pair(rule, verdict.Violated, n)
		v.Estimated, v.Overlap = true, overlap
		return v
	}
	for n := range 100 {
		s.see(estimated("r", n, -5))
	}
	s.see(estimated("other", 1, 0))
	s.expect(0, "firing: r has violations that are possible but unlikely, such as by t0, t1: 100 so far",
		"firing: other has violations that are possible but unlikely, such as by t1, t2: 1 so far")
	s.failover()
	s.see(estimated("r", 0, 5), estimated("r/via/c", 7, -5))
	s.expect(time.Second, "firing: r is violated by t0, t1: 0 proven, 1 possible")
	s.expect(time.Minute, "resolved: r has violations that are possible but unlikely, such as by t0, t1: 101 so far",
		"resolved: other has violations that are possible but unlikely, such as by t1, t2: 1 so far")
}

func TestALateViolationNeedsNoClearToResolve(t *testing.T) {
	s := newScene(t)
	s.see(pair("r/via/c", verdict.Violated, 1))
	s.expect(0, "firing: r is violated by t1, t2: 0 proven, 1 possible")
	s.expect(time.Minute, "resolved: r is violated by t1, t2: 0 proven, 1 possible")
}

// Whatever is open, each predicate that starts to be violated is in a new alert
// within one repeat, and those stay few.
func TestANewViolationAlwaysAlerts(t *testing.T) {
	s, rng := newScene(t), rand.New(rand.NewPCG(1, 2))
	s.tracker = newTracker(&Config{Hold: 45 * time.Second, Repeat: time.Minute})
	firing, unalerted, wellSince, opened := map[string]bool{}, map[int]time.Time{}, map[int]time.Time{}, 0
	for n := range 400 {
		wellSince[n] = time.Time{}
	}
	const minutes = 30
	for range minutes * 60 {
		for range rng.IntN(3) {
			n := rng.IntN(400)
			if since, well := wellSince[n]; well && s.now.Sub(since) > 3*time.Minute {
				unalerted[n] = s.now
			}
			s.see(pair("r", verdict.Violated, n))
			// A tenth stay violated for good.
			delete(wellSince, n)
			if n%10 != 0 {
				s.see(pair("r", verdict.Clear, n))
				wellSince[n] = s.now
			}
		}
		s.now = s.now.Add(time.Second)
		due := s.due(s.now)
		for _, e := range due {
			labels := fmt.Sprint(s.config.alertmanagerBody([]Episode{e.Episode}, s.now).([]postableAlert)[0].Labels)
			if !firing[labels] {
				opened++
				maps.DeleteFunc(unalerted, func(n int, _ time.Time) bool {
					return s.violated.members[string(subject{Rule: "r", Processes: pair("r", 0, n).Processes}.appendKey(nil))].episode == e
				})
			}
			firing[labels] = e.Status != resolved
		}
		s.delivered(due, s.now)
		for n, since := range unalerted {
			if s.now.Sub(since) > time.Minute {
				t.Fatalf("predicate %d has had no alert", n)
			}
		}
	}
	if opened > minutes*16 {
		t.Errorf("%d alerts in %d minutes", opened, minutes)
	}
}

func TestAlertmanagerIsToldThatAnAlertHasStarted(t *testing.T) {
	now := time.Unix(1e9, 0)
	alerts := testConfig.alertmanagerBody([]Episode{{Status: firing}, {Status: resolved}}, now).([]postableAlert)
	if a := alerts[0]; !a.StartsAt.Equal(now) || !a.EndsAt.After(now) {
		t.Errorf("a firing alert lasts from %v to %v", a.StartsAt, a.EndsAt)
	}
	if a := alerts[1]; !a.StartsAt.Equal(now) || !a.EndsAt.Equal(now) {
		t.Errorf("a resolved alert lasts from %v to %v", a.StartsAt, a.EndsAt)
	}
}
