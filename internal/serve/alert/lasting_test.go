package alert

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/rules"
	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/serve/api"
)

func allOf(processes ...string) *rules.Set {
	return &rules.Set{Rules: []rules.Rule{{Name: "all", Over: rules.All, Processes: processes}}}
}

var (
	allWebs  = &rules.Set{Rules: []rules.Rule{{Name: "all", Over: rules.All, Patterns: []string{"w*"}}}}
	twoEdges = &rules.Set{Edges: [][2]string{{"t1", "t2"}, {"t2", "t3"}}, Rules: []rules.Rule{{Name: "r"}}}
)

func group(status verdict.Status, processes ...string) verdict.Verdict {
	return verdict.Verdict{Predicate: &verdict.Predicate{Rule: "all", Processes: processes}, Status: status}
}

func ended(v verdict.Verdict) verdict.Verdict {
	v.Ended = true
	return v
}

func TestAnOldGroupDoesNotResolveTheNewGroupsAlert(t *testing.T) {
	for _, old := range []verdict.Verdict{group(verdict.Clear, "w1", "w2", "w3"), ended(group(verdict.Uncertain, "w1", "w2", "w3"))} {
		s := newScene(t)
		s.setRules(s.now, allOf("w1", "w2"))
		s.see(group(verdict.Violated, "w1", "w2"))
		s.expect(0, "firing: all is violated by w1, w2: 0 proven, 1 possible")
		s.failover()
		s.setRules(s.now, allOf("w1", "w2"))
		s.see(old)
		s.expect(10 * time.Minute)
		s.see(group(verdict.Clear, "w2", "w1"))
		s.expect(testConfig.Hold, "resolved: all is violated by w1, w2: 0 proven, 1 possible")
	}
}

func TestAnOutageIsOneEpisodeWhileItsGroupChanges(t *testing.T) {
	s := newScene(t)
	s.setRules(s.now, allWebs)
	s.see(group(verdict.Violated, "w1", "w2"))
	s.expect(0, "firing: all is violated by w1, w2: 0 proven, 1 possible")
	s.expect(10 * time.Minute)
	s.see(ended(group(verdict.Clear, "w1", "w2")))
	s.expect(5 * time.Second)
	s.see(group(verdict.Violated, "w1", "w2", "w3"))
	s.expect(10 * time.Minute)
	// The old group waits for w3, and will say no more.
	s.setRules(s.now, allOf("w1", "w2"))
	s.expect(5 * time.Second)
	s.see(group(verdict.Violated, "w1", "w2"), group(verdict.Clear, "w1", "w2"))
	s.expect(time.Minute, "resolved: all is violated by w1, w2: 0 proven, 3 possible")
}

func TestAViolationThatIsReadBeforeItsRuleKeepsFiring(t *testing.T) {
	s := newScene(t)
	s.setRules(s.now, allOf("w1"))
	s.see(pair("r", verdict.Violated, 1))
	s.expect(0, "firing: r is violated by t1, t2: 0 proven, 1 possible")
	s.setRules(s.now, twoEdges)
	s.expect(10 * time.Minute)
}

func TestRulesOnEitherSideOfAPendingChangeAlert(t *testing.T) {
	s := newScene(t)
	s.setRules(s.now, allOf("w1", "w2"), twoEdges)
	s.see(group(verdict.Violated, "w1", "w2"), pair("r", verdict.Violated, 1))
	s.after(0)
	s.expect(10 * time.Minute)
	s.setRules(s.now, twoEdges)
	s.expect(time.Minute, "resolved: all is violated by w1, w2: 0 proven, 1 possible")
}

func TestDoubtAddsUpOverAnAllRulesGroups(t *testing.T) {
	s := newScene(t)
	s.setRules(s.now, allWebs)
	doubt := func(i int) {
		v := ended(group(verdict.Uncertain, "w", fmt.Sprint("w", i)))
		v.Reason, v.From, v.To = verdict.Skew, int64(i)*20e9, int64(i+1)*20e9
		s.see(v)
	}
	doubt(0)
	doubt(2)
	doubt(3)
	s.expect(0)
	doubt(4)
	s.expect(0, "firing: all is uncertain (skew) for w, w4")
	for i := 5; i < 10; i++ {
		doubt(i)
		s.expect(20 * time.Second)
	}
	s.see(group(verdict.Clear, "w"))
	s.expect(time.Minute, "resolved: all is uncertain (skew) for w, w4")
}

