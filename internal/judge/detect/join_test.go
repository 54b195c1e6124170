package detect_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

var groupSeeds = flag.Uint64("mishap-seeds", 1, "logs to try for each mishap of a large group")

const (
	groupSize   = 22
	groupRound  = 20 * ms
	groupRounds = 300
	// A pattern names the processes from this one on.
	firstOfPattern = "p10"
)

// A mishap befalls one process of a large group for a while.
type mishap func(p *peer, ev *event.Event)

var mishaps = map[string]mishap{
	"none":    func(*peer, *event.Event) {},
	"late":    func(p *peer, _ *event.Event) { p.late = true },
	"paused":  func(p *peer, _ *event.Event) { p.paused = true },
	"restart": func(p *peer, ev *event.Event) { p.restarts = p.IntN(4) == 0; ev.Last = p.restarts && p.IntN(2) == 0 },
	"gap":     func(p *peer, ev *event.Event) { ev.Gap = p.IntN(3) == 0 },
	"error":   func(_ *peer, ev *event.Event) { ev.State, _ = event.NewState() },
	"fast":    func(p *peer, _ *event.Event) { p.skew += 12 * ms },
	"slow":    func(p *peer, _ *event.Event) { p.skew -= 12 * ms },
	"future":  func(p *peer, _ *event.Event) { p.skew += int64(8 * time.Hour) },
	"coarse":  func(p *peer, _ *event.Event) { p.slack = 8 * ms },
	"carried": func(p *peer, _ *event.Event) { p.carried = true },
	"wall":    func(p *peer, _ *event.Event) { p.wall = 60 * ms },
	"blip":    func(p *peer, _ *event.Event) { p.skew += int64(p.IntN(5)/4) * (4*ms + ms/2) },
	"loose":   func(p *peer, _ *event.Event) { p.slack += p.Int64N(3 * ms) },
	"moved":   func(p *peer, _ *event.Event) { p.ref = uint64(p.IntN(3) / 2) },
	"leaves":  func(p *peer, ev *event.Event) { ev.Last, p.restarts, p.away = true, true, p.Int64N(8000*ms) },
	"edits":   func(*peer, *event.Event) {},
	"changes": func(*peer, *event.Event) {},
}

// peer makes the events of one process.
type peer struct {
	*rand.Rand
	last               event.Stamp
	own, stepped, next int64
	from, to           int
	// Three events in calm take one of so many channels.
	calm     int
	channels int64
	restarts bool
	unsent   []event.Frame
	fate
}

// fate is how a mishap leaves a peer for one event.
type fate struct {
	skew, slack, wall, away int64
	ref                     uint64
	late, paused, carried   bool
}

// entry is one step of a log: frames, then perhaps new rules, then a tick. With slice,
// registries act from then on as if they had grown large.
type entry struct {
	frames []event.Frame
	change *change
	slice  bool
}

// change gives the rule to the processes from number first on.
type change struct {
	first, epsilon int
	from           int64
}

func (p *peer) event(at int64, round int, bounds string, befall mishap, sender *peer) event.Frame {
	ev := &event.Event{Stream: p.last.Stream, Seq: p.last.Seq + 1}
	if p.restarts {
		p.restarts = false
		restarted(ev)
	}
	if ev.Seq == 1 || p.IntN(p.calm) < 3 {
		ch(p.Int64N(p.channels))(ev)
	}
	if p.fate = (fate{skew: p.own, slack: 1 + p.Int64N(ms/2)}); p.from <= round && round < p.to {
		befall(p, ev)
	}
	ev.Time = at + p.skew
	offset := event.Range{Lo: p.skew - p.slack, Hi: p.skew + p.slack}
	switch bounds {
	case "reported":
		ev.HasOffset, ev.Offset = true, offset
	case "measured":
		ev.Step, p.stepped = p.skew-p.own-p.stepped, p.skew-p.own
		ev.Measured = event.Measurement{N: 1, Acked: ev.Seq - 1, Wall: p.wall}
		if ev.Measured.Bounds[0] = (event.Bound{Ref: 7 + p.ref, Range: offset}); p.carried {
			ev.Measured.N, ev.Measured.Bounds[0].Ref = 2, event.CarriedRef
			ev.Measured.Bounds[1] = event.Bound{Ref: 7, Range: event.Range{Lo: offset.Lo - 500*ms, Hi: event.MaxTime / 2}}
		}
	}
	if ev.HLC.L = ev.Time; sender != p && sender.last.Seq > 0 && p.IntN(4) == 0 {
		ev.Received = []event.Stamp{sender.last}
	}
	for _, s := range append(slices.Clone(ev.Received), p.last) {
		if !s.HLC.Less(ev.HLC) {
			ev.HLC = event.HLC{L: s.HLC.L, C: s.HLC.C + 1}
		}
	}
	if p.last = stampOf(ev); ev.Last {
		// How much of a quicker return counts as a gap depends on when a pair runs.
		p.next += 30*ms + p.away
	}
	return frameOf(ev)
}

