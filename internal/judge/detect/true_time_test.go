package detect_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/skewmon/skewmon/internal/judge/track"
	"github.com/skewmon/skewmon/internal/model/event"
	"github.com/skewmon/skewmon/internal/model/past"
	"github.com/skewmon/skewmon/internal/model/verdict"
)

// These stories are several times as long as the judge's waits, and the clocks of those who take part are perfect.
// So the verdicts are held to what happened, and to nothing that the judge might make of it.

var (
	playSeeds = flag.Uint64("plays", 360, "stories of a group to compare with true time")
	firstPlay = flag.Uint64("first-play", 0, "the seed of the first of those")
)

// Times are in milliseconds. Each player has an event at each beat, in a slot of its own.
const (
	playBeat, playSlot = 200, 50
	playBeats          = 150
	playFor            = 2125
	playWhen           = "p.ch > 0"
	// retireBeat is when all are retired, so that nothing is left undecided.
	retireBeat = playBeats + 75
)

// beats is a range of them, with both ends.
type beats struct{ first, last int }

func (b beats) has(beat int) bool { return b.first <= beat && beat <= b.last }

type player struct {
	name string
	runs []beats
	// crashes says that its last run has no `last`. It is retired at a beat.
	crashes bool
	retired int
	// In a stall it keeps its events, and it sends them afterwards. If it freezes, it has none.
	stall   beats
	freezes bool
	weight  [playBeats + 1]int64
	unsent  []*event.Event
}

type play struct {
	*rand.Rand
	players []*player
	// need is 0 if the rule needs every member.
	need, lasts         int64
	sum, pattern, sized bool
	// restless players repeat their states, and with expires little more history is kept than one `for` and what the judge asks for.
	restless, expires bool
	// With bounded they report offsets. A bystander adds nothing to a count, and says that its clock is 50 ms slow.
	bounded, bystander bool
	// With talks, some events receive the one before, which is newest.
	talks  bool
	newest *event.Event
	// reworded is the time from which another version of the rule applies, or 0.
	reworded int64
	// told has the time at which each verdict came.
	told []int64
}

func drawPlay(seed uint64) *play {
	p := &play{Rand: rand.New(rand.NewPCG(seed, 5)), need: []int64{0, 2, 3}[seed%3], sum: seed%3 == 2}
	p.pattern, p.sized, p.lasts = seed/3%3 > 0, seed/3%3 == 2, int64(seed/9%2)*playFor
	p.restless, p.expires = p.IntN(2) == 0, p.IntN(3) == 0
	for i := range 3 + p.IntN(2) {
		p.players = append(p.players, p.drawPlayer(i))
	}
	p.bounded, p.talks = p.IntN(2) == 0, p.IntN(2) == 0
	p.bystander = p.bounded && p.need > 0 && p.IntN(3) == 0
	if p.IntN(4) == 0 {
		p.reworded = (10 + p.Int64N(100)) * playBeat
	}
	return p
}

// unsettle freezes some of the players that stall, or has the first two stall together and return in turn.
func (p *play) unsettle() *play {
	if first := 3 + p.IntN(30); p.IntN(4) == 0 {
		for i, a := range p.players[:2] {
			a.runs, a.retired = []beats{{0, a.end()}}, retireBeat
			a.stall = beats{first, first + 55 - 22*i}
		}
	}
	for _, a := range p.players {
		a.freezes = a.stall.first > 0 && a.stall.last < a.end() && p.IntN(3) == 0
		for beat := a.stall.first; a.freezes && beat <= a.stall.last; beat++ {
			a.weight[beat] = a.weight[beat-1]
		}
	}
	return p
}

func (p *play) drawPlayer(i int) *player {
	life := beats{0, 90 + p.IntN(60)}
	if i > 0 && (p.pattern || p.IntN(3) == 0) {
		life.first = p.IntN(60)
	}
	if i > 0 && p.IntN(3) == 0 {
		life.last = p.players[0].end() - p.IntN(4)
	}
	a := &player{name: fmt.Sprint("w", i), runs: []beats{life}, crashes: p.IntN(5) == 0, retired: retireBeat, stall: beats{-1, -1}}
	if p.IntN(5) == 0 {
		stop := 62 + p.IntN(10)
		a.runs = []beats{{life.first, stop}, {stop + 1 + p.IntN(12), life.last}}
	}
	if p.IntN(3) == 0 {
		a.stall.first = life.first + 3 + p.IntN(60)
		a.stall.last = a.stall.first + 30 + p.IntN(15)
		// Nothing tells of a run that has yet to report.
		a.runs = []beats{life}
	}
	if a.crashes && p.IntN(2) == 0 {
		a.retired = max(life.last, a.stall.last+1) + p.IntN(40)
	}
	staysOn, weight := 15, p.Int64N(2)
	if p.need == 0 {
		staysOn = 45
	}
	for beat := range a.weight {
		if weight > 0 && p.IntN(staysOn) == 0 {
			weight = 0
		} else if weight == 0 && p.IntN(12) == 0 {
			weight = 1 + p.Int64N(2)
		}
		a.weight[beat] = weight
	}
	return a
}

