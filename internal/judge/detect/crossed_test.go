package detect_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// In these tests b's clock is behind, so it seems to hear of a's changes before they are made.

// bothOn5 are rules that hold while a and b are on channel 5.
var bothOn5 = map[string]string{
	"neighbours": "over: neighbours, when: a.ch == b.ch",
	"pairs":      "over: pairs, processes: ['a*', 'b*'], when: a.ch == b.ch",
	"lists":      "over: pairs, processes: [a, b], when: 'sets.intersects([a.ch], [b.ch])'",
	"all":        "over: all, processes: [a, b], when: p.ch == 5",
	"count":      "over: all, processes: [a, b], at_least: 2, when: p.ch == 5",
}

func crossingRig(t *testing.T, rule string) *rig {
	t.Helper()
	return newRig(t, fmt.Sprintf("epsilon: 5ms\ntopology: [[a, b]]\nrules:\n  - {name: r, %s}\n", rule))
}

func (r *rig) expectNoClear() {
	r.Helper()
	for _, v := range r.verdicts {
		if v.Status == verdict.Clear && v.From < v.To {
			r.Fatalf("some time is clear:\n%s", r.transcript())
		}
	}
}

func TestNoTimeIsClearWhileARuleHoldsThroughChangesThatSeemToCross(t *testing.T) {
	changes := map[string]func(r *rig){
		"once": func(r *rig) { r.send("b", 198, ch(5), heard(r.send("a", 200, ch(5)))) },
		"closed late": func(r *rig) {
			r.send("a", 198)
			rest := []*event.Event{r.draft("a", 199), r.draft("a", 200, ch(5))}
			r.send("b", 197, ch(5), heard(rest[1]))
			r.send("b", 250)
			r.save(rest[0])
			r.save(rest[1])
		},
		"through a late relay": func(r *rig) {
			relayed := r.draft("c", 200, heard(r.send("a", 200, ch(5))))
			r.send("b", 198, ch(5), heard(relayed))
			r.beat(250, "a", "b")
			r.save(relayed)
		},
		"all the time": func(r *rig) {
			for at := int64(200); at < 250; at += 2 {
				r.send("b", at-3, ch(5), heard(r.send("a", at, ch(5))))
			}
		},
	}
	for form, rule := range bothOn5 {
		for _, lasting := range []string{"", ", for: 0s", ", for: 20ms", ", for: 150ms"} {
			for name, change := range changes {
				t.Run(form+lasting+"/"+name, func(t *testing.T) {
					r := crossingRig(t, rule+lasting)
					r.send("a", 100, ch(5))
					r.send("b", 100, ch(5))
					change(r)
					r.beat(300, "a", "b")
					r.finish()
					r.expectNoClear()
					if got := r.transcript(); lasting != "" && (!strings.HasPrefix(got, "r proven 100 a/1 b/1") || strings.Count(got, "a/") > 1 || strings.Contains(got, "skew")) {
						t.Fatalf("want one unbroken stretch:\n%s", got)
					}
				})
			}
		}
	}
}

// The two states that seem to be in force together do not even match.
func TestNoTimeIsClearInAHandoverThatKeepsARuleTrue(t *testing.T) {
	for _, lasting := range []string{"", ", for: 20ms"} {
		r := crossingRig(t, "over: neighbours, when: a.ch == 5 || b.ch == 5"+lasting)
		r.send("a", 100, ch(1))
		r.send("b", 100, ch(5))
		r.send("b", 198, ch(1), heard(r.send("a", 200, ch(5))))
		r.beat(300, "a", "b")
		r.finish()
		r.expectNoClear()
	}
}

func TestChangesThatSeemToCrossLeaveNoDoubtIfTheRuleLapses(t *testing.T) {
	for form, rule := range bothOn5 {
		for _, channels := range [][2]int64{{1, 5}, {5, 2}, {1, 2}} {
			t.Run(fmt.Sprint(form, channels), func(t *testing.T) {
				r := crossingRig(t, rule)
				r.send("a", 100, ch(5))
				r.send("b", 100, ch(channels[0]))
				r.send("b", 198, ch(5), heard(r.send("a", 200, ch(channels[1]))))
				r.beat(300, "a", "b")
				r.finish()
				if got := r.transcript(); strings.Contains(got, "skew") {
					t.Fatalf("needless doubt:\n%s", got)
				}
			})
		}
	}
}

func TestTwoMembersThatCrossLeaveNoDoubtWhileTwoOthersHandOver(t *testing.T) {
	r := crossingRig(t, "over: all, processes: [a, b, c, d], when: p.ch == 5")
	for _, process := range []string{"a", "b", "c"} {
		r.send(process, 100, ch(5))
	}
	r.send("d", 100, ch(1))
	r.send("b", 198, ch(5), heard(r.send("a", 200, ch(5))))
	r.send("d", 198, ch(5), heard(r.send("c", 200, ch(1))))
	r.beat(300, "a", "b", "c", "d")
	r.finish()
	r.expect("r clear 100-300")
}

func TestNoTimeIsClearWhileTwoMembersOfACrowdCross(t *testing.T) {
	members := []string{"a", "b"}
	for i := range 68 {
		members = append(members, fmt.Sprint("m", i))
	}
	r := crossingRig(t, "over: all, when: p.ch == 5, processes: ["+strings.Join(members, ", ")+"]")
	for _, process := range members {
		r.send(process, 100, ch(5))
	}
	r.send("b", 998, ch(5), heard(r.send("a", 1000, ch(5))))
	r.beat(2000, members...)
	r.finish()
	r.expectNoClear()
}

// The message that ends the doubt is the one that seems to cross.
func TestNoTimeIsClearBetweenADoubtAndChangesThatSeemToCross(t *testing.T) {
	for form, rule := range bothOn5 {
		for _, lasting := range []string{"", ", for: 20ms", ", for: 10m"} {
			t.Run(form+lasting, func(t *testing.T) {
				r := crossingRig(t, rule+lasting)
				r.send("a", 100, ch(5))
				r.send("b", 100, ch(5))
				r.send("b", 142, ch(5), heard(r.send("a", 150, ch(5))))
				r.send("b", 198, ch(5), heard(r.send("a", 200, ch(5))))
				r.beat(300, "a", "b")
				r.finish()
				r.expectNoClear()
			})
		}
	}
}

func TestAShortStretchIsClearThoughItBeginsWithChangesThatSeemToCross(t *testing.T) {
	for form, rule := range bothOn5 {
		t.Run(form, func(t *testing.T) {
			r := crossingRig(t, rule+", for: 10m")
			r.send("a", 100, ch(5))
			r.send("b", 100, ch(1))
			r.send("b", 197, ch(5), heard(r.send("a", 199, ch(5))))
			r.send("b", 198, ch(5), heard(r.send("a", 200, ch(5))))
			r.send("a", 800, ch(1))
			r.beat(900, "a", "b")
			r.finish()
			for _, v := range r.verdicts {
				if v.Status != verdict.Clear && v.To-v.From > 2e6 {
					t.Fatalf("needless doubt:\n%s", r.transcript())
				}
			}
		})
	}
}

func TestAStretchIsProvenWhileItsChangesKeepCrossing(t *testing.T) {
	for form, rule := range bothOn5 {
		t.Run(form, func(t *testing.T) {
			r := crossingRig(t, rule+", for: 50ms")
			r.send("a", 100, ch(5))
			r.send("b", 100, ch(5))
			for at := int64(110); at < 300; at += 2 {
				r.send("b", at-3, ch(5), heard(r.send("a", at, ch(5))))
			}
			r.expect("r proven 100 a/1 b/1")
		})
	}
}
