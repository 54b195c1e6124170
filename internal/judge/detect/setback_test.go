package detect_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

const hour = 3_600_000

var setbackRules = map[string]string{
	"pair":    clash,
	"wide":    everyone,
	"large":   largeDuet,
	"pattern": "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: ['*'], when: a.ch == b.ch}\n",
	"roster":  "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: ['*'], size: 2, when: p.ch == 7}\n",
	"open":    "epsilon: 5ms\nrules:\n  - {name: clash, over: all, processes: ['*'], when: p.ch == 7}\n",
}

// setback has a and b clash for 100 ms at 8 s and at 10 s, and hand over cleanly at 9 s. The cluster's time goes back at 7 s.
type setback struct {
	// fast is the error of the cluster's time, in milliseconds.
	fast func(int64) int64
	// also changes b's event at a time. b's events from 6.5 s up to cutUntil are saved only then.
	also     func(at int64, ev *event.Event)
	cutUntil int64
}

// send saves the event that side i made at one time, at another.
func (s setback) send(r *rig, i int, at, now int64) {
	holds := [2][]int64{{8000, 8100, 8900, 10_000, 10_100}, {8100, 9100, 10_100}}[i]
	channel := int64(i)
	if slices.Contains(holds, at) {
		channel = 7
	}
	r.send([]string{"a", "b"}[i], at, around(0, 100), func(ev *event.Event) {
		if i == 1 && s.also != nil {
			s.also(at, ev)
		}
		if ev.Seq == 1 || slices.Contains(holds, at) != slices.Contains(holds, at-100) {
			ch(channel)(ev)
		}
		ev.Measured.Wall, ev.Measured.Arrived = s.fast(now)*ms, t0+(now+s.fast(now))*ms+100*us
	})
}

func (s setback) perform(r *rig) {
	for now, next := int64(0), int64(0); now <= 12_000; now += 100 {
		s.send(r, 0, now, now)
		for ; next <= now && (now < 6500 || now >= s.cutUntil); next += 100 {
			s.send(r, 1, next, now)
		}
		r.pass(100 * time.Millisecond)
	}
	r.pass(7 * time.Second)
}

// story lists the changes of status from the first violation on, with the start of each violation.
func (s setback) story(r *rig) string {
	var story []string
	last := map[string]int64{}
	for _, v := range r.verdicts {
		if len(v.Processes) != 2 || v.Processes[1] != "b" && v.Processes[0] != "b" {
			continue
		}
		if v.From < last[v.Rule] {
			r.Fatalf("the verdicts are out of order:\n%s", r.transcript())
		}
		last[v.Rule] = max(v.From, v.To)
		told := v.Status.String()
		if v.Status == verdict.Violated {
			told = fmt.Sprint((max(v.Intervals[0].Start, v.Intervals[1].Start) - t0) / ms)
		}
		if len(story) > 0 || v.Status == verdict.Violated {
			story = append(story, told)
		}
	}
	return strings.Join(slices.CompactFunc(story, func(a, b string) bool { return a == b && a[0] > '9' }), " ")
}

func TestViolationsAreReportedInOrderOnceTheClustersTimeIsSetBack(t *testing.T) {
	t.Parallel()
	const plain, doubted = "8100 clear 10100 clear", "8100 clear uncertain clear 10100 clear"
	setRight := until(7000, hour, 0)
	restarts := func(at int64, ev *event.Event) {
		if ev.Last = at == 9400; at == 9500 {
			restarted(ev)
		}
	}
	strays := func(at int64, ev *event.Event) {
		if 9400 <= at && at < 9700 {
			ev.Time += 20 * ms
			around(20, 100)(ev)
		}
	}
	exceptions := map[string]string{
		// A group of unknown size is judged 5 s late, so the second fall leaves its first violation in doubt.
		"twice/open": "10100 clear",
		// A pattern's member has no gap while it is away.
		"restart/pattern": plain, "restart/open": plain, "restart/roster": plain,
	}
	for name, s := range map[string]struct {
		setback
		want string
	}{
		"set right":      {setback{fast: setRight}, plain},
		"there and back": {setback{fast: between(3000, 7000, hour)}, plain},
		"for 1 s":        {setback{fast: between(6000, 7000, hour)}, plain},
		"twice":          {setback{fast: sum(setRight, from(9500, -hour))}, doubted},
		"by 3 s":         {setback{fast: until(7000, 3000, 0)}, plain},
		"while cut off":  {setback{fast: setRight, cutUntil: 11_000}, plain},
		"restart":        {setback{fast: setRight, also: restarts}, doubted},
		"skew":           {setback{fast: setRight, also: strays}, doubted},
	} {
		for kind, source := range setbackRules {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, source)
				s.perform(r)
				if got, want := s.story(r), cmp.Or(exceptions[name+"/"+kind], s.want); got != want {
					t.Fatalf("the story is %q, want %q:\n%s", got, want, r.transcript())
				}
			})
		}
	}
}