func (a *player) end() int { return a.runs[len(a.runs)-1].last }

// silence is the gap after a crash. It is as long as the player was not heard from.
func (a *player) silence() beats {
	if a.stall.has(a.end()) {
		return beats{a.end(), a.end() + a.retired - a.stall.last - 2}
	}
	return beats{a.end(), a.retired - 1}
}

func (p *play) rules(when string) string {
	var names []string
	for _, a := range p.players {
		names = append(names, a.name)
	}
	if p.bystander {
		names = append(names, "wrong")
	}
	form := fmt.Sprintf("processes: [%s]", strings.Join(names, ", "))
	if p.pattern {
		form = "processes: ['w*']"
	}
	if p.sized {
		form += fmt.Sprint(", size: ", len(names))
	}
	if p.sum {
		form += fmt.Sprint(", sum: p.ch, above: ", p.need-1)
	} else if p.need > 0 {
		form += fmt.Sprint(", at_least: ", p.need)
	}
	if p.lasts > 0 {
		form += fmt.Sprintf(", for: %dms", p.lasts)
	}
	return fmt.Sprintf("epsilon: 5ms\nrules: [{name: r, over: all, %s, when: %s}]", form, when)
}

func (p *play) perform(r *rig) error {
	for beat := range retireBeat + 75 {
		for i, a := range p.players {
			p.act(r, a, beat, int64(beat*playBeat+i*playSlot))
		}
		p.standBy(r, beat)
		if int64(beat+2)*playBeat == p.reworded {
			r.config.Rules = parse(r, p.rules(playWhen+" && true"))
			r.SetRules(r.config.Rules, t0+p.reworded*ms)
		}
		r.settle()
		r.Tick(playBeat * time.Millisecond)
		r.settle()
		for len(p.told) < len(r.verdicts) {
			p.told = append(p.told, int64(beat+1)*playBeat)
		}
		if p.IntN(20) == 0 {
			r.restore()
			if err := faultOfStatus(r); err != nil {
				return fmt.Errorf("%w at %d", err, beat*playBeat)
			}
		}
		if p.expires {
			for process, pos := range r.Needs(nothingIsEnough) {
				r.Expire(process, pos-min(pos, uint64(p.lasts*5/4/playBeat)))
			}
		}
	}
	return nil
}

// faultOfStatus requires the verdicts to show each violation that the status does.
func faultOfStatus(r *rig) error {
	for _, now := range r.Report(10).Troubled {
		var shown bool
		for _, v := range r.verdicts {
			if v.ID == now.ID {
				shown = v.Status == verdict.Violated && v.From == now.Since
			}
		}
		if now.Status == verdict.Violated && !shown {
			return errors.New("only the status is violated")
		}
	}
	return nil
}

// draft makes an event on a clock that is so far ahead.
func (p *play) draft(r *rig, process string, at, ahead int64, parts ...func(*event.Event)) *event.Event {
	if p.talks && p.newest != nil && p.newest.Process != process && p.IntN(4) == 0 {
		parts = append(parts, heard(p.newest))
	}
	p.newest = r.draft(process, at+ahead, parts...)
	if p.bounded {
		p.newest.HasOffset, p.newest.Offset = true, event.Range{Lo: ahead*ms - 1000, Hi: ahead*ms + 1000}
	}
	return p.newest
}

func (p *play) standBy(r *rig, beat int) {
	if p.bystander && beat < retireBeat {
		r.offer(frameOf(p.draft(r, "wrong", int64(beat+1)*playBeat-playSlot/2, -50, ch(0))))
	} else {
		r.Retire("wrong")
	}
}