func TestAnAllRulesDoubtGoesOnAcrossAFailover(t *testing.T) {
	const earlierRelease = `{"Version":1,"Episodes":[{"State":{"kind":"uncertain","rule":"all","processes":["w"],"reason":"skew","Announced":true},
		"Active":[{"Rule":"all","Processes":null,"Wide":true}]}]}`
	doubt := func(second int64, member string) verdict.Verdict {
		v := group(verdict.Uncertain, "w", member)
		v.Reason, v.From, v.To = verdict.Skew, second*1e9, (second+10)*1e9
		return v
	}
	for name, takeOver := range map[string]func(*scene){
		"the group changes after it": func(s *scene) {
			s.failover()
			s.setRules(s.now, allWebs)
			last := ended(doubt(70, "w1"))
			last.From = last.To - 1
			s.see(last)
		},
		"the group has just ended": func(s *scene) {
			s.see(ended(doubt(70, "w1")))
			s.failover()
		},
		"it is an upgrade": func(s *scene) {
			s.tracker = newTracker(&testConfig)
			if _, err := s.restore([]byte(earlierRelease), s.now); err != nil {
				s.Fatal(err)
			}
			s.sent = s.now
			s.resume(false)
			s.poll(shown(nil), false, s.now.Add(time.Millisecond))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.setRules(s.now, allWebs)
			for second := int64(0); second < 70; second += 10 {
				s.see(doubt(second, "w1"))
			}
			s.expect(0, "firing: all is uncertain (skew) for w, w1")
			takeOver(s)
			s.setRules(s.now, allWebs)
			for second := int64(80); second < 200; second += 10 {
				s.see(doubt(second, "w2"))
				s.expect(10 * time.Second)
			}
			s.see(group(verdict.Clear, "w", "w2"))
			if got := s.after(time.Minute); len(got) != 1 || !strings.HasPrefix(got[0], "resolved") {
				t.Errorf("once it is clear, it sends %q", got)
			}
		})
	}
}

// shown is a whole status.
func shown(violated []api.PredicateStatus, uncertain ...api.PredicateStatus) *api.Status {
	return &api.Status{
		Rules: api.RulesVersion{Version: 1}, Violated: violated, Uncertain: uncertain,
		Counts: api.Counts{Violated: len(violated), Uncertain: len(uncertain)},
	}
}

func holding(pairs ...int) (list []api.PredicateStatus) {
	for _, n := range pairs {
		list = append(list, api.PredicateStatus{Rule: "r", Processes: pair("r", 0, n).Processes, Certainty: "proven", Since: 7})
	}
	return list
}

func TestAfterVerdictsExpireTheStatusSaysWhatHolds(t *testing.T) {
	s := newScene(t)
	s.see(pair("r", verdict.Violated, 1), pair("r", verdict.Violated, 2), pair("r", verdict.Violated, 3))
	s.after(0)
	s.resume(true)
	s.failover()
	s.resume(false)
	s.expect(time.Minute)
	stale := shown(nil)
	stale.Stale = []int{1}
	s.poll(stale, false, s.now)
	s.expect(time.Minute)
	s.poll(shown(holding(1, 4), holding(3)...), false, s.now)
	s.expect(time.Minute, "resolved: r is violated by t2, t3: 0 proven, 1 possible", "firing: r is violated by t4, t5: 1 proven, 0 possible")
	// The verdict that the status showed first is not counted again.
	late := proven(pair("r", verdict.Violated, 4))
	late.From = 7
	s.see(late, pair("r", verdict.Clear, 4))
	s.poll(shown(holding(1)), false, s.now)
	s.expect(time.Minute, "resolved: r is violated by t3, t4: 0 proven, 1 possible", "resolved: r is violated by t4, t5: 1 proven, 0 possible")
}

func TestAViolationThatTheStatusShowsFirstWaitsBrieflyForItsCursor(t *testing.T) {
	s := newScene(t)
	s.resume(true)
	s.poll(shown(holding(1, 2)), false, s.now)
	s.expect(time.Second)
	late := proven(pair("r", verdict.Violated, 1))
	late.From = 7
	s.see(late)
	s.expect(0, "firing: r is violated by t1, t2: 1 proven, 0 possible")
	if e := s.violated.episodes[0]; e.Cursor == "" {
		t.Errorf("sent %+v", e.Episode)
	}
	// The other's verdict has expired.
	s.expect(clusterTimeout-time.Second, "firing: r is violated by t2, t3: 1 proven, 0 possible")
}

func TestAStormFiresForThePredicatesThatAFailoverForgot(t *testing.T) {
	const count = 900
	s := newScene(t)
	var all []int
	for n := range count {
		all = append(all, n)
		s.see(pair("r", verdict.Violated, n))
	}
	s.after(0)
	s.failover()
	s.resume(false)
	var forgotten int
	for _, n := range all {
		if s.violated.members[string(subject{"r", pair("r", 0, n).Processes}.appendKey(nil))] == nil {
			forgotten = n
		} else if n >= ownEpisodes {
			s.see(pair("r", verdict.Clear, n))
		}
	}
	s.expect(time.Minute)
	s.poll(shown(holding(forgotten)), false, s.now)
	s.expect(time.Minute)
	s.see(pair("r", verdict.Clear, forgotten))
	s.expect(testConfig.Hold, "resolved: r is violated by 890 more sets of processes, such as t10, t11: 0 proven, 890 possible")
}

