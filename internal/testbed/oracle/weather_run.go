package oracle

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/skewmon/skewmon/internal/model/event"
)

// Day is what happened in some Weather. Its Execution has only the actors' events.
type Day struct {
	Weather
	*Execution
	// Posts holds the frames in their order of arrival.
	Posts []Post
	// lives has each actor's events.
	lives [][]*Event
}

// Post is a frame that reached a node at a true time.
type Post struct {
	event.Frame
	At int64
}

// Run plays the weather.
func (w Weather) Run() *Day {
	d := &Day{Weather: w, Execution: &Execution{Eras: []Era{{Epsilon: Epsilon}}, epsilon: Epsilon, Doubting: true}}
	actors := len(w.Manners)
	var actions []action
	for p := range actors {
		actions = append(actions, w.plan(p)...)
	}
	slices.SortStableFunc(actions, func(a, b action) int { return cmp.Compare(a.at, b.at) })
	d.lives = make([][]*Event, actors)
	processes := make([]process, actors)
	for _, a := range actions {
		p := &processes[a.process]
		e := p.next(a)
		if !a.restart && p.last != nil {
			e.manner = p.last.manner
		}
		d.tell(e, p.last, a)
		if p.last = e; w.Talk == 0 {
			e.HLC = event.HLC{}
		}
		d.Events, d.lives[a.process] = append(d.Events, e), append(d.lives[a.process], e)
	}
	for p, events := range d.lives {
		if w.Cued {
			d.stream(p, events)
		} else {
			d.post(p, events)
		}
	}
	for p := actors; p < actors+w.Bystanders; p++ {
		d.post(p, d.standBy(p))
	}
	slices.SortStableFunc(d.Posts, func(a, b Post) int { return cmp.Compare(a.At, b.At) })
	d.listPredicates()
	return d
}

func (w *Weather) rng(p int, purpose uint64) *rand.Rand {
	return rand.New(rand.NewPCG(w.Seed, purpose<<32|uint64(p)))
}

// plan lists an actor's actions. States are often short, so that small errors matter.
func (w *Weather) plan(p int) (actions []action) {
	rng := w.rng(p, 1)
	own, pace := rng.Int64N(2*ms)-ms, []int64{15 * ms, 40 * ms}[rng.IntN(2)]
	var last int64
	for at := origin + rng.Int64N(50*ms); at < origin+dusk; at += 1 + rng.Int64N(2*pace) {
		if at > origin+calm {
			pace = 100 * ms
		}
		a := action{id: rng.IntN(1 << 30), process: p, at: at, skew: own + w.moved(p, at, Offset, Step, Slew, Freeze), channel: 1 + rng.IntN(3)}
		a.restart = len(actions) > 0 && w.restartIn(p, last, at) != nil
		if rng.IntN(2) == 0 && len(actions) > 0 && !a.restart {
			a.channel = noState
		}
		if w.running(p, at) {
			actions, last = append(actions, a), at
		}
	}
	return actions
}

// restartIn returns the last restart of a process between two true times.
func (w *Weather) restartIn(p int, from, to int64) (restart *Mishap) {
	for m := range w.of(p, Crash, Close) {
		if from < origin+m.At && origin+m.At <= to {
			restart = m
		}
	}
	return restart
}

func (w *Weather) running(p int, t int64) bool {
	for m := range w.of(p, Crash, Close, Freeze) {
		if since := t - origin - m.At; 0 <= since && since < abs(m.Size) {
			return false
		}
	}
	return true
}

func abs(n int64) int64 { return max(n, -n) }

func (e *Event) skew() int64 { return e.Time - e.True }

// tell gives an event its manner, its stamp, and what it reports of its clock.
func (d *Day) tell(e, last *Event, a action) {
	switch {
	case last == nil:
		e.manner = d.Manners[a.process]
	case a.restart:
		restart := d.restartIn(a.process, last.True, e.True)
		e.manner, last.Last = restart.Manner, restart.Kind == Close
	case e.manner.Steps:
		e.Step = d.moved(a.process, e.True, Step) - d.moved(a.process, last.True, Step)
	}
	rng := d.rng(a.id, 2)
	if e.HasOffset = e.manner.Offsets; e.HasOffset {
		e.Offset = event.Range{Lo: e.skew() - ms/4, Hi: e.skew() + ms/4}
		if e.manner.Lies {
			e.Offset = event.Range{Lo: -ms / 4, Hi: ms / 4}
		}
	}
	sender := (a.process + 1 + rng.IntN(len(d.lives)-1)) % len(d.lives)
	if sent := d.lives[sender]; len(sent) > 0 && rng.Float64() < d.Talk {
		e.receive(sent[len(sent)-1], true)
	}
}

// standBy makes the events of a bystander, which tells of its clock as the first actor does.
func (d *Day) standBy(who int) (events []*Event) {
	var p process
	for at, channel := origin+int64(who), 101+2*who; at < origin+dusk+second; at, channel = at+500*ms, noState {
		p.last = p.next(action{process: who, at: at, channel: channel})
		p.last.HLC, p.last.manner = event.HLC{}, Manner{Measured: d.Manners[0].Measured, Warm: true}
		events = append(events, p.last)
	}
	return events
}

// Actors names the processes that are not bystanders.
func (d *Day) Actors() []string { return d.everyone()[:len(d.Manners)] }

func (d *Day) everyone() (names []string) {
	for p := range len(d.Manners) + d.Bystanders {
		names = append(names, name(p))
	}
	return names
}

// Edition returns the rules after so many amendments. Every second one spells the conditions otherwise.
func (d *Day) Edition(n int) []byte {
	group := strings.Join(d.everyone(), ", ")
	size := ""
	if d.Pattern {
		group, size = "'p*'", fmt.Sprint(", size: ", len(d.everyone()))
	}
	return fmt.Appendf(nil, `epsilon: 5ms
fold: false
rules:
  - {name: same, over: pairs, processes: [%[1]s], when: a.channel == b.channel%[3]s}
  - {name: busy, over: all, processes: [%[1]s]%[2]s, when: p.channel %% 2 == 1%[3]s}
`, group, size, strings.Repeat(" && true", n%2))
}

func (d *Day) listPredicates() {
	actors := d.Actors()
	for i, a := range actors {
		for _, b := range actors[:i] {
			d.predicates = append(d.predicates, predicate{"same", []string{b, a}, present, equal})
		}
	}
	d.predicates = append(d.predicates, busy(actors))
}