func groupLog(seed uint64, bounds, mishap string) []entry {
	rng := rand.New(rand.NewPCG(seed, 9))
	peers, calm, channels := make([]*peer, groupSize), []int{4, 4, 200}[rng.IntN(3)], []int64{120, 1000}[rng.IntN(2)]
	if mishap == "none" {
		calm, channels = 4, 120
	}
	for i := range peers {
		p := &peer{Rand: rng, calm: calm, channels: channels, own: rng.Int64N(2*ms) - ms, next: t0 + rng.Int64N(400*ms), from: rng.IntN(3 * groupRounds)}
		p.last.Stream, p.to = event.Stream{Process: fmt.Sprintf("p%02d", i), Incarnation: 1}, min(p.from+1+rng.IntN(80), groupRounds-30)
		peers[i] = p
	}
	log, epsilon := make([]entry, groupRounds), 5
	for round := range log {
		now := t0 + int64(round+1)*groupRound
		for {
			p := slices.MinFunc(peers, func(a, b *peer) int { return int(a.next - b.next) })
			if p.next >= now {
				break
			}
			p.unsent = append(p.unsent, p.event(p.next, round, bounds, mishaps[mishap], peers[rng.IntN(groupSize)]))
			if p.next += 1 + int64(rng.ExpFloat64()*float64(30*ms)); p.paused {
				p.next += int64(p.to-round) * groupRound
			}
		}
		for _, p := range peers {
			if !p.late && rng.IntN(2) == 0 || round == groupRounds-1 {
				log[round].frames, p.unsent = append(log[round].frames, p.unsent...), nil
			}
		}
		switch from := now + 10*ms + rng.Int64N(3000*ms); {
		case mishap == "changes" && rng.IntN(25) == 0:
			log[round].change = &change{rng.IntN(4), 5 + rng.IntN(6)/5, from}
		case mishap == "edits" && rng.IntN(50) == 0:
			epsilon++
			log[round].change = &change{rng.IntN(4) / 3, epsilon, from - rng.Int64N(2)*(from-now-10*ms)}
		}
	}
	log[rng.IntN(groupRounds)].slice = true
	return log
}

// rules writes the same predicates over pairs, over a pattern's pairs, or over the neighbours of a
// small or a large topology. A form may go on with /groups or /values.
func (c change) rules(form, when string) string {
	switch base, variant, _ := strings.Cut(form, "/"); variant {
	case "groups":
		return inTwoGroups(c.rules(base, when))
	case "values":
		return c.withSeparations(c.rules(base, when))
	}
	var names, edges []string
	for i := c.first; i < groupSize; i++ {
		for _, name := range names {
			edges = append(edges, fmt.Sprintf("[%s, p%02d]", name, i))
		}
		names = append(names, fmt.Sprintf("p%02d", i))
	}
	if form == "pattern" {
		names = append(names[:10-c.first], "'p[12]*'")
	}
	over := "pairs, processes: [" + strings.Join(names, ", ") + "]"
	if form == "neighbours" || form == "network" {
		over = "neighbours"
	}
	// Processes that never begin make the topology large enough for a join.
	for i := 0; i <= 100 && form == "network"; i++ {
		for j := range i {
			edges = append(edges, fmt.Sprintf("[x%d, x%d]", j, i))
		}
	}
	return fmt.Sprintf("epsilon: %dms\ntopology: [%s]\nrules:\n  - {name: r, over: %s, when: '%s'}\n", c.epsilon, strings.Join(edges, ", "), over, when)
}

// replay applies a log. A restless replica has several cores, and often restarts.
func replay(t *testing.T, log []entry, form, when string, restless bool) *rig {
	t.Helper()
	r := newRig(t, change{epsilon: 5}.rules(form, when))
	r.replay(log, form, when, restless)
	return r
}

func (r *rig) replay(log []entry, form, when string, restless bool) {
	r.Helper()
	for i, e := range log {
		offers := make([]track.Offer, len(e.frames))
		for j := range offers {
			offers[j].Frame = &e.frames[j]
		}
		r.offerAll(offers)
		if j := slices.IndexFunc(offers, func(o track.Offer) bool { return o.Status != track.Saved }); j >= 0 {
			r.Fatalf("%+v", offers[j].Result)
		}
		if e.change != nil {
			r.config.Rules = parse(r, e.change.rules(form, when))
			r.SetRules(r.config.Rules, e.change.from)
		}
		if e.slice {
			r.SliceRegistries()
		}
		if restless && i%7 == 0 {
			r.config.Cores = 3
			r.restore()
		}
		r.Tick(time.Duration(groupRound))
		r.settle()
	}
}