func TestEpisodesThatAnEarlierReleaseSavedGoOn(t *testing.T) {
	s := newScene(t)
	const saved = `{"Version":1,"Episodes":[{"State":{"kind":"violated","rule":"all","processes":["w1"],"proven":1,"Announced":true,"ToldProven":true},
		"Active":[{"Rule":"all","Processes":null,"Wide":true}]}]}`
	if _, err := s.restore([]byte(saved), s.now); err != nil {
		t.Fatal(err)
	}
	s.sent = s.now
	s.resume(false)
	s.setRules(s.now, allWebs)
	s.expect(time.Second)
	s.poll(shown([]api.PredicateStatus{{Rule: "all", Processes: []string{"w1", "w2"}, Certainty: "proven"}}), false, s.now)
	s.expect(10 * time.Minute)
	s.see(group(verdict.Clear, "w1", "w2"))
	s.expect(testConfig.Hold, "resolved: all is violated by w1: 1 proven, 0 possible")
}

func TestAPredicateWhoseProcessesAreAllDeadAlerts(t *testing.T) {
	s := newScene(t)
	dead := api.PredicateStatus{Rule: "r", Processes: []string{"t1", "t2"}, Reason: "gap", SilentFor: api.Duration(10 * time.Second)}
	s.poll(shown(nil, dead), false, s.now)
	s.expect(0)
	dead.SilentFor = api.Duration(time.Hour)
	s.poll(shown(nil, dead), false, s.now)
	s.expect(0, "firing: r is uncertain (gap) for t1, t2")
	s.poll(shown(nil, dead), false, s.now)
	s.expect(10 * time.Minute)
	s.see(pair("r", verdict.Clear, 1))
	s.expect(0, "resolved: r is uncertain (gap) for t1, t2")
}

func TestAStormOfWaitsDoesNotFlap(t *testing.T) {
	s := newScene(t)
	var waits []api.Wait
	for n := range 30 {
		waits = append(waits, api.Wait{Process: fmt.Sprint("t", n), For: api.Duration(time.Hour)})
	}
	s.setWaits(waits, true, s.now)
	s.after(0)
	for range 3 {
		s.expect(time.Minute)
		s.setWaits(waits, true, s.now)
	}
}

func TestABriefViolationOutlastsAlertmanagersGroupInterval(t *testing.T) {
	s, config := newScene(t), testConfig
	config.Alertmanagers = []string{"http://alerts.example"}
	receivers, err := config.receivers()
	if err != nil {
		t.Fatal(err)
	}
	s.passOn = receivers[0].passOn
	s.see(pair("r", verdict.Violated, 1), pair("r", verdict.Clear, 1))
	s.expect(0, "firing: r is violated by t1, t2: 0 proven, 1 possible")
	s.expect(5*time.Minute + 30*time.Second)
	s.expect(time.Minute, "resolved: r is violated by t1, t2: 0 proven, 1 possible")
}

// Alertmanager tells nobody of an alert with the labels of one that it has lately told of.
func TestAViolationAfterTheHoldIsNewToAlertmanager(t *testing.T) {
	for _, v := range []verdict.Verdict{pair("r", verdict.Violated, 1), group(verdict.Violated, "w1")} {
		s, labels := newScene(t), map[string]bool{}
		s.passOn = time.Hour
		s.setRules(s.now, twoEdges, allWebs)
		for range 2 {
			v.From++
			s.see(v, verdict.Verdict{Predicate: v.Predicate, Status: verdict.Clear})
			for _, e := range s.due(s.now) {
				labels[fmt.Sprint(s.config.alertmanagerBody([]Episode{e.Episode}, s.now).([]postableAlert)[0].Labels)] = true
			}
			s.after(0)
			s.expect(time.Minute)
		}
		if last := s.after(time.Hour); len(labels) != 2 || len(last) != 2 || len(s.violated.episodes) > 0 {
			t.Errorf("two violations gave the alerts %v, and then %q", labels, last)
		}
	}
}

func TestTheEpisodesOfAThousandRulesFitInOneEntry(t *testing.T) {
	s := newScene(t)
	for rule := range 1000 {
		for n := range ownEpisodes {
			s.see(pair(fmt.Sprint("r", rule), verdict.Violated, n))
		}
	}
	if state, err := s.save("", s.now); err != nil || len(state) > 2<<20 || len(s.violated.members) != 1000*ownEpisodes {
		t.Errorf("%d predicates take %d bytes: %v", len(s.violated.members), len(state), err)
	}
}
