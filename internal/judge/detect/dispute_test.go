package detect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
)

func TestSkewThatAMessageShowedLastsUntilALaterOneTheSameWay(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.send("b", 50)
		older := r.send("a", 150)
		r.send("b", 136, heard(r.send("a", 200)))
		// These show nothing: one the other way, one that was sent before, and the time that passes.
		r.send("a", 300, heard(r.send("b", 230)))
		r.send("b", 240, heard(older))
		r.send("a", 100_000, ch(7))
		r.send("a", 100_040, ch(1))
		r.send("b", 100_005, ch(7))
		r.send("b", 100_035, ch(2))
		r.send("b", 100_201, heard(r.send("a", 100_200)))
		r.beat(100_300, "a", "b")
		r.finish()
		r.expect("clash clear 0-50", "clash uncertain skew 50-100201", "clash clear 100201-100300")
	})
}

func TestAReceiptFromBeforeItsSendersFirstEventCounts(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("b", 36, ch(7), heard(r.send("a", 100, ch(7))))
		r.send("a", 103, heard(r.send("b", 37, ch(2))))
		r.send("b", 38)
		r.send("a", 104, ch(1))
		r.beat(300, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 100-300")
	})
}

func TestADisputeWithAMemberThatJoinsLaterCounts(t *testing.T) {
	r := newRig(t, strings.Replace(everyone, "[a, b]", "['*']", 1))
	sent := r.draft("a", 100, ch(7))
	r.send("b", 0, ch(2))
	r.send("b", 36, heard(sent))
	r.save(sent)
	r.beat(300, "a", "b")
	r.finish()
	r.expect("clash clear 0-100", "clash uncertain skew 100-300")
}

func TestADisputeOutlastsAChangeOfRulesAndHoldsForNewOnes(t *testing.T) {
	for _, source := range []string{clash, everyone} {
		r := started(t, source)
		r.send("b", 36, heard(r.send("a", 100)))
		r.beat(200, "a", "b")
		r.beat(250, "a", "b")
		r.apply(strings.Replace(source, "name: clash", "name: other", 1), 300)
		r.beat(400, "a", "b")
		r.send("b", 501, heard(r.send("a", 500)))
		r.beat(600, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-300", "other uncertain skew 300-501", "other clear 501-600")
	}
}

func TestAMessageThatIsSavedBeforeAChangeIsJudgedByTheNewEpsilon(t *testing.T) {
	for _, source := range []string{clash, everyone} {
		r := started(t, strings.Replace(source, "5ms", "1s", 1))
		sent := r.draft("a", 300)
		r.send("b", 200)
		r.send("b", 250, heard(sent))
		r.apply(source, 150)
		r.save(sent)
		r.beat(400, "a", "b")
		r.finish()
		r.expect("clash clear 0-150", "clash clear 150-200", "clash uncertain skew 200-400")
	}
}

func TestAMeasurementEndsADisputeAndTheOffsetsThatItContradictsDoNot(t *testing.T) {
	for name, c := range map[string]struct {
		before, after func(*event.Event)
		want          []string
	}{
		"measured": {func(*event.Event) {}, measured(-50, 50), []string{"clash uncertain skew 0-300", "clash clear 300-400"}},
		"coarse":   {func(*event.Event) {}, measured(-50_000, 50_000), []string{"clash uncertain skew 0-400"}},
		"reported": {offset(-1, 1), offset(-2, 2), []string{"clash uncertain skew 0-400"}},
	} {
		t.Run(name, func(t *testing.T) {
			forBoth(t, func(r *rig) {
				r.send("a", 0, ch(1), c.before)
				r.send("b", 0, ch(2), c.before)
				r.send("b", 60, heard(r.send("a", 100)))
				r.send("a", 200, c.after)
				r.send("b", 300, c.after)
				r.send("a", 400, c.after)
				r.send("b", 400, c.after)
				r.finish()
				r.expect(c.want...)
			})
		})
	}
}

func TestADisputeConcernsOnlyPredicatesThatHaveBothClocks(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.send("b", 60, heard(r.send("c", 100)))
		r.beat(300, "a", "b")
		r.finish()
		r.expect("clash clear 0-300")
	})
}

func TestOffsetsThatAMessageContradictsProveAndRefuteNothing(t *testing.T) {
	// b says that it is right, and is at least 2 ms slow.
	for name, c := range map[string]struct {
		first, second string
		takes         int64
		want          string
	}{
		"prove":  {"a", "b", 209, "clash possible 209 a/3 b/3"},
		"refute": {"b", "a", 211, "clash possible 211 a/3 b/3"},
	} {
		for _, receiptFirst := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				forBoth(t, func(r *rig) {
					r.send("a", 0, ch(1), offset(-1, 1))
					r.send("b", 0, ch(2), offset(-1, 1))
					sent := r.draft("a", 100)
					events := map[string][]*event.Event{"a": {sent}, "b": {r.draft("b", 98, heard(sent))}}
					events[c.first] = append(events[c.first], r.draft(c.first, 200, ch(7)), r.draft(c.first, 210, ch(3)))
					events[c.second] = append(events[c.second], r.draft(c.second, c.takes, ch(7)), r.draft(c.second, 220, ch(2)))
					for _, process := range map[bool][]string{false: {"a", "b"}, true: {"b", "a"}}[receiptFirst] {
						for _, ev := range events[process] {
							r.save(ev)
						}
					}
					r.beat(300, "a", "b")
					r.finish()
					if got := r.transcript(); !strings.Contains(got, c.want) || violations(r) != 1 {
						r.Fatalf("verdicts:\n%s\nwant %s", got, c.want)
					}
					if last := r.verdicts[len(r.verdicts)-1]; last.Measured {
						r.Fatal("contradicted offsets cannot confirm epsilon")
					}
				})
			})
		}
	}
}

