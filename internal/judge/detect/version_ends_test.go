package detect_test

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
)

func versionOf(form, group string) string {
	return fmt.Sprintf("{epsilon: 5ms, rules: [{name: r, %s, processes: %s}]}", form, group)
}

const (
	everyMember = "over: all, when: p.ch == 1"
	twoOfThem   = "over: all, at_least: 2, when: p.ch == 1"
	eachPair    = "over: pairs, when: a.ch + b.ch == 2"
	ruleDropped = "{epsilon: 5ms, rules: [{name: other, over: all, processes: [x, y], when: p.ch == 1}]}"
)

// expectEnds checks that each group of rule r has ended, and that no change, which is dated 100 ms past a second, cut off a violation that it began.
func (r *rig) expectEnds() {
	r.Helper()
	newest := map[string]*verdict.Verdict{}
	for _, v := range r.verdicts {
		if v.Rule != "r" {
			continue
		}
		name := strings.Join(slices.Sorted(slices.Values(v.Processes)), ",")
		if before := newest[name]; before != nil && before.Status == verdict.Violated && v.Ended && v.To-before.From < ms && v.To/ms%1000 == 100 {
			r.Errorf("the violation of %s ends as it begins:\n%s", name, r.transcript())
		}
		newest[name] = v
	}
	for name, v := range newest {
		if !v.Ended {
			r.Errorf("nothing ends %s:\n%s", name, r.transcript())
		}
	}
}

func TestAListedGroupEndsIfTheNextVersionDoesNotCarryOn(t *testing.T) {
	for name, c := range map[string]struct{ form, before, after, third string }{
		"a pattern that gains a member": {everyMember, "[wa, wb]", "['w*'], size: 2", "wc"},
		"a member that never comes":     {twoOfThem, "[wa, wb, wc]", "[wa, wb, wc]", "x"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, versionOf(c.form, c.before))
			r.send("wa", 0, ch(1))
			r.send("wb", 0, ch(1))
			r.apply(versionOf(everyMember, c.after), 2100)
			r.send(c.third, 0, ch(1))
			r.beat(4000, "wa", "wb", c.third)
			r.pass(6 * time.Second)
			r.apply(ruleDropped, 10_100)
			r.beat(12_000, "wa", "wb", c.third)
			r.pass(6 * time.Second)
			r.expectEnds()
		})
	}
}

func TestAListedGroupEndsIfAnotherGroupOvertakesIt(t *testing.T) {
	r := newRig(t, versionOf(everyMember, "[wa, wb]"))
	r.send("wa", 0, ch(1))
	r.send("wb", 0, ch(1))
	r.beat(2000, "wa", "wb")
	r.apply(versionOf(twoOfThem, "['w*'], size: 2"), 4100)
	r.send("wc", 0, ch(1))
	r.beat(10_000, "wb", "wc")
	r.pass(12 * time.Second)
	r.apply(ruleDropped, 20_100)
	r.beat(22_000, "wa", "wb", "wc")
	r.pass(6 * time.Second)
	r.expectEnds()
}

func someVersion(random *rand.Rand) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	group := pick("[wa, wb]", "[wb, wa]", "[wa, wb, wc]", "[wa, wb, wc]", "['w*']", "['w*'], size: 2", "['w*'], size: 3", "[wa, 'w*']")
	form := pick(everyMember, "over: all, when: p.ch >= 1", twoOfThem, eachPair)
	if form == eachPair {
		group, _, _ = strings.Cut(group, ", size")
	}
	return versionOf(form, group+pick("", "", ", for: 1s"))
}

// The states hold throughout, while the rule changes and is at last dropped. Members lag and restart, and one may never come.
func TestEveryGroupEndsHoweverItsRuleChanges(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			playVersions(t, seed).expectEnds()
		})
	}
}

func playVersions(t *testing.T, seed uint64) *rig {
	const last = 20_000
	random := rand.New(rand.NewPCG(seed, 0))
	version := someVersion(random)
	t.Log(version)
	r := newRig(t, version)
	if random.IntN(2) == 0 {
		// Another shard has some of the groups.
		r.config.Owns = func(_ string, processes []string) bool {
			hash := fnv.New32()
			hash.Write(fmt.Append(nil, seed, slices.Sorted(slices.Values(processes))))
			return hash.Sum32()>>8%3 > 0
		}
		r.restore()
	}
	thirdComes, closed := random.Int64N(2)*random.Int64N(last), map[string]bool{}
	catchUp := func(process string, now int64) {
		if closed[process] {
			closed[process] = false
			r.send(process, now, restarted, ch(1))
			return
		}
		if _, begun := r.streams[process]; !begun {
			r.send(process, random.Int64N(2)*random.Int64N(now), ch(1))
		}
		if closed[process] = now < last && random.IntN(20) == 0; closed[process] {
			r.send(process, now, ends)
		} else {
			r.send(process, now)
		}
	}
	members := []string{"wa", "wb", "wc"}[:2+min(random.IntN(4), 1)]
	for now := int64(2000); now <= last+14_000; now += 2000 {
		for _, process := range members {
			if now > last || random.IntN(3) > 0 && (process != "wc" || now > thirdComes) {
				catchUp(process, now)
			}
		}
		if len(members) == 2 && random.IntN(8) == 0 {
			r.GiveUp("wc", 0)
		}
		if now == last {
			r.apply(ruleDropped, now+100)
		} else if now < last && random.IntN(3) > 0 {
			if random.IntN(2) > 0 {
				version = someVersion(random)
			}
			t.Log((r.apply(version, now+100+2000*random.Int64N(2))-t0)/ms, version)
		}
		r.pass(2 * time.Second)
	}
	return r
}
