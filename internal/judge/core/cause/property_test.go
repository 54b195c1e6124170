package cause_test

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/model/verdict"
	"github.com/skewmon/skewmon/internal/testbed/coretest"
	"github.com/skewmon/skewmon/internal/testbed/oracle"
	"github.com/skewmon/skewmon/internal/testbed/truetime"
)

var shown = flag.Int64("episode", 0, "print the events and verdicts of this episode")

// form is a rule, and what truly violates it: so many of some members on a channel of 7 or more.
type form struct {
	name, text string
	among      []string
	atLeast    int
	lasts      bool
}

var forms = []form{
	{"pair", "over: neighbours, when: a.ch >= 7 && b.ch >= 7", members[:2], 2, false},
	{"all", "over: all, processes: [p0, p1, p2], when: p.ch >= 7", members, 3, false},
	{"count", "over: all, processes: [p0, p1, p2], at_least: 2, when: p.ch >= 7", members, 2, false},
	{"sum", "over: all, processes: [p0, p1, p2], sum: 'p.ch >= 7 ? p.ch : 0', above: 13", members, 2, false},
	{"pair-for", "over: pairs, processes: [p0, p1], for: LENGTH, when: a.ch >= 7 && b.ch >= 7", members[:2], 2, true},
	{"all-for", "over: all, processes: [p0, p1, p2], for: LENGTH, when: p.ch >= 7", members, 3, true},
	{"count-for", "over: all, processes: [p0, p1, p2], for: LENGTH, at_least: 2, when: p.ch >= 7", members, 2, true},
}

func (w *world) rules() string {
	source := "epsilon: 5ms\ntopology: [[p0, p1]]\nfold: false\nrules:\n"
	for _, f := range forms {
		source += fmt.Sprintf("  - {name: %s, %s}\n", f.name, f.text)
	}
	return strings.ReplaceAll(source, "LENGTH", time.Duration(w.length).String())
}

// outcome is what one rule said of one episode.
type outcome struct {
	// cited has the certainty of each witness.
	cited          map[string]bool
	proven         bool
	relay, skew    bool
	late, repeated bool
}

func (o outcome) violated() bool { return len(o.cited) > 0 }

type episodeOfRule struct {
	rule    string
	episode int64
}

func outcomesOf(t *testing.T, verdicts []verdict.Verdict) map[episodeOfRule]outcome {
	all, newest := map[episodeOfRule]outcome{}, map[string]int64{}
	for _, v := range verdicts {
		name := fmt.Sprint(v.Rule, v.Processes)
		if v.From < newest[name] {
			t.Errorf("%s is out of order", oracle.Describe(v))
		}
		newest[name] = v.From
		rule, _, _ := strings.Cut(v.Rule, verdict.Via)
		for n := episodeOf(v.From); n <= episodeOf(max(v.From, v.To-1)) && v.Status != verdict.Clear; n++ {
			o := all[episodeOfRule{rule, n}]
			if o.relay, o.skew = o.relay || v.Reason == verdict.Relay, o.skew || v.Reason == verdict.Skew && !v.Crosses(); v.Status == verdict.Violated {
				if o.cited == nil {
					o.cited = map[string]bool{}
				}
				_, again := o.cited[oracle.Cited(v)]
				o.cited[oracle.Cited(v)], o.proven, o.late, o.repeated = v.Proven, o.proven || v.Proven, o.late || v.Late(), o.repeated || again
			}
			all[episodeOfRule{rule, n}] = o
		}
	}
	return all
}

// Relays are late, dead, restarted, slow and fast. One judge, three that ask each other, and one that has the whole trace are held
// to true time, to the saved chains, and to each other.
func TestRelaysAndShardsChangeNoAnswer(t *testing.T) {
	for seed := range truetime.Seeds(24, 56, 85, 1237, 1541, 2798, 104392, 107602) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			drawWorld(seed).check(t, []time.Duration{never, 2975 * time.Millisecond}[seed%2])
		})
	}
}

// A rule that asked one question at a time would fall behind by more than its patience.
func TestSlowAnswersChangeNone(t *testing.T) {
	for seed := range truetime.Seeds(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := drawWorld(seed)
			for _, s := range w.senders {
				s.cut, s.returns, s.restarts = int64(never), 0, false
			}
			w.prompt, w.episodes, w.roundTrip = true, 100, 450*time.Millisecond
			w.check(t, never)
		})
	}
}

func (w *world) check(t *testing.T, restartEvery time.Duration) {
	w.play()
	whole := coretest.NewRig(t, w.rules(), w.config())
	for _, h := range w.bySaving() {
		whole.Put(coretest.FrameOf(h.Event))
	}
	runs := map[string][]verdict.Verdict{"the trace": whole.Finish()}
	runs["one shard"], runs["three shards"] = newShards(t, w, false).run(restartEvery), newShards(t, w, true).run(restartEvery)
	want := outcomesOf(t, runs["the trace"])
	for _, name := range slices.Sorted(maps.Keys(runs)) {
		w.checkChains(t, name, runs[name])
		got := outcomesOf(t, runs[name])
		for _, f := range forms {
			w.checkTruth(t, name, f, got)
			w.compare(t, name, f, got, want)
		}
		w.show(t, name, runs[name])
	}
	if t.Failed() {
		t.Logf("-plays 1 -first-play SEED -episode N shows more of %v", w)
	}
}