// finishByName forgets the predicates' IDs. Readers cannot tell the versions of a pair apart, unless by their epsilon.
func (r *rig) finishByName() {
	r.finish()
	for _, v := range r.verdicts {
		v.Predicate = &verdict.Predicate{ID: uint32(v.Epsilon), Rule: v.Rule, Processes: v.Processes}
	}
}

// transcripts gives each pair's transcript.
func (r *rig) transcripts() map[string]string {
	pairs, texts := map[string][]*verdict.Verdict{}, map[string]string{}
	for _, v := range r.verdicts {
		name := fmt.Sprint(v.Rule, slices.Sorted(slices.Values(v.Processes)))
		pairs[name] = append(pairs[name], v)
	}
	for name, verdicts := range pairs {
		texts[name] = (&rig{verdicts: verdicts}).transcript()
	}
	return texts
}

// absenceBlur is the most by which a label in these logs differs from its reading, near an absence.
const absenceBlur = 2 * ms

// absences holds, for each process, the times from a last event to the next one.
type absences map[string][]event.Range

func absencesIn(log []entry) absences {
	all, decoders := absences{}, map[string]*event.Decoder{}
	for _, e := range log {
		for _, f := range e.frames {
			if f.Process < firstOfPattern {
				// The rule lists it, so it is waited for.
				continue
			}
			d := cmp.Or(decoders[f.Process], &event.Decoder{})
			decoders[f.Process] = d
			for d.Open(&f); d.Next(); {
				if own := all[f.Process]; len(own) > 0 && own[len(own)-1].Hi == math.MaxInt64 {
					own[len(own)-1].Hi = d.Head.Time + absenceBlur
				}
				if d.Head.Last {
					all[f.Process] = append(all[f.Process], event.Range{Lo: d.Head.Time - absenceBlur, Hi: math.MaxInt64})
				}
			}
		}
	}
	return all
}

// outside returns the verdicts without the empty spans that end predicates, and with their gaps cut
// down to the time in which both processes were present.
func (a absences) outside(verdicts []*verdict.Verdict) (kept []*verdict.Verdict) {
	for _, v := range verdicts {
		if v.Reason != verdict.Gap {
			if !v.Ended || v.From < v.To {
				kept = append(kept, v)
			}
			continue
		}
		away := slices.Concat(a[v.Processes[0]], a[v.Processes[1]], []event.Range{{Lo: v.To, Hi: v.To}})
		slices.SortFunc(away, func(x, y event.Range) int { return cmp.Compare(x.Lo, y.Lo) })
		from := v.From
		for _, r := range away {
			if part := *v; from < min(r.Lo, v.To) {
				part.From, part.To = from, min(r.Lo, v.To)
				kept = append(kept, &part)
			}
			from = max(from, r.Hi)
		}
	}
	return kept
}

// check requires that no span lies in an absence, except a gap that leads up to a violation just
// past its start, and that a pair whose member never returns says that it has ended.
func (a absences) check(t *testing.T, verdicts []*verdict.Verdict) {
	t.Helper()
	last := map[string]*verdict.Verdict{}
	for i, v := range verdicts {
		last[fmt.Sprint(v.Processes)] = v
		bridges := func() bool {
			next := slices.IndexFunc(verdicts[i+1:], func(w *verdict.Verdict) bool { return slices.Equal(w.Processes, v.Processes) })
			return v.Reason == verdict.Gap && next >= 0 && verdicts[i+1+next].Status == verdict.Violated && verdicts[i+1+next].From == v.To
		}
		for _, r := range slices.Concat(a[v.Processes[0]], a[v.Processes[1]]) {
			if from, to := max(v.From, r.Lo+2*absenceBlur), min(v.To, r.Hi-2*absenceBlur); from < to && !bridges() {
				t.Fatalf("%v is %v from %d to %d, while one was away", v.Processes, v.Status, (from-t0)/ms, (to-t0)/ms)
			}
		}
	}
	for _, v := range last {
		away := slices.Concat(a[v.Processes[0]], a[v.Processes[1]])
		if !v.Ended && v.Processes[0] >= firstOfPattern && slices.ContainsFunc(away, func(r event.Range) bool { return r.Hi == math.MaxInt64 && r.Lo < t0+(groupRounds-30)*groupRound }) {
			t.Fatalf("%v never ends", v.Processes)
		}
	}
}