func (p *play) act(r *rig, a *player, beat int, at int64) {
	if i := slices.IndexFunc(a.runs, func(run beats) bool { return run.has(beat) }); i >= 0 && (!a.freezes || !a.stall.has(beat)) {
		var parts []func(*event.Event)
		switch run := a.runs[i]; {
		case beat == run.last && a.crashes && beat == a.end():
		case beat == run.last:
			parts = append(parts, ends)
		case beat == run.first && i > 0:
			parts = append(parts, restarted, ch(a.weight[beat]))
		case beat == run.first || a.weight[beat] != a.weight[beat-1] || p.restless && p.IntN(5) == 0:
			parts = append(parts, ch(a.weight[beat]))
		}
		a.unsent = append(a.unsent, p.draft(r, a.name, at, 0, parts...))
	}
	for ; len(a.unsent) > 0 && !a.stall.has(beat); a.unsent = a.unsent[1:] {
		if result := r.offer(frameOf(a.unsent[0])); result.Status != track.Saved {
			r.Fatal(a.name, result)
		}
	}
	if beat == a.retired {
		r.Retire(a.name)
	}
}

// instant is what was so in one slot.
type instant struct {
	// holds says that the events show the condition to hold, and lacking that some were late, or never came.
	holds, lacking bool
	// punctual says that the events which were not late show it too.
	punctual bool
	// members has a bit for each that runs.
	members int
}

func (p *play) at(slot int64) (now instant) {
	total, late, all := int64(0), int64(0), true
	for i, a := range p.players {
		beat := int(slot+playBeat-int64(i*playSlot))/playBeat - 1
		stalls := a.stall.first > 0 && beats{a.stall.first - 1, a.stall.last + 1}.has(beat)
		now.lacking = now.lacking || stalls
		if !slices.ContainsFunc(a.runs, func(run beats) bool { return run.has(beat) && beat < run.last }) {
			awaited := !p.pattern || a.crashes && a.silence().has(beat)
			all, now.lacking = all && !awaited, now.lacking || awaited || p.sized || a.crashes && beats{a.end(), a.retired - 1}.has(beat)
			continue
		}
		weight := a.weight[beat]
		if !p.sum {
			weight = min(weight, 1)
		}
		if stalls {
			late += weight
		}
		total, all, now.members = total+weight, all && weight > 0, now.members|1<<i
	}
	now.holds = p.need > 0 && total >= p.need || p.need == 0 && all && now.members != 0
	now.punctual = now.holds && (late == 0 || p.need > 0 && total-late >= p.need)
	return now
}

// violations lists the times for which the condition held long enough.
func (p *play) violations() (held []event.Range) {
	for slot := int64(0); slot <= (playBeats+1)*playBeat; slot += playSlot {
		switch last := len(held) - 1; {
		case !p.at(slot).holds:
		case last >= 0 && held[last].Hi == slot:
			held[last].Hi += playSlot
		default:
			held = append(held, event.Range{Lo: slot, Hi: slot + playSlot})
		}
	}
	return slices.DeleteFunc(held, func(r event.Range) bool { return r.Width() < p.lasts })
}

// inDoubt reports whether a slot lacks evidence. Under `for`, so does one near such a slot, or near a change of members or rules.
func (p *play) inDoubt(slot int64) bool {
	for near := slot - (p.lasts+playSlot-1)/playSlot*playSlot; near < slot+p.lasts+playSlot; near += playSlot {
		if now := p.at(near); now.lacking || p.bystander || now.members != p.at(slot).members || near == p.reworded && near*p.lasts > 0 {
			return true
		}
	}
	return false
}

// extents returns the time that readers give each verdict, in nanoseconds from the start.
func extents(verdicts []*verdict.Verdict) []event.Range {
	all := make([]event.Range, len(verdicts))
	for i, v := range verdicts {
		all[i] = event.Range{Lo: v.From - t0, Hi: max(v.From, v.To) - t0}
		if v.Status != verdict.Violated || past.Late(v) {
			continue
		}
		all[i].Hi = math.MaxInt64
		for _, next := range slices.Backward(verdicts[i+1:]) {
			if next.Rule == v.Rule && slices.Equal(next.Processes, v.Processes) && past.Ends(next, v.From) {
				all[i].Hi = next.From - t0
			}
		}
	}
	return all
}