// lostBefore reports whether a member's event of an episode comes after one that is lost.
func (w *world) lostBefore(episode int64) bool {
	seen := map[*happening]bool{}
	for _, h := range w.events {
		if episodeOf(coretest.T0+h.truly) == episode && slices.Contains(members, h.Process) {
			h.past(seen, 0)
		}
	}
	return slices.ContainsFunc(w.events, func(h *happening) bool { return seen[h] && h.saved >= never })
}

func (w *world) checkTruth(t *testing.T, judge string, f form, got map[episodeOfRule]outcome) {
	longest := w.longest(f.among, f.atLeast)
	for n := int64(1); n <= w.episodes; n++ {
		o, truly := got[episodeOfRule{f.name, n}], longest[n] > 0 && (!f.lasts || longest[n] > w.length)
		switch {
		case o.proven && !truly:
			t.Errorf("%s, %s, episode %d: a false proof", judge, f.name, n)
		case truly && !o.violated() && !o.skew && (!o.relay || !w.lostBefore(n)):
			t.Errorf("%s, %s, episode %d: a true violation is not reported", judge, f.name, n)
		case o.relay && w.prompt:
			t.Errorf("%s, %s, episode %d: a relay that is well is doubted", judge, f.name, n)
		case o.repeated && f.name == "pair":
			t.Errorf("%s, %s, episode %d: a pair is reported twice", judge, f.name, n)
		}
	}
}

// checkChains fails if saved stamps show that one of a violation's states ended before another began.
func (w *world) checkChains(t *testing.T, judge string, verdicts []verdict.Verdict) {
	states := w.states()
	for _, v := range verdicts {
		var cited []state
		for i := 0; v.Status == verdict.Violated && i < len(v.Intervals); i++ {
			cited = append(cited, states[slices.IndexFunc(states, func(s state) bool {
				return s.opener.Stream == v.Intervals[i].Stream && s.opener.Seq == v.Intervals[i].Seq
			})])
		}
		for _, later := range cited {
			past := later.opener.past(map[*happening]bool{}, later.opener.truly-episodeGap)
			if slices.ContainsFunc(cited, func(s state) bool { return past[s.closer] }) {
				t.Errorf("%s, episode %d: messages rule out %s", judge, episodeOf(v.From), oracle.Describe(v))
			}
		}
	}
}

// compare allows only for the contract's wait. A proof whose relay comes after that is not made, and a stretch is measured without it:
// it goes on across a break that only that relay shows, and one that clocks in doubt may have made long enough may stay in doubt.
func (w *world) compare(t *testing.T, judge string, f form, got, want map[episodeOfRule]outcome) {
	for n := int64(1); n <= w.episodes; n++ {
		g, x := got[episodeOfRule{f.name, n}], want[episodeOfRule{f.name, n}]
		switch {
		case f.lasts && !w.prompt && !g.proven && (g.violated() && !x.violated() || !g.violated() && g.skew):
		case g.violated() != x.violated():
			t.Errorf("%s, %s, episode %d: violated is %t, unlike in the trace", judge, f.name, n, g.violated())
		case w.large && f.atLeast < len(f.among):
			// A large count need not find a proof wherever there is one.
		case g.proven != x.proven && (g.proven || w.prompt):
			t.Errorf("%s, %s, episode %d: proven is %t, unlike in the trace", judge, f.name, n, g.proven)
		case f.name == "pair" && !maps.EqualFunc(g.cited, x.cited, func(a, b bool) bool { return a == b || b && !w.prompt }):
			t.Errorf("%s, %s, episode %d: it cites %v, and the trace %v", judge, f.name, n, g.cited, x.cited)
		}
	}
}

func (w *world) show(t *testing.T, judge string, verdicts []verdict.Verdict) {
	if *shown == 0 {
		return
	}
	for _, h := range w.events {
		if judge == "one shard" && episodeOf(coretest.T0+h.truly) == *shown {
			t.Logf("%v #%d at %v reads %v ch %d, HLC %v+%d, heard %v, saved %v", h.Stream, h.Seq, time.Duration(h.truly), time.Duration(h.Time-coretest.T0),
				h.channel, time.Duration(h.HLC.L-coretest.T0), h.HLC.C, h.Received, h.saved)
		}
	}
	for _, v := range verdicts {
		if episodeOf(v.From) == *shown && v.Status != verdict.Clear {
			t.Log(judge, oracle.Describe(v))
		}
	}
}