// compareForms requires a rule over pairs to give the verdicts of one over neighbours,
// on any replica.
func compareForms(t *testing.T, log []entry, form, when string) {
	t.Helper()
	plain, filed := replay(t, log, "neighbours", when, false), replayOnReplicas(t, log, form, when)
	plain.finishByName()
	filed.finishByName()
	if form == "pattern" {
		// A member that has left is not waited for, so its absence is no gap.
		absences := absencesIn(log)
		absences.check(t, filed.verdicts)
		for _, r := range []*rig{plain, filed} {
			r.verdicts = absences.outside(r.verdicts)
		}
	}
	expectSame(t, filed.transcripts(), plain.transcripts())
}

func expectSame(t *testing.T, got, want map[string]string) {
	t.Helper()
	if !maps.Equal(want, got) {
		for name := range want {
			if want[name] != got[name] {
				t.Fatalf("%s gives:\n%s\nwant:\n%s", name, got[name], want[name])
			}
		}
		t.Fatalf("%d predicates, want %d", len(got), len(want))
	}
}

func TestAJoinChangesNoVerdict(t *testing.T) {
	var logs uint64
	for _, mishap := range slices.Sorted(maps.Keys(mishaps)) {
		for _, bounds := range []string{"none", "reported", "measured"} {
			if mishap == "future" && bounds == "none" {
				// The leap looks like idleness, so what is published depends on when a pair runs.
				continue
			}
			for range *groupSeeds {
				logs++
				seed := logs
				// A clock that is hours ahead reaches code that the other mishaps do not.
				if testing.Short() && seed%7 != 0 && mishap != "future" {
					continue
				}
				t.Run(fmt.Sprint(mishap, "/", bounds, "/", seed), func(t *testing.T) {
					t.Parallel()
					form, when := []string{"pairs", "pattern", "network"}[(seed+seed/3)%3], "a.ch == b.ch"
					if mishap == "changes" && form == "pattern" {
						form = "pairs"
					}
					if seed%4 == 1 || seed%4 == 2 {
						when = "a.ch - b.ch < 2 && b.ch - a.ch < 2"
					}
					compareForms(t, groupLog(seed, bounds, mishap), form, when)
				})
			}
		}
	}
}

// Each change leaves p00's pairs a parked successor under the same rule.
func TestWithdrawnChangesLeaveTheRunningPairsListed(t *testing.T) {
	t.Parallel()
	log := groupLog(1, "measured", "none")
	for i := range 4 {
		log[50+i].change = &change{first: (i + 1) % 2, epsilon: 5, from: t0 + int64(10+i)*1000*ms}
	}
	log[60].change = &change{epsilon: 5, from: t0 + 5000*ms}
	compareForms(t, log, "pairs", "a.ch == b.ch")
}

func TestAFailedReadWhileAPairTakesOverIsAnError(t *testing.T) {
	const pattern = "epsilon: %dms\nrules:\n  - {name: r, over: pairs, processes: ['*'], when: a.ch == b.ch}\n"
	for failAt := 1; ; failAt++ {
		r := newRig(t, fmt.Sprintf(pattern, 5))
		r.send("a", 0, ch(1))
		r.send("b", 0, ch(2))
		r.config.Rules = parse(t, fmt.Sprintf(pattern, 6))
		r.SetRules(r.config.Rules, t0+100*ms)
		for at := int64(10); at < 5000; at += 10 {
			r.offer(frameOf(r.draft("a", at)))
			r.offer(frameOf(r.draft("b", at)))
		}
		history := &countedHistory{History: &r.history, failAt: failAt}
		r.config.History = history
		r.restore()
		if _, err := r.Step(); (err != nil) != (history.reads >= failAt) {
			t.Fatalf("read %d of %d failed, and the error is %v", failAt, history.reads, err)
		} else if err == nil {
			return
		}
	}
}

func TestALateGuestMeetsAnIntervalThatBeganAfterAllThatWasDropped(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	var names []string
	for i := range 17 {
		names = append(names, fmt.Sprint("p", i))
	}
	r := newRig(t, "epsilon: 5ms\nrules:\n  - {name: clash, over: pairs, processes: ["+strings.Join(names, ", ")+"], when: a.ch == b.ch}\n")
	for i, name := range names {
		r.send(name, 0, ch(int64(i)))
	}
	r.beat(100, names...)
	// The others fill the registry, so that it drops intervals which p0's next may overlap.
	for at := int64(110); at < 2800; at += 100 {
		for i, name := range names[1:] {
			r.send(name, at, ch(1000+at*100+int64(i)))
		}
	}
	r.send("p1", 2850, ch(77))
	r.send("p1", 2860, ch(78))
	r.beat(3000, names[1:]...)
	r.send("p0", 200, ch(77))
	r.beat(2000, "p0")
	r.beat(3000, "p0")
	r.finish()
	if !strings.Contains(r.transcript(), "clash proven 2850 p0/3 p1/30") {
		t.Error("the violation at 2850 is missing")
	}
}