// faultOfWitnesses holds the violations that were reported to those that happened.
func (p *play) faultOfWitnesses(verdicts []*verdict.Verdict) error {
	truth, proofs := p.violations(), map[string]bool{}
	reports := make([][]*verdict.Verdict, len(truth))
	for _, v := range verdicts {
		if v.Status != verdict.Violated {
			continue
		}
		at, key := (v.From-t0)/ms, fmt.Sprint(v.From < t0+p.reworded*ms, v.Processes)
		for _, in := range v.Intervals {
			key += fmt.Sprint(in.Stream, in.Seq)
		}
		i := slices.IndexFunc(truth, func(r event.Range) bool { return r.Lo <= at && at <= r.Hi })
		switch proven, cited := proofs[key]; {
		case i < 0:
			return fmt.Errorf("false alarm at %d", at)
		case cited && past.Late(v) && (proven || !v.Proven):
			return fmt.Errorf("late repeat at %d", at)
		}
		proofs[key], reports[i] = v.Proven, append(reports[i], v)
	}
	for i, r := range truth {
		if r.Lo < p.reworded && p.reworded < r.Hi && max(p.reworded-r.Lo, r.Hi-p.reworded) < p.lasts {
			// It was long enough under neither version.
			continue
		}
		if len(reports[i]) == 0 {
			return fmt.Errorf("never reported at %d to %d", r.Lo, r.Hi)
		}
		if p.need > 0 && !slices.ContainsFunc(reports[i], func(v *verdict.Verdict) bool { return v.Proven }) {
			return fmt.Errorf("never proven at %d to %d", r.Lo, r.Hi)
		}
	}
	return nil
}

// faultOfDelay requires a verdict within 10 s for each violation that punctual events show.
func (p *play) faultOfDelay(verdicts []*verdict.Verdict) error {
	for _, r := range p.violations() {
		due := r.Lo >= p.reworded || r.Lo+p.lasts < p.reworded
		for slot := r.Lo; slot <= r.Lo+p.lasts; slot += playSlot {
			due = due && p.at(slot).punctual
		}
		first := slices.IndexFunc(verdicts, func(v *verdict.Verdict) bool {
			return v.Status == verdict.Violated && t0+r.Lo*ms <= v.From && v.From < t0+r.Hi*ms
		})
		if due && first >= 0 && p.told[first] > r.Lo+p.lasts+10_000 {
			return fmt.Errorf("late verdict at %d for %d", p.told[first], r.Lo)
		}
	}
	return nil
}

// faultOfTimeline holds each slot's verdicts to what was so then.
func (p *play) faultOfTimeline(verdicts []*verdict.Verdict) error {
	truth, covers, begun := p.violations(), extents(verdicts), false
	for slot := int64(0); slot <= playBeats*playBeat; slot += playSlot {
		middle, said := (slot+playSlot/2)*ms, map[verdict.Status]bool{}
		for i, c := range covers {
			if c.Lo <= middle && middle < c.Hi {
				said[verdicts[i].Status] = true
			}
		}
		now, violated := p.at(slot), slices.ContainsFunc(truth, func(r event.Range) bool { return r.Lo <= slot && slot < r.Hi })
		begun = begun || len(said) > 0 || p.pattern || now.members == 1<<len(p.players)-1 && slot >= playBeat
		exists := now.members != 0 || p.sized && slot < int64(p.players[0].end())*playBeat
		switch {
		case violated && said[verdict.Clear]:
			return fmt.Errorf("false clear at %d", slot)
		case !violated && said[verdict.Violated]:
			return fmt.Errorf("violated for too long at %d", slot)
		case said[verdict.Uncertain] && !p.inDoubt(slot):
			return fmt.Errorf("needless doubt at %d", slot)
		case len(said) == 0 && begun && exists:
			return fmt.Errorf("no verdict at %d", slot)
		}
	}
	return nil
}

func TestAGroupsVerdictsAgreeWithTrueTime(t *testing.T) {
	// These once showed rare faults.
	for _, seed := range []uint64{704, 5092, 10925, 12275, 21360, 2002192, 2036879} {
		drawPlay(seed).check(t, seed)
	}
	for i := range fewerIfShort(*playSeeds) {
		drawPlay(*firstPlay+i).unsettle().check(t, *firstPlay+i)
	}
}

func (p *play) check(t *testing.T, seed uint64) {
	r := newRig(t, p.rules(playWhen))
	err := p.perform(r)
	if err == nil {
		err = cmp.Or(p.faultOfWitnesses(r.verdicts), p.faultOfTimeline(r.verdicts), p.faultOfDelay(r.verdicts))
	}
	if err == nil {
		return
	}
	t.Errorf("seed %d: %v", seed, err)
	if *playSeeds == 1 {
		for _, a := range p.players {
			t.Log(a.name, "runs", a.runs, "stalls", a.stall, "freezes", a.freezes, "crashes", a.crashes, "is retired at", a.retired)
		}
		t.Logf("%s\nexpires: %t, bounded: %t, bystander: %t, talks: %t, reworded: %d, violated: %v\n%s",
			p.rules(playWhen), p.expires, p.bounded, p.bystander, p.talks, p.reworded, p.violations(), r.transcript())
	}
}