func TestAGroupIsJudgedWhenOneMemberShowsTheSetbackLate(t *testing.T) {
	t.Parallel()
	for kind, source := range setbackRules {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r, s := newRig(t, source), setback{fast: until(7000, hour, 0)}
			for now := int64(0); now <= 12_000; now += 100 {
				if s.send(r, 0, now, now); now <= 6000 || now >= 7500 {
					s.send(r, 1, now, now)
				}
				r.pass(100 * time.Millisecond)
			}
			r.pass(7 * time.Second)
			if got, want := s.story(r), "8100 clear 10100 clear"; got != want {
				t.Fatalf("the story is %q, want %q:\n%s", got, want, r.transcript())
			}
		})
	}
}

// newcomerClashes has c begin a second after the cluster's time is set right, and reports whether its clash with a is reported.
func newcomerClashes(r *rig, setRight int64, meanwhile func()) bool {
	for at := int64(0); at <= setRight+3000; at += 100 {
		fast := until(setRight, hour, 0)(at)
		for i, process := range []string{"a", "b", "c"}[:2+min(at/(setRight+1000), 1)] {
			channel := int64(i)
			if at == setRight+2000 && process != "b" {
				channel = 7
			}
			r.send(process, at, ch(channel), voice{back: always(100)}.event(at, at, fast))
		}
		if r.pass(100 * time.Millisecond); at == 500 {
			meanwhile()
		}
	}
	r.pass(7 * time.Second)
	return violations(r) > 0
}

func TestANewcomerIsJudgedAfterTheClustersTimeIsSetBack(t *testing.T) {
	listed := strings.Replace(largeDuet, "a, b,", "a, b, c,", 1)
	for _, source := range []string{setbackRules["pattern"], listed} {
		if r := newRig(t, source); !newcomerClashes(r, 2000, func() {}) {
			t.Errorf("the violation is not reported:\n%s", r.transcript())
		}
	}
}

func TestANewcomerIsJudgedByARuleThatWasAddedWhileTheClustersTimeWasFast(t *testing.T) {
	t.Parallel()
	const head = "epsilon: 5ms\nrules:\n  - {name: clash, "
	for kind, source := range map[string]string{
		"pattern": setbackRules["pattern"],
		"large":   strings.Replace(largeDuet, "a, b,", "a, b, c,", 1),
		"listed":  head + "over: pairs, processes: [a, b, c], when: a.ch == b.ch}\n",
		"all":     head + "over: all, processes: [a, c], when: p.ch == 7}\n",
		"open":    head + "over: all, processes: ['a*', 'c*'], when: p.ch == 7}\n",
		"roster":  head + "over: all, processes: ['a*', 'c*'], size: 2, when: p.ch == 7}\n",
	} {
		// A change whose date had not come stays pending. An `all` rule's search may not have reached one that had.
		for _, c := range []struct{ date, setRight int64 }{{1000, 8000}, {1000, 2000}, {9000, 8000}} {
			t.Run(fmt.Sprint(kind, "/", c), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, strings.NewReplacer("a.ch == b.ch", "a.ch < 0", "== 7", "< 0").Replace(source))
				if got := newcomerClashes(r, c.setRight, func() { r.apply(source, hour+c.date) }); got != (c.date < c.setRight) {
					t.Errorf("that the violation is reported is %v:\n%s", got, r.transcript())
				}
			})
		}
	}
}