func TestOffsetsDoNotOutweighTheMessageThatHandsOver(t *testing.T) {
	forBoth(t, func(r *rig) {
		r.send("a", 0, ch(7), offset(-1, 1))
		r.send("b", 0, ch(2), offset(-1, 1))
		r.send("b", 98, ch(7), heard(r.send("a", 100, ch(1))))
		r.beat(300, "a", "b")
		r.finish()
		r.expect("clash clear 0-300")
	})
}

func TestSkewThatAChainOfMessagesShowedLastsUntilALaterOneTheSameWay(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ relay, receipt int64 }{
		"the receiver is slow": {301, 237},
		"the sender is fast":   {236, 237},
		"no one hop is early":  {296, 292},
	} {
		for _, relayFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(name, relayFirst), func(t *testing.T) {
				forBoth(t, func(r *rig) {
					chain := func(sent, relayed, received int64) {
						events := []*event.Event{r.draft("c", relayed, heard(r.send("a", sent))), r.draft("c", relayed)}
						events = append(events, r.draft("b", received, heard(events[1])))
						if !relayFirst {
							events = append(events[2:], events[:2]...)
						}
						for _, ev := range events {
							r.save(ev)
						}
					}
					r.send("a", 0, ch(1))
					r.send("b", 0, ch(2))
					r.beat(200, "a", "b")
					chain(300, c.relay, c.receipt)
					r.send("a", 7000, ch(7))
					r.send("a", 7040, ch(1))
					r.send("b", 7005, ch(7))
					r.send("b", 7035, ch(2))
					chain(8000, 8001, 8002)
					r.beat(8100, "a", "b")
					r.finish()
					r.expect("clash clear 0-200", "clash uncertain skew 200-8002", "clash clear 8002-8100")
				})
			})
		}
	}
}

func TestAChainCountsAgainstClocksThatClaimToBeExact(t *testing.T) {
	forBoth(t, func(r *rig) {
		exact := offset(-1, 1)
		r.send("a", 0, ch(1), exact)
		r.send("b", 0, ch(2), exact)
		r.send("b", 37, heard(r.send("c", 101, exact, heard(r.send("a", 100)))))
		r.beat(200, "a", "b")
		r.beat(300, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-300")
	})
}

func TestSkewThatAChainShowedHoldsForANewRule(t *testing.T) {
	for _, source := range []string{clash, everyone} {
		r := started(t, source)
		r.send("b", 37, heard(r.send("c", 101, heard(r.send("a", 100)))))
		r.beat(200, "a", "b")
		r.beat(250, "a", "b")
		r.apply(strings.Replace(source, "name: clash", "name: other", 1), 300)
		r.beat(400, "a", "b")
		r.finish()
		r.expect("clash uncertain skew 0-300", "other uncertain skew 300-400")
	}
}

func TestSkewThatAWideEpsilonAllowedCountsUnderANarrowerOne(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	for name, c := range map[string]struct {
		play func(r *rig)
		want string
	}{
		"a message": {func(r *rig) { r.send("b", 35, heard(r.send("a", 100))) }, "uncertain skew"},
		"a message, and a later one in time": {func(r *rig) {
			r.send("b", 35, heard(r.send("a", 100)))
			r.send("b", 149, heard(r.send("a", 150)))
		}, "clear"},
		"a step": {func(r *rig) { r.send("b", 100, stepped(65)) }, "uncertain skew"},
		"a reading that goes back": {func(r *rig) {
			r.send("b", 100, arrived(101))
			r.send("b", 40, arrived(106))
		}, "uncertain skew"},
		"a reading that goes back, and prompt frames": {func(r *rig) {
			r.send("b", 100, arrived(101))
			r.send("b", 40, arrived(106))
			r.send("b", 150, arrived(151))
		}, "clear"},
	} {
		for _, source := range []string{clash, everyone} {
			// A new rule reads the events before its time, and a changed one passes over them.
			for _, rule := range []string{"clash", "other"} {
				t.Run(name, func(t *testing.T) {
					r := started(t, strings.Replace(source, "5ms", "100ms", 1))
					r.apply(strings.Replace(source, "name: clash", "name: "+rule, 1), 300)
					c.play(r)
					for at := int64(200); at <= 1000; at += 80 {
						r.beat(at, "a", "b")
					}
					r.finish()
					if want := rule + " " + c.want + " 300-"; !strings.HasPrefix(r.transcript()[strings.LastIndex(r.transcript(), "\n")+1:], want) {
						t.Errorf("verdicts:\n%s\nwant them to end with %s", r.transcript(), want)
					}
				})
			}
		}
	}
}
