// Package truetime plays stories of a group whose members join, stall, crash and leave, for tests of the judge and of its readers.
//
// The stories are several times as long as the judge's waits, and the clocks of those who take part are perfect.
// So verdicts are held to what happened, and to nothing that the judge might make of it.
package truetime

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/skewmon/skewmon/internal/model/event"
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

// Play is one story, and what the judge made of it.
type Play struct {
	*rand.Rand
	stage
	Seed uint64
	// Watch, if set, is called after each beat with the true time.
	Watch   func(now time.Time)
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

// Draw makes up a story.
func Draw(seed uint64) *Play {
	p := &Play{Seed: seed, Rand: rand.New(rand.NewPCG(seed, 5)), need: []int64{0, 2, 3}[seed%3], sum: seed%3 == 2}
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

// Unsettle freezes some of the players that stall, or has the first two stall together and return in turn.
func (p *Play) Unsettle() *Play {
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

func (p *Play) drawPlayer(i int) *player {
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

func (p *Play) rules(when string) string {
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