func TestAProcessThatReturnsAfterASetbackBringsNoChangeForward(t *testing.T) {
	t.Parallel()
	source := setbackRules["pattern"]
	r, prompt := newRig(t, source), voice{back: always(100)}
	r.send("b", 0, ch(1), prompt.event(0, 0, hour))
	r.send("b", 100, prompt.event(100, 0, hour), ends)
	r.apply(strings.Replace(source, "a.ch == b.ch", "a.ch < 0", 1), 60_000)
	r.send("b", 2000, restarted, ch(1), prompt.event(2000, 0, 0))
	newcomersClash(r)
}

// newcomersClash requires that a clash of c and d from 3 s on is reported.
func newcomersClash(r *rig) {
	r.Helper()
	prompt := voice{back: always(100)}
	for at := int64(3000); at <= 5000; at += 100 {
		r.send("c", at, ch(7), prompt.event(at, at, 0))
		r.send("d", at, ch(7), prompt.event(at, at, 0))
		r.pass(100 * time.Millisecond)
	}
	if violations(r) == 0 {
		r.Errorf("the violation is not reported:\n%s", r.transcript())
	}
}

func TestACopyThatReplaysASetbackBringsNoChangeForward(t *testing.T) {
	t.Parallel()
	source := setbackRules["pattern"]
	r, prompt := newRig(t, source), voice{back: always(100)}
	r.config.Copied = func(process string) bool { return process == "b" }
	r.restore()
	r.apply(strings.Replace(source, "a.ch == b.ch", "a.ch < 0", 1), 60_000)
	r.send("b", 0, ch(1), prompt.event(0, 0, hour))
	r.send("b", 2000, prompt.event(2000, 0, 0))
	newcomersClash(r)
}

// The change is made after the setback, so its date is pushed to the fast time that the pair has decided.
func TestAPairThatReturnsAfterASetbackKeepsItsRuleUntilTheChangesDate(t *testing.T) {
	t.Parallel()
	r, prompt := newRig(t, clash), voice{back: always(100)}
	for at := int64(0); at <= 1000; at += 100 {
		r.send("a", at, ch(1), prompt.event(at, at, hour))
		r.send("b", at, ch(2), prompt.event(at, at, hour))
	}
	r.send("a", 1100, prompt.event(1100, 1100, hour))
	r.apply(strings.Replace(clash, "a.ch == b.ch", "a.ch < 0", 1), hour+1000)
	for at := int64(3000); at <= 5000; at += 100 {
		r.send("a", at, ch(from(4000, 6)(at)+1), prompt.event(at, at, 0))
		r.send("b", at, ch(7), prompt.event(at, at, 0))
		r.pass(100 * time.Millisecond)
	}
	if violations(r) == 0 {
		t.Errorf("the violation is not reported:\n%s", r.transcript())
	}
}

// Three members close before the fall. a and b return after it, and clash at 12 s. At 13 s only a is on the channel.
func TestAGroupWhoseMembersReturnAfterASetbackIsJudged(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"open", "roster"} {
		for _, c := range []struct{ closes, step int64 }{{1000, hour}, {7000, hour}, {1000, 12_000}, {2000, 10_000}, {7000, 6000}} {
			r, prompt := newRig(t, setbackRules[kind]), voice{back: always(100)}
			for at := int64(0); at <= 21_000; at += 250 {
				for _, process := range []string{"a", "b", "c"}[:3-min(at/8000, 1)] {
					channel := int64(1)
					if at == 12_000 || at == 13_000 && process == "a" {
						channel = 7
					}
					switch parts := []func(*event.Event){prompt.event(at, at, until(8000, c.step, 0)(at)), ch(channel)}; {
					case at == c.closes:
						r.send(process, at, append(parts, ends)...)
					case at == 10_000:
						r.send(process, at, append([]func(*event.Event){restarted}, parts...)...)
					case at < c.closes || at > 10_000:
						r.send(process, at, parts...)
					}
				}
				r.pass(250 * time.Millisecond)
			}
			if got := (setback{}).story(r); got != "12000 clear" || violations(r) != 1 {
				t.Errorf("%s, %+v: the story is %q:\n%s", kind, c, got, r.transcript())
			}
		}
	}
}
